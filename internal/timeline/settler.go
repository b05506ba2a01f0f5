package timeline

import (
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	// counterAge is more than a store's count of synced writes can trail its
	// watermark at control. It reports twice a second what it read the time before.
	counterAge = 1200 * time.Millisecond
	// maxSightings wait to be covered. Skipping more only settles a little later.
	maxSightings = 16
)

// A Settler finds how far control may call a timeline settled.
//
// Control records each store's count of synced writes, and does not let in a disk
// that is behind it. So if the cluster comes up with that record, however old the
// copies of the stores' disks, it holds what was committed before they counted.
// The zero value is ready to use.
type Settler struct{ waiting []sighting }

// A sighting says that all keys were resolved so far when the oracle was at now.
type sighting struct{ resolved, now timestamp.TS }

// Observe takes the resolved timestamp of all keys, and a timestamp from the oracle
// that was taken after it. It returns what is settled once the counts that control
// had heard by then are durable, or 0 if that is nothing new.
//
// It is not enough that time has passed since a sighting. The stores that hold its
// last change might have fallen silent before they next reported. So every range
// must have been resolved past a later moment, which takes a quorum of its stores.
func (s *Settler) Observe(resolved, now timestamp.TS) (settled timestamp.TS) {
	for len(s.waiting) > 0 && resolved >= s.waiting[0].now.Add(counterAge) {
		settled, s.waiting = s.waiting[0].resolved, s.waiting[1:]
	}
	if len(s.waiting) < maxSightings {
		s.waiting = append(s.waiting, sighting{resolved, now})
	}
	return settled
}
