package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangefeed/rangefeed/internal/store/logstore"
	"github.com/rangefeed/rangefeed/internal/store/peers"
	"github.com/rangefeed/rangefeed/internal/store/rejoin"
)

// The rejoiner lets replicas back into Raft after a restart, once the rules of package rejoin allow it.
type rejoiner struct {
	*base
	peers    *peers.Set
	rejoin   *rejoin.Tracker
	replicas *registry
	storage  *storage
	roles    *roles
	driver   *driver
}

// rejoinView returns r as package rejoin sees it.
func (b *base) rejoinView(r *replica) rejoin.Replica {
	view := rejoin.Replica{
		State: &r.rejoin, Range: r.rangeID, ID: r.id, Desc: r.desc, ProposedJoint: b.proposedJoint(r), Log: &r.log, Term: r.term, Commit: r.commit,
	}
	if r.member() {
		view.AppliedTerm = r.log.At(r.applied).Term
	}
	return view
}

// answer tells a restarted replica what we know of it. A replica that has been
// destroyed no longer knows, and must not seem to say that there was nothing.
func (rj *rejoiner) answer(q rejoin.Query) {
	if r := rj.replicas.byID[q.Range]; r != nil && r.id == q.To && r.desc != nil && r.lead == 0 && !r.voter() {
		// The asker may be waiting for r's longer log, and r may not know that it is a voter.
		rj.driver.learnCommit(r, q.Committed.Index, q.Committed.Term)
	}
	a := q.Answer()
	switch r := rj.replicas.byID[q.Range]; {
	case r != nil && r.id == q.To:
		view := rj.rejoinView(r)
		a.Term, a.LogEnd = r.term, r.log.End()
		a.Members, a.ProposedJoint, a.AppliedTerm = r.desc, view.ProposedJoint, view.AppliedTerm
		a.Version, a.Start = r.desc.GetVersion(), string(r.desc.GetStart())
		if r.leader != nil {
			a.Acked = r.log.At(r.progress(q.From).Match)
			rj.roles.tellIfRemoved(r, q.From)
		}
	case r != nil:
		a.Destroyed = r.id > q.To
	default:
		record := rj.storage.recordOf(q.Range)
		a.Term, a.Destroyed = record.Term, q.To < max(record.GoneBelow, record.Replica)
	}
	rj.peers.Send(a.Message())
}

// mayReceive reports whether r may take one of Raft's messages, and otherwise keeps it for later.
func (rj *rejoiner) mayReceive(r *replica, m *peers.Message) bool {
	if rj.tryRejoin(r) && r.rejoin.Admits(m) {
		return true
	}
	r.rejoin.Defer(m)
	rj.rejoin.Ask(rj.rejoinView(r), r.rejoin.Through)
	return false
}

// rejoinOrAsk reports whether r may take part in its range, and otherwise asks its recovery peers.
func (rj *rejoiner) rejoinOrAsk(r *replica) bool {
	if rj.tryRejoin(r) {
		return true
	}
	rj.rejoin.Ask(rj.rejoinView(r), r.rejoin.Through)
	return false
}

// tryRejoin reports whether r has rejoined, now or earlier.
func (rj *rejoiner) tryRejoin(r *replica) bool {
	if r.rejoin.Rejoined {
		return true
	}
	if !rj.rejoin.TryRejoin(rj.rejoinView(r)) {
		return false
	}
	if r.rejoin.Term > r.term { // Raft takes a term only from a message, so we pose as a leader.
		rj.replicas.stepRaft(r, &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(nobody)), To: &r.id, Term: new(r.rejoin.Term)})
		rj.driver.stepNow(r, &raftpb.Message{Type: raftpb.MsgForgetLeader.Enum()})
	}
	return !r.gone
}

// mayElect reports whether r may help to elect a candidate, perhaps itself, whose log ends at end.
func (rj *rejoiner) mayElect(r *replica, candidate uint64, end logstore.Position) bool {
	return rj.rejoin.MayElect(rj.rejoinView(r), candidate, end)
}
