package publisher

import (
	"errors"
	"slices"

	"github.com/google/btree"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/scan"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// ErrNotReading ends the stream of a subscriber that has let too many events wait.
var ErrNotReading = errors.New("the subscriber has stopped reading")

// A Session is one subscriber's stream.
type Session struct {
	unguarded uint64 // The latest that it has been told.
	core      *Core
	span      span.Span
	partition change.Partition
	outbox    outbox
	err       error

	wantsPrevious bool

	fresh     *btree.BTreeG[*subscription] // Catch-ups that Recall has yet to try, furthest behind first.
	waiting   *btree.BTreeG[*subscription] // Those that need a scan, in the same order.
	longest   bool                         // Which end of waiting the last scan took.
	heldBytes int                          // Of commits that wait for a scan.
}

// A subscription is one range of one session.
type subscription struct {
	session    *Session
	r          *ledRange
	generation uint64
	start      timestamp.TS // Only commits above it are wanted.
	live       bool
	catchUp    // Until live.
}

// Open begins a session, and announces the ranges that are led.
func (c *Core) Open(hello *pb.StreamHello) *Session {
	furtherBehind := func(a, b *subscription) bool { return a.from < b.from || a.from == b.from && a.r.id < b.r.id }
	s := &Session{core: c, span: hello.Span(), partition: hello.Shard(), outbox: outbox{frameBytes: c.limits.FrameBytes},
		fresh: btree.NewG(treeDegree, furtherBehind), waiting: btree.NewG(treeDegree, furtherBehind)}
	c.sessions = append(c.sessions, s)
	c.overlapping(s.span, func(r *ledRange) bool {
		s.announce(r.claim(pb.StreamEvent_KIND_GAINED, 0))
		return true
	})
	return s
}

// Close frees everything that the session holds.
func (s *Session) Close() {
	c := s.core
	c.sessions = slices.DeleteFunc(c.sessions, func(o *Session) bool { return o == s })
	c.overlapping(s.span, func(r *ledRange) bool {
		r.subscription(s).end()
		return true
	})
	s.outbox = outbox{}
}

// Err returns why the session has to be closed, or nil.
func (s *Session) Err() error { return s.err }

// Due reports whether a frame should be sent now. Changes alone do not make one
// due: they travel with the next watermark.
func (s *Session) Due() bool { return s.outbox.due() }

// Pending reports whether there is anything to send, due or not.
func (s *Session) Pending() bool { return len(s.outbox.frames) > 0 }

// Next takes the next frame, which is empty if nothing is pending.
func (s *Session) Next() *pb.StreamFrame {
	f := s.outbox.next()
	if s.unguarded < s.core.unguarded {
		s.unguarded, f.Unguarded = s.core.unguarded, s.core.unguarded
	}
	return f
}

// Subscribe begins subscriptions, in place of any that the same ranges had.
func (s *Session) Subscribe(requests []*pb.StreamSubscribe) {
	if len(requests) == 0 {
		return
	}
	c := s.core
	view, horizon := c.source.View()
	view.Close()
	for _, req := range requests {
		from := timestamp.TS(req.GetFrom())
		c.overlapping(req.Span().Intersect(s.span), func(r *ledRange) bool {
			// A range that has outgrown the request has been announced again.
			if !req.Span().Covers(r.span) {
				return true
			}
			r.subscription(s).end()
			sub := &subscription{session: s, r: r, generation: req.GetGeneration(), start: from}
			sub.from, sub.slice = from, c.limits.Slice
			r.subscriptions = append(r.subscriptions, sub)
			c.counts.Subscriptions++
			switch {
			case from < horizon:
				sub.refuse(horizon)
			case c.source.LastWrite(r.id) <= from:
				c.counts.Unscanned++
				sub.goLive()
			default:
				sub.queue().ReplaceOrInsert(sub)
			}
			return true
		})
	}
}

// hasRoom reports whether the session may be given more of one kind of catch-up.
//
// A stream that cannot keep up carries each kind in proportion to what is queued
// of it. So a catch-up may queue as much as live changes have. With less, ranges
// that are on time would take the stream from those that hold the checkpoint.
func (s *Session) hasRoom(from origin) bool {
	limits, queued := s.core.limits, s.outbox.bytes
	return s.err == nil && queued[from] < max(maxStepsWaiting*limits.StepBytes, min(queued[live], limits.BufferBytes))
}

func (s *Session) announce(e *pb.StreamEvent) {
	if s.err != nil {
		return
	}
	if s.outbox.event(e); s.outbox.events > s.core.limits.BufferEvents+2*len(s.core.ranges) {
		s.fail(ErrNotReading)
	}
}

// fail makes sure that no watermark gets out after something was left out.
func (s *Session) fail(err error) {
	s.err = err
	s.outbox = outbox{closed: true}
}

func (sub *subscription) commit(ch change.Change) {
	s := sub.session
	if ch.TS <= sub.start || !s.span.Contains(ch.Key) || !s.partition.Contains(ch.Key) {
		return
	}
	direct := sub.live || sub.passed(ch.Key)
	if !direct && (sub.task == nil || sub.until != timestamp.Max) {
		return // A later snapshot will have it.
	}
	c := s.core
	limit := c.limits.BufferBytes
	if !sub.live || c.resolved(sub.r) < c.watermark {
		limit *= 2
	}
	switch {
	case s.outbox.bytes[live]+s.heldBytes >= limit:
		c.counts.Drops++
		sub.tell(pb.StreamEvent_KIND_DROPPED, 0)
		sub.end()
	case direct:
		s.outbox.change(ch)
	default:
		before := len(sub.task.held)
		sub.task.held = sub.task.held.Append(ch)
		s.heldBytes += len(sub.task.held) - before
	}
}

func (sub *subscription) tell(kind pb.StreamEvent_Kind, ts timestamp.TS) {
	sub.session.announce(&pb.StreamEvent{Kind: kind, RangeId: sub.r.id, Generation: sub.generation, Ts: uint64(ts)})
}

// goLive says how far the catch-up has come, without waiting for a watermark. Under
// pressure the subscription may be dropped before the next one, and would otherwise
// begin again from the same place, with more to send each time.
func (sub *subscription) goLive() {
	sub.live, sub.catchUp = true, catchUp{}
	sub.tellResolved()
}

func (sub *subscription) tellResolved() {
	r := sub.r
	e := &pb.StreamEvent{Kind: pb.StreamEvent_KIND_LIVE, RangeId: r.id, Generation: sub.generation, Ts: uint64(sub.session.core.resolved(r))}
	if r.laggard != nil {
		e.Kind, e.Laggard = pb.StreamEvent_KIND_LAGGING, r.laggard
	}
	sub.session.announce(e)
}

// queue returns where sub waits while it is neither live nor in a scan.
func (sub *subscription) queue() *btree.BTreeG[*subscription] {
	if sub.needsScan {
		return sub.session.waiting
	}
	return sub.session.fresh
}

func (sub *subscription) refuse(horizon timestamp.TS) {
	sub.session.core.counts.TooOld++
	sub.tell(pb.StreamEvent_KIND_TOO_OLD, horizon)
	sub.end()
}

// end does nothing to a nil subscription.
func (sub *subscription) end() {
	if sub == nil {
		return
	}
	sub.r.subscriptions = slices.DeleteFunc(sub.r.subscriptions, func(o *subscription) bool { return o == sub })
	if sub.task != nil {
		sub.task.abandoned, sub.task = true, nil
	} else if !sub.live {
		sub.queue().Delete(sub)
	}
}

// copyTo gives a part of a split the same subscription, at the same position.
func (sub *subscription) copyTo(r *ledRange) {
	part := *sub
	part.r = r
	r.subscriptions = append(r.subscriptions, &part)
	if part.task != nil {
		part.task.subscriptions = append(part.task.subscriptions, &part)
	} else if !part.live {
		part.queue().ReplaceOrInsert(&part)
	}
}

// left returns what the current slice has still to read.
func (sub *subscription) left() scan.Part {
	return sub.rest.Within(sub.r.span.Intersect(sub.session.span))
}
