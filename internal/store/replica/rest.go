package replica

import (
	"time"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// A host with nothing to do needs few fences and no ticks between them. Being wrong about that costs
// only time: whatever waits for a fence or a tick still gets one with each beat of the resting pace.

// SetFenceGap says how long after the latest fence the next is due, at the most. A peer that has answered
// the latest need not be heard until then. Call it in the same turn as Fence.
func (h *Host) SetFenceGap(gap time.Duration) { h.clock.FenceGap = gap }

// FenceNeed returns how soon the host needs its next fence, even if no client takes a timestamp. Call it after Flush.
func (h *Host) FenceNeed() pb.Pace {
	switch {
	case h.scheduler.awaitsFence():
		return pb.Pace_PACE_BUSY
	case h.watermarks.awaitsFence():
		return pb.Pace_PACE_LIGHT
	}
	return pb.Pace_PACE_RESTING
}

// Rest returns by how much the next tick may be put off. Call it after Flush. A caller
// that puts it off must make up for that with a tick before the next input.
func (h *Host) Rest() time.Duration {
	for _, busy := range []*set{&h.replicas.replicating, &h.replicas.leaderless, &h.replicas.merging, &h.scheduler.waiting, &h.operator.stepping} {
		if len(busy.members) > 0 {
			return 0
		}
	}
	if h.FenceNeed() != pb.Pace_PACE_RESTING || h.handover.mustShed() || h.scheduler.queue.Waiting() > 0 || h.scheduler.latches.AnyWaiting() {
		return 0
	}
	until := h.peers.RestUntil()
	h.upkeep.restUntil = max(h.upkeep.restUntil, until)
	return max(until-h.clock.Now, 0)
}

// passRest advances the clock by the part of a long tick that Rest has allowed, and returns what remains. Only that can be late.
func (h *Host) passRest(elapsed time.Duration) time.Duration {
	rested := max(min(elapsed-TickInterval, h.upkeep.restUntil-h.clock.Now), 0)
	h.clock.Now, h.upkeep.restUntil = h.clock.Now+rested, 0
	return elapsed - rested
}
