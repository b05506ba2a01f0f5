package clients

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/history"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

const (
	maxConnLife = 5 * time.Second // For a consumer that hangs up.
	maxStall    = 8 * time.Second
	stallEvery  = 1000 // Events, on average.
	// stallEveryBulk adds so many seconds of the bulk load, or a sleeper would hardly read.
	stallEveryBulk = 8
	maxRoam        = 3 * time.Second
)

// A consumer reads one request, resuming from its last checkpoint.
type consumer struct {
	w    *Workload
	dice *rand.Rand
	name string
	history.Request
	node     string // Empty: any, chosen anew for each connection.
	library  bool   // Use the Go client, and not HTTP.
	restless bool   // Hang up at random.
	sleepy   bool   // Stop reading at random.

	mu         sync.Mutex
	lineage    string
	checkpoint history.TS
	arrived    history.TS // The highest checkpoint that has come, though the changes before it may not be checked yet.
}

func (w *Workload) anchorName() string { return "verify-" + w.cfg.Process }

// anchored returns a timestamp up to which every change has been received.
func (w *Workload) anchored() history.TS {
	if len(w.standing) == 0 {
		return w.began
	}
	_, checkpoint := w.standing[0].position()
	return max(w.began, checkpoint)
}

// startConsumers starts those that read from the beginning to the end.
func (w *Workload) startConsumers() {
	all := history.Filter{Span: w.keys.all()}
	odd := history.Filter{Span: all.Span, Partition: 1, Partitions: 2}
	several := w.keys.several("plain/1", "bank/", "hot/0", "plain/10")
	w.standing = []*consumer{
		{name: "anchor", Request: history.Request{Filter: all}, restless: true},
		{name: "by-key", Request: history.Request{Filter: all, ByKey: true}, restless: true},
		{name: "sleepy", Request: history.Request{Filter: all, Before: true}, sleepy: true},
		{name: "bank", Request: history.Request{Filter: history.Filter{Span: w.keys.bank()}, Before: true}},
		{name: "plain-by-key", Request: history.Request{Filter: history.Filter{Span: w.keys.under("plain/0")}, ByKey: true, Before: true}},
		// It reads so little that its checkpoint shows the cluster's lag, and not its own.
		{name: "sparse", Request: history.Request{Filter: history.Filter{Span: all.Span, Partitions: 64}}},
		{name: "library", Request: history.Request{Filter: all}, library: true},
		{name: "library-by-key", Request: history.Request{Filter: odd, ByKey: true, Before: true}, library: true},
		{name: "prefixes", Request: history.Request{Filter: several}, restless: true},
		{name: "library-prefixes-by-key", Request: history.Request{Filter: several, ByKey: true}, library: true},
	}
	for i, node := range w.cfg.Capture {
		w.standing = append(w.standing, &consumer{name: fmt.Sprintf("loyal-%d", i+1), Request: history.Request{Filter: all}, node: node})
	}
	for _, c := range w.standing {
		c.w, c.dice, c.Resume = w, w.dice(), w.began
		w.background.Go(func() {
			for c.follow(w.life) == history.TooOld { // The way back is a snapshot.
				c.Resume, c.History, c.Snapshot = 0, "", true
			}
		})
	}
}

// roam reads a short lineage with any options.
func (w *Workload) roam(ctx context.Context, dice *rand.Rand) {
	c := &consumer{w: w, dice: dice, name: "roamer", library: oneIn(dice, 4), restless: oneIn(dice, 2)}
	c.Request = history.Request{Filter: w.keys.filter(dice), ByKey: oneIn(dice, 3), Before: oneIn(dice, 3), Snapshot: oneIn(dice, 4)}
	if oneIn(dice, 6) {
		c.library, c.Snapshot, c.Rolling = true, true, true
	}
	now := w.anchored()
	switch dice.IntN(8) {
	case 0: // From a fresh timestamp.
	case 1:
		c.Consumer, c.Filter = w.anchorName(), history.Filter{Span: w.keys.all()} // A name belongs to one set of keys.
	case 2:
		c.Resume = min(now, max(w.began, history.TS(w.horizon.Load()))+pick[history.TS](dice, 0, 1, 2)-1)
	default:
		c.Resume = w.nearCommit(dice, now)
	}
	if c.Resume != 0 && oneIn(dice, 2) {
		c.Until = max(c.Resume+1, pick(dice, w.nearCommit(dice, now), now+ticks(upTo(dice, time.Second))))
	}
	ctx, cancel := context.WithTimeout(ctx, upTo(dice, maxRoam))
	defer cancel()
	c.follow(ctx)
}

func (c *consumer) position() (lineage string, checkpoint history.TS) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.lineage, c.checkpoint
}

func (c *consumer) noteArrival(checkpoint history.TS) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.arrived = max(c.arrived, checkpoint)
}

// follow reads a new lineage until ctx ends, or the feed ends or refuses it.
func (c *consumer) follow(ctx context.Context) history.Ending {
	c.mu.Lock()
	c.lineage, c.checkpoint = fmt.Sprintf("%s#%d", c.name, c.w.serial.Add(1)), 0
	c.mu.Unlock()
	for {
		conn := c.connect(ctx)
		if conn.Accepted {
			c.Resume = max(conn.From, c.checkpoint)
			c.Snapshot = c.Snapshot && c.checkpoint == 0
			if c.node == "" { // The loyal consumers resume from a bare timestamp.
				c.History = conn.LastHistory
			}
		}
		switch {
		case conn.Ending != history.Broken:
			return conn.Ending
		case c.Until != 0 && c.checkpoint >= c.Until:
			return history.Ended
		case !sleep.For(ctx, upTo(c.dice, retryPause)):
			return history.Broken
		}
	}
}

// connect makes one connection, and records it.
func (c *consumer) connect(ctx context.Context) history.Conn {
	conn := history.Conn{Interval: c.w.Since(c.w.Now()), Lineage: c.lineage, Node: c.node, Request: c.Request, Ending: history.Broken}
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	if c.restless && !c.w.calm.Load() {
		defer time.AfterFunc(upTo(c.dice, maxConnLife), hangUp).Stop()
	}
	receive := func(e history.Event) {
		if e.Type == history.Checkpoint {
			e.At = c.w.Now()
			c.mu.Lock()
			c.checkpoint = e.TS
			c.mu.Unlock()
			c.noteArrival(e.TS)
		}
		conn.Events = append(conn.Events, e)
		if c.sleepy && oneIn(c.dice, stallEvery+stallEveryBulk*c.w.cfg.Bulk) && !c.w.calm.Load() {
			sleep.For(ctx, upTo(c.dice, maxStall))
		}
	}
	var err error
	if c.library {
		conn.Node = history.GoClient
		err = c.w.readLibrary(ctx, &conn, receive)
	} else {
		if conn.Node == "" {
			conn.Node = pick(c.dice, c.w.cfg.Capture...)
		}
		err = c.w.readHTTP(ctx, &conn, receive, c.noteArrival)
	}
	if conn.Return = c.w.Now(); err != nil {
		conn.Error = err.Error() // Whole, since the checker reads a refusal to its end.
	}
	c.w.Update(func(h *history.History) { h.Conns = append(h.Conns, conn) })
	return conn
}
