package subscriber

import (
	"time"

	"github.com/rangefeed/rangefeed/internal/span"
)

const (
	// A store is missed once it has been silent for missedAfter, which is well over the gap between its heartbeats,
	// and at missedLooks looks in a row. The looks keep a pause of this process from counting.
	missedAfter = 500 * time.Millisecond
	missedLooks = 3
)

// An absence is a series of looks that have found the same store holding the checkpoint, with no sign of life between them.
type absence struct {
	store  uint64
	signAt time.Time
	looks  int
}

// Missed returns the store that holds the checkpoint, if it alone has fallen silent, and otherwise 0.
// Call it about five times a second. [Subscriber.Heard] is slower, and says the same of any number of stores.
func (s *Subscriber) Missed() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.core.missed(time.Now())
}

func (c *Core) missed(now time.Time) uint64 {
	store := c.frontier.Oldest(span.Span{}).Store
	signAt, known := c.signs[store]
	if s := c.streams[store]; !known || s != nil && s.delivering {
		return 0 // We have yet to connect, or are the ones not reading.
	}
	if c.absence.store != store || !c.absence.signAt.Equal(signAt) {
		c.absence = absence{store: store, signAt: signAt}
	}
	if c.absence.looks++; c.absence.looks < missedLooks || now.Sub(signAt) < missedAfter {
		return 0
	}
	others := 0
	for id, s := range c.streams {
		if id != store && s.sequence > 0 {
			if others++; now.Sub(c.signs[id]) >= missedAfter {
				return 0
			}
		}
	}
	if others == 0 {
		return 0
	}
	return store
}
