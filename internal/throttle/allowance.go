package throttle

import (
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// An Allowance is the work that may pass without waiting at a Throttle. A rate alone
// would not do, because the clock goes on while a node gets no CPU, and a node may be
// too slow for any rate. So it also allows only PerRound units in each round.
type Allowance struct {
	Rate     *rate.Limiter
	PerRound int

	used atomic.Int64 // In this round.
}

// Allow reports whether so many units may pass. The caller whose units
// use up a round waits for the scheduler, and then begins the next round.
func (a *Allowance) Allow(units int) bool {
	if !a.Rate.AllowN(time.Now(), units) {
		return false
	}
	used := int(a.used.Add(int64(units)))
	if used-units > a.PerRound {
		return false
	}
	if used > a.PerRound {
		runtime.Gosched()
		a.used.Store(0)
	}
	return true
}
