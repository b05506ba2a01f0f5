package replica

import (
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// maxPushParkedTime is short because the question will be put again.
const maxPushParkedTime = 2 * TickInterval

// Fence takes a timestamp that the oracle has just handed out. Leadership is
// confirmed after this call, and a watermark follows.
func (h *Host) Fence(fence timestamp.TS) {
	h.nextFence, h.stamp = max(h.nextFence, fence), max(h.stamp, fence)
}

// resolve yields one watermark for each fence: as soon as every quorum has
// confirmed it, or else when the next fence comes.
func (h *Host) resolve() {
	fresh := h.nextFence > h.probe.Fence
	if h.watermarkOwed && (fresh || h.resolver.Confirmed(h.probe)) {
		h.watermarkOwed = false
		h.publishWatermark()
	}
	if fresh {
		h.probe.Round++
		h.probe.Fence, h.watermarkOwed = h.nextFence, true
		h.probeAll()
	}
}

func (h *Host) publishWatermark() {
	watermark, work := h.resolver.Advance(h.probe, h.now)
	h.observer.Watermark(watermark)
	if len(work.Asks) > 0 {
		h.counts.Asks += uint64(len(work.Asks))
		h.env.Ask(work.Asks)
	}
	for _, f := range work.Finishes {
		// The resolver sees for itself whether the locks have gone.
		h.Submit(&Request{Range: f.Range, Command: txn.Finish(f.Start, f.Primary, f.Commit), Done: func(any, error) {}})
	}
}

// Push returns the request that answers another store's question.
func Push(ask txn.Ask, done func(txn.Status, error)) *Request {
	return &Request{Command: txn.Push(ask), patience: maxPushParkedTime, Done: func(reply any, err error) {
		status, _ := reply.(txn.Status)
		done(status, err)
	}}
}

// Answer takes the answer to one of Env.Ask's questions.
func (h *Host) Answer(ask txn.Ask, status txn.Status) { h.resolver.Answer(ask, status) }
