package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// A peer that has been away lacks entries of hundreds of ranges. Sent all at once, they
// and their acknowledgements would stall both stores, just when nothing needs them: the
// ranges have had a quorum all along. So it is told at once who leads, and gets the
// entries a few ranges at a time, and only as fast as it echoes our probes.

// rangeOverheadBytes is what it costs to bring a range up to date that lacks nothing.
const rangeOverheadBytes = 512

// An absence is what a peer has yet to be sent.
type absence struct {
	owed []*replica
	// paidIn is the round of probes in which the last share was sent.
	paidIn uint64
}

// eachLedWith visits the ranges that are led here, and their replicas on p.
func (h *Host) eachLedWith(p *peer, visit func(r *replica, id uint64)) {
	h.drainAll()
	h.each(func(r *replica) {
		if id := r.desc.ReplicaOn(p.Store); id != 0 && r.leader != nil {
			visit(r, id)
		}
	})
}

// stopSending leaves a suspected peer with at most one more message for each range.
func (h *Host) stopSending(p *peer) {
	h.eachLedWith(p, func(r *replica, id uint64) { r.raft.ReportUnreachable(id) })
}

// welcomeBack begins to catch up a peer that may have missed anything.
func (h *Host) welcomeBack(p *peer) {
	p.absence = absence{}
	h.eachLedWith(p, func(r *replica, id uint64) {
		r.leader.follower(id).owed, p.owed = true, append(p.owed, r)
		r.raft.ReportUnreachable(id)
		h.send(&message{rangeID: r.rangeID, to: id, from: r.id, term: r.term, raftType: raftpb.MsgHeartbeat})
	})
	h.catchUp(p)
}

// catchUp sends p its next share. A range that cannot commit without p does not wait.
func (h *Host) catchUp(p *peer) {
	if len(p.owed) == 0 || p.suspected {
		return
	}
	budget := 0
	if p.Echoed.Round >= p.paidIn {
		budget, p.paidIn = h.limits.CatchUpBytes, h.probe.Round+1
	}
	p.owed = slices.DeleteFunc(p.owed, func(r *replica) bool {
		id := r.desc.ReplicaOn(p.Store)
		if r.leader == nil || id == 0 || !r.leader.follower(id).owed {
			return true
		}
		if budget <= 0 && h.spares(r, id) {
			return false
		}
		budget -= rangeOverheadBytes + r.log.bytes
		if r.shared < r.log.base { // It may need a snapshot.
			budget -= int(r.table.Bytes)
		}
		h.poke(r, id)
		return true
	})
}

// spares reports whether r has a quorum that is up to date without one replica.
func (h *Host) spares(r *replica, id uint64) bool {
	return r.desc.HasQuorum(func(voter uint64) bool {
		return voter == r.id || voter != id && h.alive(voter) && !r.leader.follower(voter).owed
	})
}
