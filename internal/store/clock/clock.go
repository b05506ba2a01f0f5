// Package clock is the time as the parts of a store's step machine see it. Their host
// advances it, and nothing here reads a real clock.
package clock

import (
	"time"

	"github.com/rangefeed/rangefeed/internal/horizons"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// TickInterval is how often the host should be ticked.
const TickInterval = 20 * time.Millisecond

// A Clock has the store's own time, which only sets timeouts, and what it knows of the oracle's.
// A fence is a timestamp that a store has just taken from the oracle, and will try to resolve its ranges to.
type Clock struct {
	// Now is the sum of the ticks since the host began.
	Now time.Duration
	// OwnFence is the latest fence that this store has taken, and Fences counts them.
	OwnFence timestamp.TS
	Fences   uint64
	// FenceGap is the longest that the next fence should take to follow the latest.
	FenceGap time.Duration
	// HighestFence is the highest that the store has heard of, from anyone. Every frame passes it on,
	// so the votes that elect a leader bring it any fence that its predecessors had confirmed.
	HighestFence timestamp.TS
	// Horizon is the GC safe point: versions below it may have been collected.
	Horizon timestamp.TS
	// History says how far each key may really have been, which is never above Horizon. A range's log raises only Horizon,
	// since an entry does not say which keys are spared.
	History horizons.Map
}

// Observe takes in a fence of this store or another.
func (c *Clock) Observe(fence timestamp.TS) { c.HighestFence = max(c.HighestFence, fence) }
