package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangefeed/rangefeed/internal/store/peers"
	"github.com/rangefeed/rangefeed/internal/store/rejoin"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// lifecycle creates replicas, loads them after a restart (recover.go), and destroys them.
type lifecycle struct {
	*base
	peers    *peers.Set
	rejoin   *rejoin.Tracker
	results  *results
	replicas *registry
	storage  *storage
	roles    *roles

	scratch scratch // Lent to every group.
}

// bootstrap implements [Host.Bootstrap].
func (lc *lifecycle) bootstrap(first *pb.Range) {
	id := first.ReplicaOn(lc.peers.Self.Store)
	if id == 0 || lc.replicas.byKey.Len() > 0 {
		return
	}
	if record := lc.storage.recordOf(first.Id); max(record.GoneBelow, record.Replica) <= id {
		lc.create(first, &txn.Table{}, record, lc.rejoin.NewState(), false)
	}
}

// create starts a replica of a new range, in place of any empty one that record
// describes. With inherit, it is the leader without an election.
func (lc *lifecycle) create(desc *pb.Range, table *txn.Table, record *pb.ReplicaRecord, p rejoin.State, inherit bool) *replica {
	r := &replica{rangeID: desc.Id, id: desc.ReplicaOn(lc.peers.Self.Store), term: inheritedTerm, vote: nobody, rejoin: p}
	r.restore(&pb.RangeImage{Range: desc, Index: firstIndex, Term: firstTerm})
	r.table = table
	if record.Term > inheritedTerm {
		r.term, r.vote = record.Term, record.Vote
	}
	empty := lc.replicas.byID[desc.Id]
	if empty != nil {
		if !p.Rejoined && empty.id == r.id {
			r.rejoin = empty.rejoin
			r.rejoin.CaughtUpIn = p.CaughtUpIn
		}
		if empty.lead != 0 { // The leader has been refused, and would send a snapshot.
			ack := &peers.Message{Range: r.rangeID, To: empty.lead, From: r.id, Term: empty.term, RaftType: raftpb.MsgAppResp, Index: firstIndex}
			lc.storage.hold(heldMessage{r: r, note: ack})
		}
		lc.unload(empty)
	}
	if inherit {
		r.term, r.vote, r.rejoin = firstTerm, 0, rejoin.NoPast()
	}
	lc.start(r)
	if inherit {
		_ = r.raft().Campaign()
		for _, kind := range []raftpb.MessageType{raftpb.MsgPreVoteResp, raftpb.MsgVoteResp} {
			for _, id := range desc.Voters {
				lc.replicas.stepRaft(r, &raftpb.Message{Type: &kind, From: &id, To: &r.id, Term: new(uint64(inheritedTerm))})
			}
		}
		r.term, r.vote = inheritedTerm, r.id
	}
	lc.storage.save(r)
	return r
}

// start gives r a Raft state machine, and makes it one of the host's.
func (lc *lifecycle) start(r *replica) {
	r.group = group{limits: &lc.limits, scratch: &lc.scratch}
	r.startRaft()
	lc.replicas.add(r)
	lc.peers.Self.LastRange = max(lc.peers.Self.LastRange, r.rangeID)
	if r.desc != nil {
		lc.peers.Meet(r.desc)
	}
	if !r.rejoin.CaughtUp {
		lc.replicas.catchingUp.add(r)
	}
	if r.merge != nil {
		lc.replicas.merging.add(r)
	}
	if r.commit > r.applied {
		lc.replicas.dirty.add(r)
	}
	r.doubtAt = lc.clock.Now + doubtAfter
	lc.roles.awaitLeader(r, settleTime)
}

// unload takes r out of memory, and leaves the engine as it is.
func (lc *lifecycle) unload(r *replica) {
	if r.leader != nil {
		lc.roles.stepDown(r)
	}
	r.gone = true
	lc.roles.updateGrant(r)
	lc.replicas.remove(r)
	lc.results.decideAll(r, outcomeUnknown)
	lc.results.wake(&r.parked)
	if r.step != nil {
		lc.results.orphans = append(lc.results.orphans, r)
	}
}

// destroy removes r and its data, and bars the range's replicas below an id.
func (lc *lifecycle) destroy(r *replica, goneBelow uint64) {
	lc.unload(r)
	lc.storage.write(lc.storage.tombstone(r.rangeID, goneBelow))
	if r.desc != nil {
		lc.storage.write(vacancy(r.desc.Span()))
		lc.storage.clear(r.desc.Span())
		lc.counts.VacatedBytes += r.table.Bytes
	}
	lc.counts.Destroyed++
}
