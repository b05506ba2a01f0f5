package clients

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// Capture cannot run ahead of a range with two-phase locks. So if the clients took those all the time, they would never test its join.
const (
	// A lull takes the first lullTime of each lullPeriod.
	lullPeriod, lullTime = 12 * time.Second, 9 * time.Second
	// In a lull, the ordinary writers commit in two phases once in exceptionGap, and so do the odd ones.
	exceptionGap = 3 * time.Second
)

type lulls struct {
	on            atomic.Bool
	ordinary, odd exception
}

// An exception has the time of its next turn.
type exception struct{ next atomic.Int64 }

// mayUseTwoPhases reports whether there is no lull, or else takes the exception's turn if that has come.
func (w *Workload) mayUseTwoPhases(e *exception) bool {
	now, next := w.Now(), e.next.Load()
	return !w.lulls.on.Load() || now%lullPeriod >= lullTime || int64(now) >= next && e.next.CompareAndSwap(next, int64(now+exceptionGap))
}

// inTwoPhases is every for clients that know no other protocol.
func (c *crowd) inTwoPhases(n int, mean time.Duration, act func(context.Context, *rand.Rand)) {
	c.every(n, mean, func(ctx context.Context, dice *rand.Rand) {
		if c.w.mayUseTwoPhases(&c.w.lulls.odd) {
			act(ctx, dice)
		}
	})
}
