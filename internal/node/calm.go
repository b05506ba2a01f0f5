package node

import (
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// A calm says which bytes need not wait for a turn. A rate alone cannot, because the clock goes
// on while the node is kept from its cores, and a node may be too slow for any rate. So it also
// admits only one round's bytes until the scheduler has made a round.
type calm struct {
	rate     *rate.Limiter
	perRound int64
	admitted atomic.Int64 // In this round.
}

func newCalm() *calm {
	return &calm{rate: rate.NewLimiter(calmBytesPerSecond, calmBurstBytes), perRound: int64(roundBytes * runtime.GOMAXPROCS(0))}
}

// admits makes the caller whose bytes end a round wait for the scheduler, and then begins the next.
func (c *calm) admits(bytes int) bool {
	if !c.rate.AllowN(time.Now(), bytes) {
		return false
	}
	total := c.admitted.Add(int64(bytes))
	if total-int64(bytes) > c.perRound {
		return false
	}
	if total > c.perRound {
		runtime.Gosched()
		c.admitted.Store(0)
	}
	return true
}
