// Package subscriber turns one stream per store into changes and a checkpoint.
//
// It subscribes to every range that any store claims, from where the frontier
// stands for those keys. Whatever a store sends is a fact, even if it has been
// deposed, so nothing is ever cancelled; claims only decide whose watermark a
// span follows.
//
// # Promises
//
//   - Every change above the start is delivered, perhaps more than once.
//   - The first arrivals of a key come oldest first, with no version skipped.
//   - No timestamp is reported for a span before all its changes at or below
//     that timestamp have been delivered.
//
// Core is the logic, with no goroutine, clock or I/O. Subscriber is its shell.
package subscriber

import (
	"cmp"
	"fmt"
	"time"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/frontier"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// Core keeps the frontier and the state of each store's stream.
//
// A frame is taken in three steps: Check, deliver its changes, Apply. Other
// stores' frames may come between them.
type Core struct {
	span      span.Span
	partition change.Partition
	frontier  *frontier.Frontier
	streams   map[uint64]*stream // By store.
	counts    counts
	names     []*pb.RangeName // In key order. They are kept out of the frontier, and only shown.
	distant   distantLeader
	signs     map[uint64]time.Time // When each store last sent anything, on any stream.
	absence   absence
	// unvouched is the highest timestamp that keys have been moved to without their leader's resolved timestamp.
	unvouched timestamp.TS
}

// A stream mirrors what one store has said on its current connection.
type stream struct {
	store      uint64
	sequence   uint64
	generation uint64 // Of the latest subscription.
	claims     map[uint64]*claim
	requests   []*pb.StreamSubscribe // Not yet handed to the caller.

	watermark       timestamp.TS
	steps           steps // What that waited for.
	heard, advanced time.Time
	arrived         time.Time // When bytes last came, which may be part of a frame.
	delivering      bool      // Between Check and Apply.
}

// A claim is a range that the store leads, and our subscription to it.
type claim struct {
	span       span.Span
	generation uint64
	live       bool
}

// NewCore returns a Core for the changes above from, of the keys in both sp and partition.
func NewCore(sp span.Span, partition change.Partition, from timestamp.TS) *Core {
	return &Core{span: sp, partition: partition, frontier: frontier.New(sp, from), streams: map[uint64]*stream{}, signs: map[uint64]time.Time{}, unvouched: from}
}

// Connect begins a stream, in place of any earlier one to the same store, and
// returns its first request.
func (c *Core) Connect(target *pb.StreamTarget, now time.Time) *pb.StreamHello {
	store := target.GetStore()
	c.Disconnect(store)
	c.counts.connections++
	c.streams[store] = &stream{store: store, claims: map[uint64]*claim{}, heard: now, advanced: now}
	return &pb.StreamHello{Target: target, Start: c.span.Start, End: c.span.End, Partition: c.partition.Index, Partitions: c.partition.Of}
}

// Disconnect ends a store's stream, however it ended. Its spans stand still.
func (c *Core) Disconnect(store uint64) {
	delete(c.streams, store)
	c.frontier.Forget(store)
}

// Check returns a frame's changes, which the caller must deliver before Apply.
// After a *BrokenPromiseError the Core must not be used. After any other error,
// reconnect.
func (c *Core) Check(store uint64, f *pb.StreamFrame) (change.Block, error) {
	s, changes := c.streams[store], change.Block(f.GetChanges())
	if s.sequence++; f.GetSequence() != s.sequence {
		return nil, fmt.Errorf("store %d sent frame %d where %d was due", store, f.GetSequence(), s.sequence)
	}
	if err := cmp.Or(changes.Check(), change.Block(f.GetPrevious().GetValues()).Check()); err != nil {
		return nil, fmt.Errorf("frame %d of store %d: %w", s.sequence, store, err)
	}
	promised := c.frontier.Promised(store)
	for r := range changes.Records() {
		if r.TS() > promised || !c.span.Contains(r.Key()) {
			continue
		}
		// Only catch-ups and laggards come this far.
		if at := c.frontier.At(r.Key()); at.Following && at.Store == store && r.TS() <= at.Resolved {
			return nil, &BrokenPromiseError{Key: r.Key(), TS: r.TS(), Status: at}
		}
	}
	s.delivering = true
	return changes, nil
}

// Apply takes in a checked frame's events and watermark, and returns what to
// ask of that store. After a *TooOldError the checkpoint can never move again.
// After any other error, reconnect.
func (c *Core) Apply(store uint64, f *pb.StreamFrame, now time.Time) ([]*pb.StreamSubscribe, error) {
	s := c.streams[store]
	s.heard, s.delivering, c.signs[store] = now, false, now
	c.unvouched = max(c.unvouched, timestamp.TS(f.GetUnguarded()))
	for _, e := range f.GetEvents() {
		if err := c.event(s, e); err != nil {
			return nil, err
		}
	}
	if w := f.GetWatermark(); w != nil {
		c.frontier.Watermark(store, w)
		if ts := timestamp.TS(w.GetTs()); ts > s.watermark {
			s.watermark, s.advanced, s.steps = ts, now, stepsOf(w, now.Sub(s.advanced))
		}
	}
	requests := s.requests
	s.requests = nil
	return requests, nil
}

func (c *Core) event(s *stream, e *pb.StreamEvent) error {
	own, other := s.claims[e.GetRangeId()], s.claims[e.GetOtherId()]
	switch e.GetKind() {
	case pb.StreamEvent_KIND_GAINED:
		c.counts.gained++
		c.subscribe(s, c.claim(s, e))
	case pb.StreamEvent_KIND_SPLIT:
		if other == nil {
			return fmt.Errorf("store %d split range %d, which it never claimed", s.store, e.GetOtherId())
		}
		// A request still on its way covers the parts as it covered the whole.
		c.inherit(s, c.claim(s, e), other.generation, other.live)
	case pb.StreamEvent_KIND_MERGED:
		delete(s.claims, e.GetOtherId())
		if merged := c.claim(s, e); e.GetGeneration() != 0 && own != nil && own.live && other != nil && other.live {
			c.inherit(s, merged, e.GetGeneration(), true)
		} else {
			c.subscribe(s, merged)
		}
	default:
		if own == nil {
			return fmt.Errorf("store %d sent %s for range %d, which it never claimed", s.store, e.GetKind(), e.GetRangeId())
		}
		return c.news(s, own, e)
	}
	return nil
}

// news takes an event that leaves the range's keys as they are.
func (c *Core) news(s *stream, own *claim, e *pb.StreamEvent) error {
	if e.GetKind() == pb.StreamEvent_KIND_LOST {
		delete(s.claims, e.GetRangeId())
		c.frontier.Unfollow(s.store, own.span, pb.Cause_CAUSE_NO_LEADER)
		return nil
	}
	if e.GetGeneration() != own.generation {
		return nil
	}
	switch ts := timestamp.TS(e.GetTs()); e.GetKind() {
	case pb.StreamEvent_KIND_PROGRESS:
		c.unvouched = max(c.unvouched, ts)
		c.frontier.Forward(own.span, ts)
	case pb.StreamEvent_KIND_LIVE:
		c.frontier.Forward(own.span, ts)
		c.inherit(s, own, own.generation, true)
	case pb.StreamEvent_KIND_LAGGING:
		own.live = false
		c.frontier.Hold(s.store, own.span, e.GetLaggard())
		c.frontier.Forward(own.span, ts)
	case pb.StreamEvent_KIND_TOO_OLD:
		// Another store may have moved these keys on since we asked.
		if at := c.frontier.Oldest(own.span); at.Resolved < ts {
			return &TooOldError{Span: at.Span, Resume: at.Resolved, Horizon: ts}
		}
		fallthrough
	case pb.StreamEvent_KIND_DROPPED:
		c.counts.dropped++
		c.frontier.Unfollow(s.store, own.span, pb.Cause_CAUSE_CATCHING_UP)
		c.subscribe(s, own)
	default:
		return fmt.Errorf("store %d sent an event of unknown kind %d", s.store, e.GetKind())
	}
	return nil
}

func (c *Core) claim(s *stream, e *pb.StreamEvent) *claim {
	cl := &claim{span: e.Span()}
	s.claims[e.GetRangeId()] = cl
	c.frontier.Claim(frontier.Claim{Span: cl.span, Store: s.store, Range: e.GetRangeId(), Version: e.GetVersion(), Term: e.GetTerm()})
	return cl
}

func (c *Core) inherit(s *stream, cl *claim, generation uint64, live bool) {
	if cl.generation, cl.live = generation, live; live {
		c.frontier.Follow(s.store, cl.span)
	}
}

func (c *Core) subscribe(s *stream, cl *claim) {
	s.generation++
	cl.generation, cl.live = s.generation, false
	s.requests = append(s.requests, &pb.StreamSubscribe{
		Start: cl.span.Start, End: cl.span.End, From: uint64(c.frontier.Oldest(cl.span).Resolved), Generation: s.generation,
	})
}
