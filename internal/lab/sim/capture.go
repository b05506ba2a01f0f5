package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/capture/log"
	"github.com/rangefeed/rangefeed/internal/capture/pending"
	"github.com/rangefeed/rangefeed/internal/capture/subscriber"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/lab/history"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/publisher"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// streamWindow is how many frames may be on their way, as gRPC would bound them.
	streamWindow = 16
	redialAfter  = time.Second
)

// A capture is a capture node and the one consumer that reads all of its feed.
type capture struct {
	w       *world
	index   int
	core    *subscriber.Core
	waiting *pending.Set
	streams []*stream
	paused  bool
	joining

	sealed   timestamp.TS // The consumer's last checkpoint.
	lineages int
	conn     history.Conn
}

// A stream joins a capture node to a store process.
type stream struct {
	c        *capture
	p        *process
	session  *publisher.Session
	inFlight int
	backlog  []func() // What has arrived at a paused capture node.
	heardAt  time.Duration
	closed   bool // By capture. The store may not have heard.
}

func (c *capture) start() {
	c.restart(c.w.control.timestamp())
	var tend func()
	tend = func() {
		c.connect()
		c.w.after(50*ms, tend)
	}
	tend()
}

// restart forgets all that is in memory, and resumes the consumer from a timestamp.
func (c *capture) restart(from timestamp.TS) {
	for _, s := range slices.Clone(c.streams) {
		s.close()
	}
	if from != c.sealed {
		c.lineages++
	}
	c.sealed = from
	c.core = subscriber.NewCore(span.Span{}, change.Partition{}, from)
	c.waiting = pending.NewSet(vfs.NewMem(), "", pick(c.w, 100, 1000))
	c.waiting.Restart(from)
	c.startJoin()
	c.conn = history.Conn{
		Interval: history.Interval{Call: c.w.now}, Lineage: fmt.Sprint(c.index, "/", c.lineages), Node: fmt.Sprint("capture ", c.index),
		Request: history.Request{Resume: history.TS(from)}, Accepted: true, From: history.TS(from),
	}
}

func (c *capture) hangUp(ending history.Ending) {
	c.conn.Return, c.conn.Ending = c.w.now, ending
	c.w.history.Conns = append(c.w.history.Conns, c.conn)
}

func (c *capture) connect() {
	w := c.w
	if c.paused {
		return
	}
	for _, s := range slices.Clone(c.streams) {
		if s.p.machine.process != s.p || w.now-s.heardAt > redialAfter {
			s.close()
		}
	}
	for _, m := range w.machines {
		p := m.process
		if p == nil || !w.reachable(c.index, m.index) || slices.ContainsFunc(c.streams, func(s *stream) bool { return s.p == p }) {
			continue
		}
		s := &stream{c: c, p: p, heardAt: w.now}
		c.streams = append(c.streams, s)
		hello := c.core.Connect(&pb.StreamTarget{Store: p.store}, epoch.Add(w.now))
		s.toStore(func() { s.session, p.streams = p.Open(hello), append(p.streams, s) })
	}
}

func (s *stream) toStore(f func()) { s.c.w.carry(s.c.index, s.p.index, nil, func() { s.p.do(f) }) }

func (s *stream) close() {
	c := s.c
	s.closed = true
	c.core.Disconnect(s.p.store)
	c.streams = slices.DeleteFunc(c.streams, func(other *stream) bool { return other == s })
	s.toStore(func() {
		s.session.Close()
		s.p.streams = slices.DeleteFunc(s.p.streams, func(other *stream) bool { return other == s })
	})
}

// pump sends what the store has for capture. A cut link holds it back.
func (s *stream) pump() {
	w := s.c.w
	for s.inFlight < streamWindow && w.reachable(s.c.index, s.p.index) && s.session.Err() == nil && s.session.Due() {
		encoded, err := proto.Marshal(s.session.Next())
		must(err)
		s.inFlight++
		unguarded := s.p.unguarded
		w.carry(s.p.index, s.c.index, encoded, func() {
			s.backlog = append(s.backlog, func() { s.receive(encoded, unguarded) })
			s.c.catchUp()
		})
	}
}

func (c *capture) resume() {
	c.paused = false
	c.advanceJoin()
	c.catchUp()
}

func (c *capture) catchUp() {
	for _, s := range slices.Clone(c.streams) {
		for !c.paused && !s.closed && len(s.backlog) > 0 {
			receive := s.backlog[0]
			s.backlog = s.backlog[1:]
			receive()
		}
	}
}

func (s *stream) receive(encoded []byte, unguarded timestamp.TS) {
	c, w := s.c, s.c.w
	s.inFlight--
	s.heardAt = w.now
	frame := &pb.StreamFrame{}
	must(proto.Unmarshal(encoded, frame))
	for _, e := range frame.Events {
		if e.Kind == pb.StreamEvent_KIND_LAGGING {
			w.count("laggard events", 1)
		}
	}
	changes, err := c.core.Check(s.p.store, frame)
	must(err)
	c.arrived(changes)
	c.waiting.Add(changes)
	requests, err := c.core.Apply(s.p.store, frame, epoch.Add(w.now))
	if tooOld, ok := errors.AsType[*subscriber.TooOldError](err); ok {
		if c.sealed >= tooOld.Horizon { // The join has taken the consumer past the horizon, so it reads on from the stores.
			w.note("frontiers overtaken by the horizon", c.index)
			c.hangUp(history.Broken)
			c.restart(c.sealed)
			return
		}
		w.note("feeds overtaken by the horizon", c.index)
		c.conn.Horizon = history.TS(tooOld.Horizon)
		c.hangUp(history.TooOld)
		c.restart(w.control.timestamp())
		return
	}
	must(err)
	if c.core.Unvouched() < unguarded {
		object("a guard is false: capture has not heard that store %d is past its guards at %d", s.p.store, unguarded)
	}
	if len(requests) > 0 {
		s.toStore(func() { s.session.Subscribe(requests) })
	}
	if c.waiting.Usage().Chunks > 600 {
		if run, err := c.waiting.View().Spill(500); run != nil {
			must(err)
			c.waiting.Spilled(run)
			w.count("spills", 1)
		}
	}
	if checkpoint := c.core.Checkpoint(); checkpoint > c.sealed {
		c.seal(checkpoint)
	}
	c.advanceJoin()
}

func (c *capture) seal(checkpoint timestamp.TS) {
	var sum change.Sum
	framer := log.Framer{MaxBytes: 200, Emit: func(f log.Frame) error {
		for r := range f.Changes.Records() {
			event := history.Put(history.TS(r.TS()), r.Key(), r.Change().Value)
			if r.Change().Delete {
				event = history.Delete(history.TS(r.TS()), r.Key())
			}
			c.conn.Events = append(c.conn.Events, event)
		}
		if sum = sum.Plus(f.Sum); f.Through != 0 {
			c.conn.Events = append(c.conn.Events, history.Event{Type: history.Checkpoint, TS: history.TS(f.Through), Count: sum.Count, Digest: sum.Digest, At: c.w.now})
			sum = change.Sum{}
		}
		return nil
	}}
	must(c.waiting.View().Merge(c.sealed, checkpoint, framer.Add))
	must(framer.End(checkpoint))
	c.waiting.Trim(checkpoint)
	c.sealed = checkpoint
}
