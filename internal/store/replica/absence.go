package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangefeed/rangefeed/internal/store/peers"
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
func (h *Host) eachLedWith(p *peers.Peer, visit func(r *replica, id uint64)) {
	h.each(func(r *replica) {
		if id := r.desc.ReplicaOn(p.Store); id != 0 && r.leader != nil {
			visit(r, id)
		}
	})
}

// stopSending leaves a suspected peer with at most one more message for each range.
func (h *Host) stopSending(p *peers.Peer) {
	h.eachLedWith(p, func(r *replica, id uint64) { r.raft.ReportUnreachable(id) })
}

// welcomeBack begins to catch up a peer that may have missed anything.
func (h *Host) welcomeBack(p *peers.Peer) {
	a := &absence{}
	h.absences[p.Store] = a
	h.eachLedWith(p, func(r *replica, id uint64) {
		r.leader.follower(id).owed, a.owed = true, append(a.owed, r)
		r.raft.ReportUnreachable(id)
		h.peers.Send(&peers.Message{Range: r.rangeID, To: id, From: r.id, Term: r.term, RaftType: raftpb.MsgHeartbeat})
	})
	h.catchUp(p)
}

// catchUp sends p its next share. A range that cannot commit without p does not wait.
func (h *Host) catchUp(p *peers.Peer) {
	a := h.absences[p.Store]
	if a == nil || p.Suspected {
		return
	}
	budget := 0
	if p.Echoed.Round >= a.paidIn {
		budget, a.paidIn = h.limits.CatchUpBytes, h.peers.NextRound()
	}
	a.owed = slices.DeleteFunc(a.owed, func(r *replica) bool {
		id := r.desc.ReplicaOn(p.Store)
		if r.leader == nil || id == 0 || !r.leader.follower(id).owed {
			return true
		}
		if budget <= 0 && h.spares(r, id) {
			return false
		}
		budget -= rangeOverheadBytes + r.log.Bytes
		if r.shared < r.log.Base { // It may need a snapshot.
			budget -= int(r.table.Bytes)
		}
		h.poke(r, id)
		return true
	})
	if len(a.owed) == 0 {
		delete(h.absences, p.Store)
	}
}

// spares reports whether r has a quorum that is up to date without one replica.
func (h *Host) spares(r *replica, id uint64) bool {
	return r.desc.HasQuorum(func(voter uint64) bool {
		return voter == r.id || voter != id && h.peers.Alive(voter) && !r.leader.follower(voter).owed
	})
}
