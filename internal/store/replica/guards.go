package replica

import (
	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// This file connects the resolver's guards to the oracle, and to the prewrites that wait for them.

// hearGap follows each of the store's own fences.
func (wm *watermarks) hearGap(fence timestamp.TS) {
	gap := sequence.Gap{End: fence}
	if wm.gap != nil {
		gap = wm.gap()
	}
	wm.resolver.HearGap(gap, fence)
}

// askForGuards passes on the guards that the turn has wanted.
func (sch *scheduler) askForGuards() {
	for _, g := range sch.resolver.TakeGuards() {
		sch.counts.Guards++
		sch.parts.Guard(g.Span, g.Life, func(stamp timestamp.TS) {
			if sch.resolver.Stamped(g, stamp); stamp != 0 {
				sch.latches.Release(nextFence, sch.enqueue)
			}
		})
	}
}

// awaitGuard holds a prewrite until a guard or a gap may have come.
func (sch *scheduler) awaitGuard(req *Request) {
	if !req.waited {
		sch.counts.GuardWaits++
	}
	sch.awaitTickOr(req, nextFence)
}

// twoPhaseLocks returns 1 if e takes any, and otherwise 0.
func twoPhaseLocks(e *txn.Effects) int {
	if e.Locks() && !e.Sequenced() {
		return 1
	}
	return 0
}
