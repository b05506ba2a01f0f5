package replica

import (
	"time"

	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/store/parts"
	"github.com/rangefeed/rangefeed/internal/store/peers"
	"github.com/rangefeed/rangefeed/internal/store/push"
	"github.com/rangefeed/rangefeed/internal/store/resolver"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// stepPerStore keeps a capture node, which hears from all stores, to about 10,000 watermarks a second.
const stepPerStore = 100 * time.Microsecond

// watermarks tells the feed how far the ranges that are led here are resolved. Each fence
// begins a round of probes. Once a quorum has echoed that round, a range is resolved to
// the fence, or to just below its lowest lock or proposal.
type watermarks struct {
	*base
	peers    *peers.Set
	resolver *resolver.Resolver
	pusher   *push.Pusher
	parts    *parts.Tracker
	observer Observer
	replicas *registry
	gap      func() sequence.Gap

	watermarkOwed bool // The latest fence has yielded none yet.
	watermarkStep time.Duration
	noted         notedHorizon
}

// setClusterSize implements [Host.SetClusterSize].
func (wm *watermarks) setClusterSize(stores int) {
	wm.watermarkStep = time.Duration(stores) * stepPerStore
}

// resolve yields a watermark as soon as it can rise by a step, whether it was a quorum or a
// lock that held it. Failing that, it yields one when the next fence comes.
func (wm *watermarks) resolve() {
	if fence := wm.parts.Limit(wm.clock.OwnFence); fence > wm.peers.Probe.Fence {
		if wm.watermarkOwed {
			wm.yield()
		}
		wm.watermarkOwed = true
		wm.peers.ProbeFence(fence)
	}
	// The peers may have vouched for a fence before it came here.
	if wm.resolver.CanRise(wm.peers.Probe, wm.watermarkStep) || wm.resolver.CanCatchUp(wm.peers.Probe) {
		wm.yield()
	}
}

func (wm *watermarks) yield() {
	wm.watermarkOwed = false
	wm.observer.Watermark(wm.resolver.Advance(wm.peers.Probe, wm.pusher.Age()))
}

// awaitsFence reports whether the watermark may be held by something that only later fences can pass, such as a lock that has to age.
func (wm *watermarks) awaitsFence() bool {
	return wm.resolver.AnyHeld() || wm.peers.Probe.Fence < wm.clock.OwnFence
}

// Awaited returns what the watermark is waiting for. Call it after Flush.
func (h *Host) Awaited() pb.Wait {
	wm := h.watermarks
	wait := wm.resolver.Awaited(wm.peers.Probe, wm.watermarkStep)
	if wait == pb.Wait_WAIT_FENCE && wm.peers.Probe.Fence < wm.clock.OwnFence {
		return pb.Wait_WAIT_STAMPS
	}
	return wait
}

// takeOverLocks follows a leader's coming by locks that it did not propose itself.
func (wm *watermarks) takeOverLocks(r *replica) {
	r.leader.firstRound = wm.peers.NextRound()
	wm.pusher.Inherit(r.table.Holders())
	wm.parts.Inherit(r.table)
}

// A notedHorizon was known before a round of probes began.
type notedHorizon struct {
	horizon timestamp.TS
	round   uint64
}

func (wm *watermarks) noteHorizon() {
	if wm.clock.Horizon > wm.noted.horizon {
		wm.noted = notedHorizon{wm.clock.Horizon, wm.peers.NextRound()}
	}
}

// settled returns a timestamp at or below which none of the locks of a range that this store leads can commit.
//
// A new leader does not know how far its locks had been pushed. But the horizon never passes a commit that
// is still to come, so any horizon will do, unless a later leader has committed the locks meanwhile.
func (wm *watermarks) settled(rangeID uint64) timestamp.TS {
	r := wm.replicas.byID[rangeID]
	if r == nil || !r.serving() || r.frozen {
		return 0
	}
	l := r.leader
	if l.settled < wm.noted.horizon && l.resolved.Quorum().Confirmed(wm.peers.Probe).Round >= max(wm.noted.round, l.firstRound) {
		l.settled = wm.noted.horizon
	}
	return l.settled
}
