package replica

import (
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/beat"
	"github.com/rangefeed/rangefeed/internal/store/peers"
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
	// A store has lost control's news once its fences have been above its ceiling for so long. That outlasts the
	// wait for the next notice, which a leap of the oracle's clock or a pause of the store may bring about.
	uninformedAfter = 4 * time.Second
	// A large cluster waits so many times its allowance longer, since a slow control would have all stores hand over at once.
	uninformedAllowances = 40
)

// handover gives away the leaderships of a store that is stopping, slow, or cut off from control.
type handover struct {
	*base
	peers       *peers.Set
	replicas    *registry
	roles       *roles
	replication *replication

	stopping bool
	// evacuateUntil ends control's order to lead nothing, and sparedUntil the exception for large commits.
	evacuateUntil, sparedUntil time.Duration
	fencedAt                   time.Duration // When its own fence was last about as fresh as its peers'.
	// No client can commit here above the ceiling. uninformedSince is 0 unless the fences have passed it.
	ceiling         timestamp.TS
	uninformedSince time.Duration
	stores          int // In the cluster.
	// alone says that half of its peers keep getting fences. If they do not, the oracle is slow, and no store would lead any better.
	alone bool
}

// evacuate implements [Host.Evacuate].
func (ho *handover) evacuate() {
	if ho.evacuateUntil == 0 || ho.clock.Now >= ho.evacuateUntil+sparingTime {
		ho.sparedUntil = ho.clock.Now + sparingTime
	}
	ho.evacuateUntil = ho.clock.Now + evacuationTime
}

// fenceless reports whether a store whose own latest fence is this one cannot reach the oracle.
func (ho *handover) fenceless(fence timestamp.TS) bool {
	return ho.clock.HighestFence.Sub(fence) >= fencelessAfter
}

// mustShed reports whether the store should lead nothing. One that alone cannot reach
// control resolves nothing, and could not hear an order, so it needs none.
func (ho *handover) mustShed() bool {
	if !ho.fenceless(ho.clock.OwnFence) {
		ho.fencedAt = ho.clock.Now
	}
	ho.alone = ho.peers.HalfKeepUp(ho.fenceless)
	if ho.ceiling == 0 || ho.clock.HighestFence <= ho.ceiling {
		ho.uninformedSince = 0
	} else if ho.uninformedSince == 0 {
		ho.uninformedSince = ho.clock.Now
	}
	return ho.mustLeave() || ho.clock.Now < ho.evacuateUntil
}

// mustLeave is mustShed for the reasons that cannot wait.
func (ho *handover) mustLeave() bool {
	return ho.stopping || ho.alone && ho.clock.Now-ho.fencedAt >= fencelessAfter ||
		ho.uninformedSince != 0 && ho.clock.Now-ho.uninformedSince >= uninformedAfter+uninformedAllowances*beat.Allowance(ho.stores)
}

// stop implements [Host.Stop].
func (ho *handover) stop() { ho.stopping = true }

// canHandOver implements [Host.CanHandOver].
func (ho *handover) canHandOver() (can bool) {
	ho.replicas.each(func(r *replica) {
		if r.leader != nil && !can {
			can = r.desc.HasQuorum(func(id uint64) bool { return id != r.id && !ho.peers.Quiet(id) })
		}
	})
	return can
}

// fitToLead reports whether a replica's store is neither slow nor without the oracle.
func (ho *handover) fitToLead(replica uint64) bool {
	p := ho.peers.Of(replica)
	return !p.Slow() && !ho.fenceless(p.Fence)
}

// outpaced reports whether another of r's voters could take over, and answers much sooner. It would be in vain to pass r to a store that is saturated too.
func (ho *handover) outpaced(r *replica, id uint64) bool {
	return slices.ContainsFunc(r.desc.Voters, func(other uint64) bool {
		return other != r.id && other != id && ho.peers.Of(id).OutpacedBy(ho.peers.Of(other)) && ho.fitToLead(other) && ho.replication.caughtUp(r, other)
	})
}

func (ho *handover) tick() {
	if ho.mustShed() && ho.roles.led > 0 {
		ho.shedLeaders()
	}
}

// shedLeaders begins to transfer some of the ranges that are led here.
func (ho *handover) shedLeaders() {
	budget := maxShedPerTick
	ho.replicas.each(func(r *replica) {
		if budget == 0 || !r.serving() || r.leader.transferUntil != 0 {
			return
		}
		if !ho.mustLeave() && ho.clock.Now < ho.sparedUntil && r.table.AmidLargeCommit(ho.clock.Now) {
			return
		}
		// The choice turns with time, in case a successor is stopping too.
		voters, turn := r.desc.Voters, r.rangeID+uint64(ho.clock.Now/transferTime)
		for i := range uint64(len(voters)) {
			if id := voters[(turn+i)%uint64(len(voters))]; id != r.id && (ho.stopping || ho.fitToLead(id) && !ho.outpaced(r, id)) && ho.replication.caughtUp(r, id) {
				// A store that is slow or has lost the oracle would wait for its parts in vain.
				if !ho.stopping || r.drainParts(&ho.clock) {
					ho.replication.transfer(r, id)
					ho.counts.Handovers++
					budget--
				}
				return
			}
		}
	})
}

// passOn implements [Host.PassOn].
func (ho *handover) passOn(rangeID uint64) {
	r := ho.replicas.byID[rangeID]
	if r == nil || !r.serving() || r.leader.transferUntil != 0 {
		return
	}
	own := slices.Index(r.desc.Voters, r.id)
	for _, id := range slices.Concat(r.desc.Voters[own+1:], r.desc.Voters[:max(own, 0)]) {
		if ho.replication.caughtUp(r, id) {
			ho.replication.transfer(r, id)
			return
		}
	}
}
