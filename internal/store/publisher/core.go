package publisher

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/google/btree"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/recent"
	"github.com/rangefeed/rangefeed/internal/store/scan"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A Source is the store's data. The Core calls it from its own methods only.
type Source interface {
	// View returns a snapshot that holds every commit so far, and the horizon
	// below which it may lack some.
	View() (v engine.View, horizon timestamp.TS)
	// LastWrite returns a timestamp that no version of the range is above.
	LastWrite(rangeID uint64) timestamp.TS
	// Recent answers from memory, as recent.Log.Since does. It has every commit so far.
	Recent(rangeID uint64, q recent.Query) (changes []change.Record, readBytes int, complete bool)
}

// Limits bound a Core. A zero field means the default.
type Limits struct {
	// BufferBytes of live changes may wait for one subscriber. Beyond that, a
	// range that commits is dropped and catches up later. Ranges that are behind
	// already are dropped only at twice that. Default: 16 MiB.
	BufferBytes int
	// BufferEvents may wait for one subscriber, beside two for each range. Beyond
	// that its stream ends. Default: 65,536.
	BufferEvents int
	// FrameBytes of changes fill a frame. Default: 256 KiB.
	FrameBytes int
	// StepBytes is the work of one scan, and of one call of Recall. Default: 1 MiB.
	StepBytes int
	// RecallBytes is the most that one subscription is sent from memory, which is
	// done all at once. One that has missed more gets a scan. Default: 8 MiB.
	RecallBytes int
	// Scans may run at once. Default: 2.
	Scans int
	// Slice is the least time that a slice of a catch-up covers. Default: 30 s.
	Slice time.Duration
}

// Counts says what a Core has done so far.
type Counts struct {
	// Subscriptions were begun, one per range. Unscanned of them had missed nothing,
	// and Recalled were served from memory.
	Subscriptions, Unscanned, Recalled uint64
	Scans, ScannedBytes                uint64
	Slices, Drops, TooOld              uint64
	// PreviousValues were read for the sessions that want them.
	PreviousValues uint64
}

// Core is told what the store leads and commits, and turns that into frames. It
// is not safe for concurrent use.
type Core struct {
	source Source
	limits Limits
	counts Counts

	ranges  map[uint64]*ledRange
	byStart *btree.BTreeG[*ledRange]

	watermark timestamp.TS
	unguarded uint64 // That of the latest watermark.
	round     uint64 // Counts watermarks.
	// laggards may still have ranges that are no longer led.
	laggards    []*ledRange
	laggardTurn int

	sessions []*Session
	// These are the sessions that were last looked at for a scan, and by Recall.
	turn, recallTurn int
	scanning         int

	unread        change.Block // Commits, without their values, that wait for a Lookup.
	lookups       []*Lookup    // Those under way.
	lookedUpRound uint64       // When unread was last emptied.
}

type ledRange struct {
	id, version, term uint64
	span              span.Span
	subscriptions     []*subscription // At most one per session.
	// own is how far the range is resolved during ownRound, which is the round
	// when it arrived or last lagged. In later ones the watermark says.
	own      timestamp.TS
	ownRound uint64
	// laggard is nil if watermarks cover the range, and told is the last that subscribers heard.
	laggard, told *pb.Laggard
}

const (
	treeDegree = 16
	// A watermark takes along the progress of laggardsTold laggards, or of one in laggardTurns if
	// that is more. One transaction can make every range lag, and the checkpoint waits for each one's turn.
	laggardsTold, laggardTurns = 16, 8
)

// NewCore returns a Core that leads nothing.
func NewCore(source Source, l Limits) *Core {
	l = Limits{
		BufferBytes: cmp.Or(l.BufferBytes, 16<<20), BufferEvents: cmp.Or(l.BufferEvents, 1<<16),
		FrameBytes: cmp.Or(l.FrameBytes, 256<<10), StepBytes: cmp.Or(l.StepBytes, 1<<20),
		RecallBytes: cmp.Or(l.RecallBytes, 8<<20), Scans: cmp.Or(l.Scans, 2), Slice: cmp.Or(l.Slice, 30*time.Second),
	}
	return &Core{source: source, limits: l, ranges: map[uint64]*ledRange{},
		byStart: btree.NewG(treeDegree, func(a, b *ledRange) bool { return bytes.Compare(a.span.Start, b.span.Start) < 0 })}
}

// Counts returns the totals so far.
func (c *Core) Counts() Counts { return c.counts }

// Lead says that the store leads r, and that every earlier commit is in the engine.
func (c *Core) Lead(r *pb.Range, term uint64) {
	c.Unlead(r.GetId())
	led := &ledRange{id: r.GetId(), version: r.GetVersion(), term: term, span: r.Span(), ownRound: c.round}
	c.add(led)
	for _, s := range c.sessions {
		if s.span.Overlaps(led.span) {
			s.announce(led.claim(pb.StreamEvent_KIND_GAINED, 0))
		}
	}
}

// Unlead says that the store does not lead a range.
func (c *Core) Unlead(rangeID uint64) {
	r := c.ranges[rangeID]
	if r == nil {
		return
	}
	c.remove(r)
	for _, s := range c.sessions {
		if s.span.Overlaps(r.span) {
			s.announce(&pb.StreamEvent{Kind: pb.StreamEvent_KIND_LOST, RangeId: r.id})
		}
	}
}

// Split says that parts[0], which is led, has shrunk, and that the other parts
// are led from now on. Subscriptions carry over, even in mid-scan.
func (c *Core) Split(parts []*pb.Range, term uint64) {
	parent := c.ranges[parts[0].GetId()]
	whole := parent.span
	for _, part := range parts[1:] {
		r := &ledRange{id: part.GetId(), version: part.GetVersion(), term: term, span: part.Span(), own: parent.own, ownRound: parent.ownRound}
		c.add(r)
		if parent.laggard != nil {
			r.laggard, r.told, c.laggards = parent.laggard, parent.told, append(c.laggards, r)
		}
		for _, sub := range parent.subscriptions {
			if sub.session.span.Overlaps(r.span) {
				sub.copyTo(r)
			}
		}
		for _, s := range c.sessions {
			if s.span.Overlaps(r.span) {
				s.announce(r.claim(pb.StreamEvent_KIND_SPLIT, parent.id))
			}
		}
	}
	parent.span, parent.version = parts[0].Span(), parts[0].GetVersion()
	for _, s := range c.sessions {
		if !s.span.Overlaps(whole) {
			continue
		}
		// Even if it has left the shard: losing it must not take the other parts along.
		s.announce(parent.claim(pb.StreamEvent_KIND_SPLIT, parent.id))
		if !s.span.Overlaps(parent.span) {
			parent.subscription(s).end()
			s.announce(&pb.StreamEvent{Kind: pb.StreamEvent_KIND_LOST, RangeId: parent.id})
		}
	}
}

// Merge says that a led range has absorbed its right neighbour, which may or
// may not have been led. A subscription carries over if both halves were live.
func (c *Core) Merge(merged *pb.Range, rightID uint64) {
	left, right := c.ranges[merged.GetId()], c.ranges[rightID]
	if right == nil {
		right = &ledRange{ownRound: c.round}
	}
	left.own, left.ownRound = min(c.resolved(left), c.resolved(right)), c.round
	left.span, left.version = merged.Span(), merged.GetVersion()
	for _, s := range c.sessions {
		if !s.span.Overlaps(left.span) {
			continue
		}
		e := left.claim(pb.StreamEvent_KIND_MERGED, rightID)
		if l, r := left.subscription(s), right.subscription(s); l != nil && l.live && r != nil && r.live {
			l.start, e.Generation = min(l.start, r.start), l.generation
		} else {
			l.end()
		}
		s.announce(e)
	}
	if right.id != 0 {
		c.remove(right)
	}
}

// Commit says that a led range has applied a committed write. Each key's come
// in the order of their timestamps.
func (c *Core) Commit(rangeID uint64, ch change.Change) {
	if len(c.sessions) == 0 {
		return
	}
	c.queueLookup(ch)
	r := c.ranges[rangeID]
	// Backwards, because a subscription that is dropped leaves the list.
	for i := len(r.subscriptions) - 1; i >= 0; i-- {
		r.subscriptions[i].commit(ch)
	}
}

// Watermark resolves every range that is led now. It must follow the commits
// that it covers, and must not be modified afterwards.
//
// Subscribers get only its timestamp. They hear once that a range has become a laggard and once
// that it has caught up, so their work does not grow with the number of ranges that are stuck.
func (c *Core) Watermark(w *pb.Watermark) {
	c.watermark, c.unguarded = timestamp.TS(w.GetTs()), w.GetUnguarded()
	c.round++
	for _, l := range w.GetLaggards() {
		r := c.ranges[l.GetRangeId()]
		if r == nil {
			continue
		}
		fresh := r.laggard == nil
		r.laggard, r.own, r.ownRound = l, timestamp.TS(l.GetResolved()), c.round
		if fresh {
			c.laggards = append(c.laggards, r)
			r.tellLag()
		}
	}
	c.laggards = slices.DeleteFunc(c.laggards, func(r *ledRange) bool {
		if r.ownRound != c.round {
			r.laggard = nil
			r.tellLag()
		}
		return r.laggard == nil
	})
	c.tellLaggardsProgress()
	bare, owed := &pb.Watermark{Ts: w.GetTs(), WaitedMicros: w.GetWaitedMicros()}, c.owed()
	for _, s := range c.sessions {
		if s.wantsPrevious && owed != 0 {
			s.outbox.previous(nil, owed)
		}
		s.outbox.watermark(bare)
	}
}

// tellLaggardsProgress takes the laggards that have moved in turn, a few at a time.
func (c *Core) tellLaggardsProgress() {
	room := max(laggardsTold, len(c.laggards)/laggardTurns)
	for range c.laggards {
		c.laggardTurn = (c.laggardTurn + 1) % len(c.laggards)
		r := c.laggards[c.laggardTurn]
		if r.laggard.Resolved == r.told.Resolved && r.laggard.Cause == r.told.Cause && r.laggard.Txn == r.told.Txn {
			continue
		}
		r.tellLag()
		if room--; room == 0 {
			return
		}
	}
}

// tellLag tells the live subscriptions whether watermarks cover r.
func (r *ledRange) tellLag() {
	r.told = r.laggard
	for _, sub := range r.subscriptions {
		if sub.live {
			sub.tellResolved()
		}
	}
}

// View returns the source's snapshot and horizon.
func (c *Core) View() (engine.View, timestamp.TS) { return c.source.View() }

// Led yields the led ranges that overlap sp, in key order.
func (c *Core) Led(sp span.Span) iter.Seq[scan.Range] {
	return func(yield func(scan.Range) bool) {
		c.overlapping(sp, func(r *ledRange) bool {
			return yield(scan.Range{Span: r.span, Resolved: c.resolved(r), LastWrite: c.source.LastWrite(r.id)})
		})
	}
}

func (c *Core) resolved(r *ledRange) timestamp.TS {
	if r.ownRound == c.round {
		return r.own
	}
	return c.watermark
}

func (c *Core) add(r *ledRange) {
	c.ranges[r.id] = r
	if other, clash := c.byStart.ReplaceOrInsert(r); clash {
		panic(fmt.Sprintf("publisher: ranges %d and %d are both led at %q", r.id, other.id, r.span.Start))
	}
}

func (c *Core) remove(r *ledRange) {
	for len(r.subscriptions) > 0 {
		r.subscriptions[0].end()
	}
	delete(c.ranges, r.id)
	c.byStart.Delete(r)
}

func (c *Core) overlapping(sp span.Span, visit func(*ledRange) bool) {
	first := &ledRange{span: sp}
	c.byStart.DescendLessOrEqual(first, func(r *ledRange) bool { first = r; return false })
	c.byStart.AscendGreaterOrEqual(first, func(r *ledRange) bool {
		return sp.EndsAfter(r.span.Start) && (!r.span.Overlaps(sp) || visit(r))
	})
}

func (r *ledRange) claim(kind pb.StreamEvent_Kind, other uint64) *pb.StreamEvent {
	return &pb.StreamEvent{Kind: kind, RangeId: r.id, Start: r.span.Start, End: r.span.End, Version: r.version, Term: r.term, OtherId: other}
}

// subscription returns nil if s has none.
func (r *ledRange) subscription(s *Session) *subscription {
	if i := slices.IndexFunc(r.subscriptions, func(sub *subscription) bool { return sub.session == s }); i >= 0 {
		return r.subscriptions[i]
	}
	return nil
}
