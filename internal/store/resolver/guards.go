package resolver

import (
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// Two-phase commits are not in the log of decisions, so capture must not run ahead of a range that may have one to come.
// A guard tells it so. It is a span in the log, with a stamp and a life. From the stamp on, capture keeps to that
// span's frontier, until the frontier has reached the guard's end. So whatever has been announced of a range with a
// two-phase lock must be below the end of a guard whose stamp is below the lock's commit. Two rules see to that:
//
//   - A lock is taken only under a guard that ends above all that any leader may have announced of the range.
//   - While it lasts, the range should be below the end of a guard whose stamp its locks have been pushed past. Where it is not,
//     as under a new leader, the watermark says so. Capture, which the earlier guard has held until then, takes that as the next.
//
// A gap in the log is a guard of all keys that costs nothing. So while the log is off, no lock waits.
// journal/guards.md has the reasons, and internal/lab/commitmodel checks the rules.

const (
	// A range's first guard in a while is brief, since capture waits for the range for as long. Any that follow last longer.
	briefLife, longLife = 250 * time.Millisecond, sequence.MaxGuardLife
	// Once manyRanges have begun to need a guard within longLife, the store keeps one of all keys instead, until fewer than fewRanges do.
	// Its prewrites then wait for none, and the whole cluster's checkpoint is the frontier. A store that went to and fro would have both costs.
	manyRanges, fewRanges = 8, 3
	// A range that goes on needing a guard makes no prewrite wait, and costs only its renewals. So it counts for 1/steadyPerNew of one that begins to.
	steadyPerNew = 16
	// maxStretches bounds a cover. To forget a guard is always safe.
	maxStretches = 16
)

// A Guard is one that the store wants in the log. The caller must pass it to [Resolver.Stamped], once.
type Guard struct {
	Span span.Span
	Life time.Duration
	of   *cover
}

// A stretch is the timestamps from a guard's stamp to just below its end, or those of several guards that overlap.
type stretch struct{ from, until timestamp.TS }

// A cover is the guards of one span.
type cover struct {
	stretches []stretch     // Both ends ascend.
	life      time.Duration // That of the last guard that was asked for.
	asked     bool
}

func (c *cover) add(s stretch) {
	for n := len(c.stretches); n > 0 && c.stretches[n-1].until >= s.from; n-- {
		last := c.stretches[n-1]
		if s.until < last.from {
			return
		}
		s, c.stretches = stretch{min(s.from, last.from), max(s.until, last.until)}, c.stretches[:n-1]
	}
	if len(c.stretches) == maxStretches {
		c.stretches = slices.Delete(c.stretches, 0, 1)
	}
	c.stretches = append(c.stretches, s)
}

// end returns the highest end of the guards that begin at or below ts, or zero.
func (c *cover) end(ts timestamp.TS) timestamp.TS {
	if c != nil {
		for _, s := range slices.Backward(c.stretches) {
			if s.from <= ts {
				return s.until
			}
		}
	}
	return 0
}

// guarding is a range's own share of the guards.
type guarding struct {
	// Locking counts the two-phase prewrites in flight.
	Locking int
	cover   *cover // Nil until it needs one.
	// inherited is at or above all that other leaderships have announced of its keys.
	inherited timestamp.TS
	countedIn timestamp.TS
}

// Inherit says that r has taken on keys which may have been announced up to fence. Its guards do not cover those.
func (r *Range) Inherit(fence timestamp.TS) { r.inherited, r.cover = fence, nil }

// SplitFrom gives r the guards of the range that had its keys.
func (r *Range) SplitFrom(parent *Range) {
	if r.inherited = parent.inherited; parent.cover != nil {
		r.cover = &cover{stretches: slices.Clone(parent.cover.stretches), life: parent.cover.life}
	}
}

// guards is the store's share.
type guards struct {
	allKeys cover
	logging bool // The latest fence lay beyond the latest gap.
	wanted  []Guard
	// unguarded is the highest that a range with two-phase locks has been resolved to beyond its guards.
	unguarded timestamp.TS
	// These weigh the ranges that have needed a guard in the period that ends at periodEnd, and in the one that ended at lastEnd.
	needy, needyBefore int
	periodEnd, lastEnd timestamp.TS
	many               bool
}

// HearGap takes the latest gap in the log. It must have been named no earlier than fence was handed out.
func (rs *Resolver) HearGap(gap sequence.Gap, fence timestamp.TS) {
	rs.allKeys.add(stretch{gap.After, gap.End.Add(sequence.MaxGuardLife)})
	rs.logging = gap.End < fence
	if rs.count(fence); rs.logging && rs.many {
		rs.renewAllKeys(fence)
	}
}

// MayLock reports whether r may now take a two-phase lock that will commit above fence. If not, it soon may.
func (rs *Resolver) MayLock(r *Range, fence timestamp.TS) bool {
	rs.keepGuarded(r, fence)
	return max(rs.Resolved(r), r.inherited) < rs.guardEnd(r, fence)
}

// TakeGuards returns the guards that have been wanted since its last call.
func (rs *Resolver) TakeGuards() (wanted []Guard) {
	wanted, rs.wanted = rs.wanted, nil
	return wanted
}

// Stamped takes a guard's stamp, or zero if it has not got one.
func (rs *Resolver) Stamped(g Guard, stamp timestamp.TS) {
	if g.of.asked = false; stamp != 0 {
		g.of.add(stretch{stamp, stamp.Add(g.Life)})
	}
}

func (rs *Resolver) guardEnd(r *Range, ts timestamp.TS) timestamp.TS {
	return max(rs.allKeys.end(ts), r.cover.end(ts))
}

// checkGuards follows each advance of r. It notes whether r's two-phase locks have outrun their guards, and renews those in good time.
func (rs *Resolver) checkGuards(r *Range) {
	holders, below := r.Locks.Holders(), r.InFlight-1
	if len(holders) > 0 {
		below = min(below, holders[0].Hold()-1)
	}
	outrun := r.resolved >= rs.guardEnd(r, max(below, r.resolved)) // No commit to come is at or below those two.
	if !outrun && !rs.logging || r.Locking == 0 && !slices.ContainsFunc(holders, twoPhase) {
		return
	}
	if outrun {
		rs.unguarded = max(rs.unguarded, r.resolved)
	}
	rs.keepGuarded(r, r.group.confirmed)
}

func twoPhase(h *txn.Holder) bool { return !h.Sequenced() }

// keepGuarded asks for a guard if r's latest is past half its life.
func (rs *Resolver) keepGuarded(r *Range, now timestamp.TS) {
	if rs.count(now); r.countedIn != rs.periodEnd {
		weight := steadyPerNew
		if r.countedIn != 0 && r.countedIn == rs.lastEnd {
			weight = 1
		}
		r.countedIn, rs.needy = rs.periodEnd, rs.needy+weight
		rs.many = rs.many || rs.needy >= manyRanges*steadyPerNew
	}
	switch {
	case !rs.logging:
		return
	case rs.many:
		rs.renewAllKeys(now)
		return
	case now.Add(briefLife) < rs.allKeys.end(timestamp.Max):
		return
	case r.cover == nil:
		r.cover = &cover{}
	}
	end, life := rs.guardEnd(r, timestamp.Max), briefLife
	if now < end.Add(longLife) {
		life = longLife
	}
	if end <= now.Add(max(r.cover.life/2, briefLife/2)) {
		rs.ask(r.cover, r.Range.Span(), life)
	}
}

func (rs *Resolver) renewAllKeys(now timestamp.TS) {
	if rs.allKeys.end(timestamp.Max) <= now.Add(longLife*2/3) {
		rs.ask(&rs.allKeys, span.Span{}, longLife)
	}
}

func (rs *Resolver) ask(c *cover, keys span.Span, life time.Duration) {
	if !c.asked {
		c.asked, c.life, rs.wanted = true, life, append(rs.wanted, Guard{keys, life, c})
	}
}

// count begins a new period if the last has ended.
func (g *guards) count(now timestamp.TS) {
	if now >= g.periodEnd {
		g.many = g.many && max(g.needy, g.needyBefore) >= fewRanges*steadyPerNew && now < g.periodEnd.Add(longLife)
		g.needy, g.needyBefore, g.lastEnd, g.periodEnd = 0, g.needy, g.periodEnd, now.Add(longLife)
	}
}
