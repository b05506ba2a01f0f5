package sink

import (
	"math"
	"time"
)

// rateWindow is the least time over which a sink's rate is measured.
const rateWindow = 3 * time.Second

// A rate measures from commit to commit, so that a sink with a long interval does not show zero in between.
type rate struct {
	since     time.Time
	changes   int
	perSecond uint64
}

func (r *rate) add(changes int, now time.Time) {
	if r.changes += changes; now.Sub(r.since) >= rateWindow {
		*r = rate{since: now, perSecond: uint64(math.Ceil(float64(r.changes) / now.Sub(r.since).Seconds()))}
	}
}

// at returns zero once a commit is overdue.
func (r *rate) at(now time.Time, interval time.Duration) uint64 {
	if now.Sub(r.since) > 2*(interval+rateWindow) {
		return 0
	}
	return r.perSecond
}

func (r *reporter) noteCommitted(changes int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.rate.add(changes, time.Now())
}
