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

// awaitGuard holds a prewrite until a guard or a gap may have come.
func (sch *scheduler) awaitGuard(req *Request) { sch.awaitTickOr(req, nextFence) }

// twoPhaseLocks returns 1 if e takes any, and otherwise 0.
func twoPhaseLocks(e *txn.Effects) int {
	if e.Locks() && !e.Sequenced() {
		return 1
	}
	return 0
}
