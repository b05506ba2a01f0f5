package store

import (
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/rangefeed/rangefeed/internal/shed"
)

// Snapshots take the cores, the disk and the network that commits need. So while commits wait, the store sends and takes snapshots
// more slowly, well before the oracle would shed anything. It never stops them, since a range that is being repaired has no spare copy.

const (
	yieldAfter = shed.Onset / 2
	// In each reportInterval, the pace halves while commits wait, down to leastPace. Otherwise it regains paceStep of the whole.
	leastPace, paceStep = 1.0 / 8, 1.0 / 16
)

// A snapshotYield is how much of their full pace snapshots have given up. The zero value is none.
type snapshotYield struct {
	mu    sync.Mutex
	given float64
	at    time.Time
}

// pace takes how long new transactions now wait, and returns the share that is left to snapshots.
func (y *snapshotYield) pace(delay time.Duration, now time.Time) float64 {
	y.mu.Lock()
	defer y.mu.Unlock()
	if now.Sub(y.at) >= reportInterval/2 {
		if y.at = now; delay > yieldAfter {
			y.given = 1 - max((1-y.given)/2, leastPace)
		} else {
			y.given = max(y.given-paceStep, 0)
		}
	}
	return 1 - y.given
}

func (s *store) paceSnapshots(delay time.Duration) {
	full := rate.Limit(s.yield.pace(delay, time.Now()) * snapshotBytesPerSecond)
	s.snapshotPace.SetLimit(full)
	s.arrivalPace.SetLimit(2 * full)
}
