package replica

import (
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// stepPerStore keeps a capture node, which hears from all stores, to about 10,000 watermarks a second.
const stepPerStore = 100 * time.Microsecond

// SetClusterSize says how many stores there are.
func (h *Host) SetClusterSize(stores int) { h.watermarkStep = time.Duration(stores) * stepPerStore }

// Fence takes a timestamp that the oracle has just handed out. Leadership is
// confirmed after this call, and a watermark follows. The caller must ask for each
// fence only after it has got the one before, and submit no request that came after a fence
// that it has yet to pass on.
func (h *Host) Fence(fence timestamp.TS) {
	h.clock.OwnFence = max(h.clock.OwnFence, fence)
	h.clock.Observe(fence)
	h.clock.Fences++
}

// resolve yields a watermark as soon as it can rise by a step, whether it was a quorum or a
// lock that held it. Failing that, it yields one when the next fence comes.
func (h *Host) resolve() {
	fresh := h.clock.OwnFence > h.peers.Probe.Fence
	if fresh && h.watermarkOwed || h.resolver.CanRise(h.peers.Probe, h.watermarkStep) {
		h.watermarkOwed = false
		h.observer.Watermark(h.resolver.Advance(h.peers.Probe, h.pusher.Age()))
	}
	if fresh {
		h.watermarkOwed = true
		h.peers.ProbeFence(h.clock.OwnFence)
	}
}
