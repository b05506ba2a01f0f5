package subscriber

import (
	"cmp"
	"fmt"
	"sort"
	"time"

	"github.com/rangefeed/rangefeed/internal/frontier"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// quietAfter is how long a store may send nothing, or no higher watermark,
// before that is given as the cause of a lag. It spans a few of its heartbeats.
const quietAfter = 700 * time.Millisecond

// Checkpoint returns the timestamp up to which every change has been delivered.
func (c *Core) Checkpoint() timestamp.TS { return c.frontier.Checkpoint() }

// Resolved and Unvouched make the Core a join.Frontier.
func (c *Core) Resolved(sp span.Span) timestamp.TS { return c.frontier.Oldest(sp).Resolved }

// Unvouched returns the highest timestamp that any keys were moved to by the start, or by a slice of a catch-up.
func (c *Core) Unvouched() timestamp.TS { return c.unvouched }

// Oldest returns the keys of sp that are furthest behind, and why. Their
// timestamp is the checkpoint of sp, or timestamp.Max if sp is outside the shard.
func (c *Core) Oldest(sp span.Span, now time.Time) frontier.Status {
	st := c.explain(c.frontier.Oldest(sp), now)
	if st.Range == 0 && len(c.names) > 0 {
		// Keys that were never claimed are all equally far behind, so any of them will do.
		sp = sp.Intersect(c.span)
		if name := cmp.Or(c.unclaimed(sp.Intersect(st.Span)), c.unclaimed(sp)); name != nil {
			st.Range, st.Store = name.RangeId, name.Store
		}
	}
	return st
}

// unclaimed returns the first of the followers' names in sp, unless a store has claimed its keys.
func (c *Core) unclaimed(sp span.Span) *pb.RangeName {
	keysOf := func(i int) span.Span { return span.Span{Start: c.names[i].Start, End: c.names[i].End} }
	i := sort.Search(len(c.names), func(i int) bool { return keysOf(i).EndsAfter(sp.Start) })
	if i == len(c.names) {
		return nil
	}
	if keys := keysOf(i).Intersect(sp); keys.Empty() || c.frontier.At(keys.Start).Range != 0 {
		return nil
	}
	return c.names[i]
}

// Summary is Oldest for each of at most n stretches that tile the shard.
func (c *Core) Summary(n int, now time.Time) []frontier.Stretch {
	stretches := c.frontier.Summary(n)
	for i := range stretches {
		stretches[i].Oldest = c.explain(stretches[i].Oldest, now)
	}
	return stretches
}

// Marks returns the whole frontier.
func (c *Core) Marks() []frontier.Mark { return c.frontier.Marks() }

// Arriving says that bytes have come from a store.
func (c *Core) Arriving(store uint64, now time.Time) {
	if s := c.streams[store]; s != nil {
		s.arrived, c.signs[store] = now, now
	}
}

// amidFrame reports whether the stream seems silent only because a frame is long for its link.
func (s *stream) amidFrame(now time.Time) bool {
	return now.Sub(s.heard) > quietAfter && now.Sub(s.arrived) <= quietAfter
}

// explain adds what only the streams can tell. A dead leader reports nothing,
// and a range that has a quorum replaces it before anyone asks what is late, so
// keys without a leader that can be heard count as having no quorum, unless control hears one.
func (c *Core) explain(st frontier.Status, now time.Time) frontier.Status {
	switch s := c.streams[st.Store]; {
	case s != nil && s.delivering && now.Sub(s.heard) > quietAfter:
		st.Cause = pb.Cause_CAUSE_CATCHING_UP // We are the ones not reading.
	case s != nil && s.amidFrame(now) && st.Cause != pb.Cause_CAUSE_NO_LEADER && st.Cause != pb.Cause_CAUSE_NO_QUORUM:
		st.Cause = pb.Cause_CAUSE_CATCHING_UP
	case s == nil || now.Sub(s.heard) > quietAfter || st.Cause == pb.Cause_CAUSE_NO_LEADER:
		st.Cause = pb.Cause_CAUSE_NO_QUORUM
		st = c.blameLink(st, now)
	case st.Cause != pb.Cause_CAUSE_UNSPECIFIED:
		return st
	case now.Sub(s.advanced) > quietAfter:
		st.Cause = pb.Cause_CAUSE_STALLED
	default:
		st.Cause = pb.Cause_CAUSE_CATCHING_UP // It moves; if it is late, frames are queued.
	}
	st.Txn, st.Primary = 0, nil
	return st
}

// Name tells the Core of a range from the directory, so that Oldest can name
// one that has had no leader since the Core began. It affects nothing else.
func (c *Core) Name(state *pb.RangeState) {
	r, store := state.GetRange(), state.GetLeader()
	if store == 0 && len(r.GetVoters()) > 0 {
		store = pb.StoreOf(r.GetVoters()[0])
	}
	c.frontier.Name(r.Span(), store, r.GetId())
}

// A TooOldError says that garbage collection passed keys that were catching up.
// Only a new subscriber, from the horizon or later, can go on.
type TooOldError struct {
	Span            span.Span
	Resume, Horizon timestamp.TS
}

func (e *TooOldError) Error() string {
	return fmt.Sprintf("cannot resume %s from %s: history before %s was garbage-collected", e.Span, e.Resume, e.Horizon)
}

// A BrokenPromiseError reports a change that came after a watermark had ruled it
// out. Checkpoints already given may be incomplete.
type BrokenPromiseError struct {
	Key    []byte
	TS     timestamp.TS
	Status frontier.Status
}

func (e *BrokenPromiseError) Error() string {
	return fmt.Sprintf("broken promise: store %d sent key %q at %s after range %d was resolved to %s; "+
		"this is a bug in Rangefeed, so please report it, and check what consumers took since %s with `rangefeed audit`",
		e.Status.Store, e.Key, e.TS, e.Status.Range, e.Status.Resolved, e.TS-1)
}
