package replica

import (
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	// evacuationTime is how long one order from control lasts.
	evacuationTime = 2 * time.Second
	// sparingTime is how long a series of orders spares large commits. A pause as long ends the series.
	sparingTime = 10 * time.Second
	// A store has lost the oracle once its own fence has been fencelessAfter behind its peers'
	// for as long again. The second wait is for a leap of the oracle's clock.
	fencelessAfter = time.Second
)

// Evacuate takes control's order to hand over every range that is led here.
//
// At first it spares those in which a large transaction is committing. That may be all that
// makes the store slow, and a new leader would hold the checkpoint for longer still.
func (h *Host) Evacuate() {
	if h.evacuateUntil == 0 || h.clock.Now >= h.evacuateUntil+sparingTime {
		h.sparedUntil = h.clock.Now + sparingTime
	}
	h.evacuateUntil = h.clock.Now + evacuationTime
}

// fenceless reports whether a store whose own latest fence is this one cannot reach the oracle.
func (h *Host) fenceless(fence timestamp.TS) bool {
	return h.clock.HighestFence.Sub(fence) >= fencelessAfter
}

// mustShed reports whether the store should lead nothing. One that alone cannot reach
// control resolves nothing, and could not hear an order, so it needs none.
func (h *Host) mustShed() bool {
	if !h.fenceless(h.clock.OwnFence) {
		h.fencedAt = h.clock.Now
	}
	return h.mustLeave() || h.clock.Now < h.evacuateUntil
}

// mustLeave is mustShed for the reasons that cannot wait.
func (h *Host) mustLeave() bool { return h.stopping || h.clock.Now-h.fencedAt >= fencelessAfter }
