package replica

import (
	"slices"

	"github.com/rangefeed/rangefeed/internal/store/peers"
)

// A peer that has been away lacks entries of hundreds of ranges. Sent all at once, they
// and their acknowledgements would stall both stores, just when nothing needs them: the
// ranges have had a quorum all along. So it is told at once who leads, and gets the
// entries a few ranges at a time, and only as fast as it echoes our probes.

// rangeOverheadBytes is what it costs to bring a range up to date that lacks nothing.
const rangeOverheadBytes = 512

// A backlog is what a peer has yet to be sent.
type backlog struct {
	ranges []*replica
	// sentIn is the round of probes in which the last share was sent.
	sentIn uint64
}

// eachLedWith visits the ranges that are led here, and their replicas on p.
func (rep *replication) eachLedWith(p *peers.Peer, visit func(r *replica, id uint64)) {
	rep.replicas.each(func(r *replica) {
		if id := r.desc.ReplicaOn(p.Store); id != 0 && r.leader != nil {
			visit(r, id)
		}
	})
}

// stopSending leaves a suspected peer with at most one more message for each range.
func (rep *replication) stopSending(p *peers.Peer) {
	rep.eachLedWith(p, func(r *replica, id uint64) { r.reportUnreachable(id) })
}

// resumeSending begins to catch up a peer that may have missed anything. Unless frames were lost, it has all that it was sent.
func (rep *replication) resumeSending(p *peers.Peer, lost bool) {
	b := &backlog{}
	rep.backlogs[p.Store] = b
	rep.eachLedWith(p, func(r *replica, id uint64) {
		f := r.leader.follower(id)
		if f.inBacklog, b.ranges = true, append(b.ranges, r); lost {
			f.forgetSent()
		}
		r.reportUnreachable(id)
		rep.nameLeader(r, id)
	})
	rep.sendBacklog(p)
}

// sendBacklog sends p its next share. A range that cannot commit without p does not wait.
func (rep *replication) sendBacklog(p *peers.Peer) {
	b := rep.backlogs[p.Store]
	if b == nil || p.Suspected {
		return
	}
	budget := 0
	if p.HasEchoed(b.sentIn) {
		budget, b.sentIn = rep.limits.CatchUpBytes, rep.peers.NextRound()
	}
	b.ranges = slices.DeleteFunc(b.ranges, func(r *replica) bool {
		id := r.desc.ReplicaOn(p.Store)
		if r.leader == nil || id == 0 || !r.leader.follower(id).inBacklog {
			return true
		}
		if budget <= 0 && rep.hasQuorumWithout(r, id) {
			return false
		}
		budget -= rangeOverheadBytes + r.log.Bytes
		if r.shared < r.log.Base { // It may need a snapshot.
			budget -= int(r.table.Bytes)
		}
		rep.probeFollower(r, id)
		return true
	})
	if len(b.ranges) == 0 {
		delete(rep.backlogs, p.Store)
	}
}

// hasQuorumWithout reports whether r has a quorum that is up to date without one replica.
func (rep *replication) hasQuorumWithout(r *replica, id uint64) bool {
	return r.desc.HasQuorum(func(voter uint64) bool {
		return voter == r.id || voter != id && rep.peers.Alive(voter) && !rep.peers.Full(voter) && !r.leader.follower(voter).inBacklog
	})
}

// forgetStore frees what is kept of a store that is gone for good.
func (rep *replication) forgetStore(store uint64) { delete(rep.backlogs, store) }
