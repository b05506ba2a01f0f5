package replica

import "github.com/rangefeed/rangefeed/internal/timestamp"

// Fence takes a timestamp that the oracle has just handed out. Leadership is
// confirmed after this call, and a watermark follows. The caller must ask for each
// fence only after it has got the one before, and submit no request that came after a fence
// that it has yet to pass on.
func (h *Host) Fence(fence timestamp.TS) {
	h.nextFence, h.stamp = max(h.nextFence, fence), max(h.stamp, fence)
	h.fences++
}

// resolve yields one watermark for each fence: as soon as every quorum has
// confirmed it, or else when the next fence comes.
func (h *Host) resolve() {
	fresh := h.nextFence > h.probe.Fence
	if h.watermarkOwed && (fresh || h.resolver.Confirmed(h.probe)) {
		h.watermarkOwed = false
		h.observer.Watermark(h.resolver.Advance(h.probe))
	}
	if fresh {
		h.probe.Round++
		h.probe.Fence, h.watermarkOwed = h.nextFence, true
		h.probeAll()
	}
}
