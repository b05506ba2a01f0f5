package streamtest

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/capture/subscriber"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/publisher"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A rig joins the cores of stores and captures by wires that a test moves by hand.
type rig struct {
	*world
	t        testing.TB
	captures []*capture
	scans    []*heldScan
}

type heldScan struct {
	*publisher.Scan
	core *publisher.Core
}

type capture struct {
	inbox
	t      testing.TB
	core   *subscriber.Core
	wires  []*wire // By store.
	clock  time.Time
	tooOld *subscriber.TooOldError
}

type wire struct {
	*capture
	store    *store
	session  *publisher.Session
	frames   []*pb.StreamFrame
	requests [][]*pb.StreamSubscribe
}

func newRig(t testing.TB, stores int, limits publisher.Limits) *rig {
	return &rig{t: t, world: newWorld(stores, func(s *store) *publisher.Core { return publisher.NewCore(s, limits) })}
}

func (r *rig) capture(sh shard, from timestamp.TS) *capture {
	c := &capture{t: r.t, core: subscriber.NewCore(sh.span, sh.partition, from),
		inbox: inbox{w: r.world, shard: sh, from: from, last: map[string]timestamp.TS{}}}
	for _, s := range r.stores {
		w := &wire{capture: c, store: s}
		w.connect()
		c.wires = append(c.wires, w)
	}
	r.captures = append(r.captures, c)
	return c
}

func (r *rig) stop(c *capture) {
	r.captures = slices.DeleteFunc(r.captures, func(o *capture) bool { return o == c })
	for _, w := range c.wires {
		w.session.Close()
	}
}

// connect loses whatever was on the wire.
func (w *wire) connect() {
	if w.session != nil {
		w.session.Close()
	}
	w.frames, w.requests = nil, nil
	w.session = w.store.core.Open(w.core.Connect(pb.NewStreamTarget(1, 0, w.store.id), w.clock))
}

// send puts a frame on the wire, if one is due or eager asks for it.
func (w *wire) send(eager bool) bool {
	if w.session.Err() != nil {
		w.connect()
	}
	if !eager && !w.session.Due() {
		return false
	}
	w.frames = append(w.frames, w.session.Next())
	return true
}

// receive takes a frame off the wire, and checks every promise.
func (w *wire) receive() bool {
	if len(w.frames) == 0 || w.tooOld != nil {
		return false
	}
	f := w.frames[0]
	w.frames = w.frames[1:]
	changes, err := w.core.Check(w.store.id, f)
	w.must(err)
	w.must(w.deliver(changes))
	requests, err := w.core.Apply(w.store.id, f, w.clock)
	if !errors.As(err, &w.tooOld) {
		w.must(err)
	}
	if len(requests) > 0 {
		w.requests = append(w.requests, requests)
	}
	for _, key := range keys {
		if w.shard.has(key) {
			w.must(w.complete(key, w.resolved(key)))
		}
	}
	return true
}

func (w *wire) request() bool {
	if len(w.requests) == 0 {
		return false
	}
	w.session.Subscribe(w.requests[0])
	w.requests = w.requests[1:]
	return true
}

// drain moves everything both ways, and starts no scan.
func (w *wire) drain() (moved bool) {
	for w.send(false) || w.receive() || w.request() {
		moved = true
	}
	return moved
}

func (c *capture) must(err error) {
	if err != nil {
		c.t.Helper()
		c.t.Fatal(err)
	}
}

func (c *capture) resolved(key string) timestamp.TS {
	return c.core.Oldest(span.Key([]byte(key)), c.clock).Resolved
}

// beginScan serves what it can from memory. It then takes a scan's snapshot, and holds the scan.
func (r *rig) beginScan(s *store) (moved bool) {
	before := s.core.Counts().Recalled
	more := s.core.Recall()
	sc := s.core.NextScan()
	if sc != nil {
		r.scans = append(r.scans, &heldScan{sc, s.core})
	}
	return sc != nil || more || s.core.Counts().Recalled > before
}

func (r *rig) finishScan(i int) {
	sc := r.scans[i]
	r.scans = slices.Delete(r.scans, i, i+1)
	sc.Run()
	sc.core.Finish(sc.Scan)
}

// settle runs until nothing moves, except for the given captures, which read nothing.
func (r *rig) settle(paused ...*capture) {
	for moved := true; moved; {
		moved = len(r.scans) > 0
		for len(r.scans) > 0 {
			r.finishScan(0)
		}
		for _, c := range r.captures {
			for _, w := range c.wires {
				moved = !slices.Contains(paused, c) && w.drain() || moved
			}
		}
		for _, s := range r.stores {
			moved = r.beginScan(s) || moved
		}
	}
}

// catchUp requires that one round of watermarks brings c up to now.
func (r *rig) catchUp(c *capture, paused ...*capture) {
	r.t.Helper()
	r.settle(paused...)
	want := r.now
	r.watermarks()
	if r.settle(paused...); c.core.Checkpoint() <= want {
		r.t.Fatalf("the checkpoint is stuck below %d: %+v, %v", want, c.core.Oldest(span.Span{}, c.clock), c.tooOld)
	}
}

func (r *rig) total() (sum publisher.Counts) {
	for _, s := range r.stores {
		sum = add(sum, s.core.Counts())
	}
	return sum
}

func add(a, b publisher.Counts) publisher.Counts {
	return publisher.Counts{Subscriptions: a.Subscriptions + b.Subscriptions, Unscanned: a.Unscanned + b.Unscanned, Recalled: a.Recalled + b.Recalled, Scans: a.Scans + b.Scans,
		ScannedBytes: a.ScannedBytes + b.ScannedBytes, Slices: a.Slices + b.Slices, Drops: a.Drops + b.Drops, TooOld: a.TooOld + b.TooOld}
}
