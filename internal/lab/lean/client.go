// Package lean is a transaction client for load generators.
//
// It commits as client/kv's DB.Write does, in one call or in two phases,
// but costs a fraction of that client's CPU: transactions
// are state machines under one mutex rather than goroutines, and a store gets
// at most one message per Config.Linger. It only writes.
//
// # Promise
//
// An outcome is never a guess. A commit whose answer was lost is repeated
// until the store says what became of it, and only then reported.
//
// The client never holds a transaction back to spare the cluster. Bearing an
// overload is the stores' job, and a benchmark must show whether they do it.
package lean

import (
	"cmp"
	"container/heap"
	"context"
	"crypto/tls"
	"fmt"
	"sync"
	"time"

	"github.com/rangefeed/rangefeed/internal/pdconn"
	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	pollInterval   = 5 * time.Millisecond
	sweepInterval  = 50 * time.Millisecond // How often links are checked for silence.
	connectGrace   = 3 * time.Second       // How long Open waits for stores that may be down.
	saturatedShare = 0.7
)

// Config says where the cluster is and how to treat it.
type Config struct {
	Control []string
	TLS     *tls.Config // Nil for plain text.

	// Linger is the least time between two messages to one node. Default 1 ms.
	Linger time.Duration
	// Silence is how long a store may owe answers and send none, not even to a
	// health check, before its requests go to other replicas. Default 500 ms.
	Silence time.Duration
	// Patience is how long after its first try a transaction that meets a
	// conflict still starts over. Default 10 s.
	Patience time.Duration
	// Commit, if set, is used in place of the protocol that the cluster asks for.
	Commit sequence.Protocol
}

// A Client runs transactions. It is safe for concurrent use.
type Client struct {
	cfg     Config
	control *pdconn.Conn
	advice  *pdconn.Advice
	ctx     context.Context //nolint:containedctx // Links and look-ups are started from callbacks, and end with the client.
	stop    context.CancelFunc
	workers sync.WaitGroup

	// arrived has the stores' messages that the next step is to handle.
	arrivedMu sync.Mutex
	arrived   []arrival

	mu        sync.Mutex
	now       time.Time // When the mutex was taken.
	routes    routeTable
	lookups   int // Under way.
	links     map[uint64]*link
	unsent    []*link // Those with queued calls.
	timers    timerHeap
	alarm     *time.Timer
	alarmAt   time.Time
	open      int // Transactions with work left, be it only tidying.
	messages  uint64
	sequenced uint64
	fault     error

	held      time.Duration // Of the mutex, since heldSince.
	heldSince time.Time
	saturated int

	unstamped []*txn // Waiting for the next request to the oracle.
	stamping  int    // Requests for timestamps in flight.
	overlap   pdconn.Overlap
	stampedAt time.Time
	spares    sequence.Spares
	unordered int // Spares that are yet to be asked for.
}

// Open loads the directory of ranges and connects to the stores.
func Open(ctx context.Context, cfg Config) (*Client, error) {
	cfg.Linger = cmp.Or(cfg.Linger, time.Millisecond)
	cfg.Silence = cmp.Or(cfg.Silence, 500*time.Millisecond)
	cfg.Patience = cmp.Or(cfg.Patience, 10*time.Second)
	control, err := pdconn.Open(ctx, cfg.Control, cfg.TLS)
	if err != nil {
		return nil, err
	}
	c := &Client{cfg: cfg, control: control, advice: control.Advice(ctx, cfg.Commit), routes: newRouteTable(), links: map[uint64]*link{}}
	c.ctx, c.stop = context.WithCancel(context.WithoutCancel(ctx))
	c.alarm = time.AfterFunc(time.Hour, func() { c.locked(func() {}) })
	c.locked(c.sweepLinks)
	if err := c.loadRoutes(ctx); err != nil {
		c.Close()
		return nil, fmt.Errorf("load the directory of ranges: %w", err)
	}
	grace, cancel := context.WithTimeout(ctx, connectGrace)
	defer cancel()
	c.await(grace, c.allLinksUp)
	return c, nil
}

// Close ends the client. Open transactions are abandoned without a result.
func (c *Client) Close() {
	c.locked(c.stop)
	c.control.Close()
	c.workers.Wait()
}

// Submit starts transactions. The caller bounds how many are open.
func (c *Client) Submit(txns ...*Txn) {
	c.locked(func() {
		for _, t := range txns {
			c.begin(t)
		}
	})
}

// Drain waits until every transaction has its result and has tidied up. It
// also fails if a store has ever answered in a way that the protocol forbids.
func (c *Client) Drain(ctx context.Context) (err error) {
	c.await(ctx, func() bool { return c.open == 0 })
	c.locked(func() {
		if err = c.fault; err == nil && c.open > 0 {
			err = fmt.Errorf("%d transactions are still open: %w", c.open, ctx.Err())
		}
	})
	return err
}

// Stats are what a client has counted since it was opened.
type Stats struct {
	Messages uint64 // To and from the cluster.
	// SaturatedSeconds are those in which the client's one mutex was nearly always
	// held. Answers then wait for the client, and its latencies are not the cluster's alone.
	SaturatedSeconds int
	// Sequenced counts the transactions that have committed in one call.
	Sequenced uint64
}

// Stats returns the counts so far.
func (c *Client) Stats() (s Stats) {
	c.locked(func() { s = Stats{c.messages, c.saturated, c.sequenced} })
	return s
}

// countStep adds the step that is ending to the time for which the mutex was held.
func (c *Client) countStep() {
	end := time.Now()
	c.held += end.Sub(c.now)
	if span := end.Sub(c.heldSince); span >= time.Second {
		if float64(c.held) > saturatedShare*float64(span) {
			c.saturated += int(span / time.Second)
		}
		c.held, c.heldSince = 0, end
	}
}

func (c *Client) await(ctx context.Context, condition func() bool) {
	for met := false; ctx.Err() == nil; time.Sleep(pollInterval) {
		if c.locked(func() { met = condition() }); met {
			return
		}
	}
}

// locked runs f as one step of the state machine, and sends what is due.
func (c *Client) locked(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ctx.Err() != nil {
		return
	}
	c.now = time.Now()
	for _, a := range c.takeArrived() {
		c.received(a.link, a.message)
	}
	f()
	for !c.timers[0].at.After(c.now) {
		heap.Pop(&c.timers).(timer).run()
	}
	c.flushLinks()
	c.flushStamps()
	c.setAlarm()
	c.countStep()
}

// setAlarm makes sure of a step when the next timer or lingering message is due.
// A fixed tick would be simpler, but waking costs more than the work at low rates.
func (c *Client) setAlarm() {
	wait := c.timers[0].at.Sub(c.now) // There is always the next sweep.
	if len(c.unsent) > 0 {
		wait = min(wait, c.cfg.Linger)
	}
	if gap, ok := c.overlap.Gap(c.stamping); ok && len(c.unstamped) > 0 {
		wait = min(wait, max(c.cfg.Linger, gap-c.now.Sub(c.stampedAt)))
	}
	if at := c.now.Add(wait); !c.alarmAt.After(c.now) || at.Before(c.alarmAt) {
		c.alarmAt = at
		c.alarm.Reset(wait)
	}
}

// flushStamps asks the oracle for all waiting transactions, as soon as the connection would send the request.
func (c *Client) flushStamps() {
	gap, ok := c.overlap.Gap(c.stamping)
	if len(c.unstamped) == 0 {
		gap = max(gap, orderSparesAfter)
	}
	if len(c.unstamped)+c.unordered == 0 || !ok || c.now.Sub(c.stampedAt) < max(gap, c.cfg.Linger) {
		return
	}
	n := min(len(c.unstamped), pdconn.MaxTimestamps)
	batch := c.unstamped[:n]
	c.unstamped, c.stamping, c.stampedAt = c.unstamped[n:], c.stamping+1, c.now
	sentAt := c.now
	c.messages += 2
	spares := min(c.unordered, pdconn.MaxTimestamps-n)
	c.unordered = 0
	c.control.Timestamps(n+spares, func(first timestamp.TS) {
		c.locked(func() {
			c.stamping--
			c.overlap.Observe(c.now.Sub(sentAt))
			for i := range spares {
				c.spares.Add(first+timestamp.TS(n+i), c.now)
			}
			for i, t := range batch {
				c.stamped(t, first+timestamp.TS(i))
			}
		})
	})
}

func (c *Client) after(d time.Duration, run func()) {
	heap.Push(&c.timers, timer{c.now.Add(d), run})
}

type timer struct {
	at  time.Time
	run func()
}

type timerHeap []timer

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].at.Before(h[j].at) }
func (h timerHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *timerHeap) Push(x any)        { *h = append(*h, x.(timer)) }

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last] = timer{}
	*h = (*h)[:last]
	return t
}
