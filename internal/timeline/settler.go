package timeline

import (
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	// counterAge is more than the age of a store's count of synced writes when control
	// hears it. A store reports twice a second, and sends the count that it read for
	// the report before.
	counterAge = 1200 * time.Millisecond
	// maxSightings bounds the queue. Dropping a sighting only delays settling.
	maxSightings = 16
)

// A Settler finds how far control may call a timeline settled.
//
// Control records each store's count of synced writes, and refuses a disk that has
// fewer. So the disks that it admits hold every change that was committed before the
// recorded counts were taken, however old the backup that they came from.
// The zero value is ready to use.
type Settler struct{ waiting []sighting }

// A sighting is the resolved timestamp of all keys, and the time at which control saw it.
type sighting struct{ resolved, now timestamp.TS }

// Leap says that timestamps have skipped some time, up to ts. The waits that began before would be cut short.
func (s *Settler) Leap(ts timestamp.TS) {
	s.waiting = slices.DeleteFunc(s.waiting, func(seen sighting) bool { return seen.now < ts })
}

// Observe takes the resolved timestamp of all keys, and a timestamp from the oracle
// that was taken after it. The caller must just have recorded the stores' counts.
// It returns a timestamp that those counts cover, or 0 if there is no new one.
//
// Waiting for counterAge after a sighting is not enough, because the stores that hold
// its last change might have fallen silent before their next report. So every range
// must also have been resolved past the end of that wait, which takes a quorum of
// its stores.
func (s *Settler) Observe(resolved, now timestamp.TS) (settled timestamp.TS) {
	for len(s.waiting) > 0 && resolved >= s.waiting[0].now.Add(counterAge) {
		settled, s.waiting = s.waiting[0].resolved, s.waiting[1:]
	}
	if len(s.waiting) < maxSightings {
		s.waiting = append(s.waiting, sighting{resolved, now})
	}
	return settled
}
