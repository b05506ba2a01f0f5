package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangefeed/rangefeed/internal/store/logstore"
	"github.com/rangefeed/rangefeed/internal/store/peers"
	"github.com/rangefeed/rangefeed/internal/store/rejoin"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// This file connects replicas to package rejoin, which keeps them out of Raft after a restart.

// rejoinView returns r as package rejoin sees it.
func (h *Host) rejoinView(r *replica) rejoin.Replica {
	view := rejoin.Replica{
		State: &r.rejoin, Range: r.rangeID, ID: r.id, Desc: r.desc, ProposedJoint: h.proposedJoint(r), Log: &r.log, Term: r.term, Commit: r.commit,
	}
	if r.member() {
		view.AppliedTerm = r.log.At(r.applied).Term
	}
	return view
}

// rejoinStates yields those of the replicas that have not caught up.
func (h *Host) rejoinStates(yield func(*rejoin.State) bool) {
	for _, r := range h.catchingUp.members {
		if !yield(&r.rejoin) {
			return
		}
	}
}

// SetLostStores says whose disks control has declared lost. No replica waits to hear from them.
func (h *Host) SetLostStores(lost func(store uint64) bool) { h.rejoin.Lost = lost }

// StartsRecorded takes control's answer to Config.RecordStarts: those of the starts that are on record.
func (h *Host) StartsRecorded(recorded map[uint64]uint64) {
	h.drainAll()
	h.rejoin.StartsRecorded(recorded)
	for _, r := range slices.Clone(h.catchingUp.members) {
		if !r.gone && !r.rejoin.Rejoined {
			h.resume(r)
		}
	}
}

// answerRejoin tells a restarted replica what we know of it. A replica that has been
// destroyed no longer knows, and must not seem to say that there was nothing.
func (h *Host) answerRejoin(q rejoin.Query) {
	if r := h.replicas[q.Range]; r != nil && r.id == q.To && r.desc != nil && r.lead == 0 && !r.voter() {
		// The asker may be waiting for r's longer log, and r may not know that it is a voter.
		h.learnCommit(r, q.Committed.Index, q.Committed.Term)
	}
	a := q.Answer()
	switch r := h.replicas[q.Range]; {
	case r != nil && r.id == q.To:
		view := h.rejoinView(r)
		a.Term, a.LogEnd = r.term, r.log.End()
		a.Members, a.ProposedJoint, a.AppliedTerm = r.desc, view.ProposedJoint, view.AppliedTerm
		if r.leader != nil {
			a.Acked = r.log.At(r.progress(q.From).Match)
			h.dismissIfRemoved(r, q.From)
		}
	case r != nil:
		a.Destroyed = r.id > q.To
	default:
		record := h.recordOf(q.Range)
		a.Term, a.Destroyed = record.Term, q.To < max(record.GoneBelow, record.Replica)
	}
	h.peers.Send(a.Message())
}

// receiveRejoinAnswer takes a recovery peer's answer.
func (h *Host) receiveRejoinAnswer(r *replica, m *peers.Message) {
	a, err := rejoin.ReadAnswer(m)
	switch {
	case err != nil || a.Incarnation != h.peers.Self.Incarnation:
	case h.rejoin.Hear(h.rejoinView(r), a):
		h.behind(pb.StoreOf(a.From))
	case !a.Destroyed:
		h.resume(r)
	}
}

// resume gives r the message that has waited for it to rejoin, if it now can.
func (h *Host) resume(r *replica) {
	if !h.rejoinOrAsk(r) {
		return
	}
	if m := r.rejoin.TakeDeferred(); m != nil {
		h.receiveRaft(r, m)
	}
}

// mayReceive reports whether r may take one of Raft's messages, and otherwise keeps it for later.
func (h *Host) mayReceive(r *replica, m *peers.Message) bool {
	if h.tryRejoin(r) && r.rejoin.Admits(m) {
		return true
	}
	r.rejoin.Defer(m)
	h.rejoin.Ask(h.rejoinView(r), r.rejoin.Through)
	return false
}

// rejoinOrAsk reports whether r may take part in its range, and otherwise asks its recovery peers.
func (h *Host) rejoinOrAsk(r *replica) bool {
	if h.tryRejoin(r) {
		return true
	}
	h.rejoin.Ask(h.rejoinView(r), r.rejoin.Through)
	return false
}

// tryRejoin reports whether r has rejoined, now or earlier.
func (h *Host) tryRejoin(r *replica) bool {
	if r.rejoin.Rejoined {
		return true
	}
	if !h.rejoin.TryRejoin(h.rejoinView(r)) {
		return false
	}
	if r.rejoin.Term > r.term { // Raft takes a term only from a message, so we pose as a leader.
		h.stepRaft(r, &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(nobody)), To: &r.id, Term: new(r.rejoin.Term)})
		h.stepNow(r, &raftpb.Message{Type: raftpb.MsgForgetLeader.Enum()})
	}
	return !r.gone
}

// mayElect reports whether r may help to elect a candidate, perhaps itself, whose log ends at end.
func (h *Host) mayElect(r *replica, candidate uint64, end logstore.Position) bool {
	return h.rejoin.MayElect(h.rejoinView(r), candidate, end)
}

// behind ends the store, whose disk a peer has shown to be an old one. It may be called in the middle of a turn.
func (h *Host) behind(peer uint64) {
	h.ended = true
	h.env.Behind(peer)
}
