package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangefeed/rangefeed/internal/store/parting"
	"github.com/rangefeed/rangefeed/internal/store/peers"
	"github.com/rangefeed/rangefeed/internal/store/rejoin"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// The inbox takes peers' frames, and passes each message to Raft or to the part that handles it.
type inbox struct {
	*base
	peers       *peers.Set
	rejoin      *rejoin.Tracker
	parting     *parting.Tracker
	replicas    *registry
	storage     *storage
	roles       *roles
	replication *replication
	merges      *merges
	driver      *driver
	rejoiner    *rejoiner
	handover    *handover
	elections   *elections
	remover     *remover
}

// receiveFrame implements [Host.Receive].
func (in *inbox) receiveFrame(f *peers.Frame) {
	if !in.parting.Admits(&f.Header) {
		return
	}
	p, news := in.peers.Receive(&f.Header)
	if news.Behind {
		in.stopAsOldDisk(p.Store)
	}
	if news.Ignore || news.Behind {
		return
	}
	in.roles.receiveSupport(p, news, f.Grants)
	in.rejoin.SawFrame(&f.Header, news.Restarted)
	if news.Restarted || news.Regrant || p.Suspected {
		in.driver.drain() // What follows goes by who leads each range.
	}
	if news.Restarted {
		in.elections.abandonLeadersOn(p)
	}
	if in.peers.Revive(p) || news.Regrant {
		in.replication.resumeSending(p, news.Regrant)
	}
	for i := range f.Messages {
		// A heartbeat trusts what we have acknowledged. Until its sender has checked
		// this process, our disk may be an old one that lacks it.
		if m := &f.Messages[i]; m.RaftType != raftpb.MsgHeartbeat || f.Header.Addressee == in.peers.Self.Incarnation {
			in.receive(m)
		}
	}
}

// routine reports whether m is plain replication for r, which may be nil. Raft takes any number
// of those between two drains. To handle any other message, we must know what Raft has made of the earlier ones.
func routine(r *replica, m *peers.Message) bool {
	replicates := m.RaftType == raftpb.MsgApp || m.RaftType == raftpb.MsgAppResp || m.RaftType == raftpb.MsgHeartbeat
	return m.Kind == peers.KindRaft && replicates && r != nil && r.id == m.To && r.rejoin.Rejoined
}

// receive passes one message to whatever handles its kind.
func (in *inbox) receive(m *peers.Message) {
	if r := in.replicas.byID[m.Range]; routine(r, m) {
		in.receiveRaft(r, m)
		return
	}
	in.driver.drain()
	if m.Kind == peers.KindRejoinQuery {
		if q, err := rejoin.ReadQuery(m); err == nil && in.peers.Local(m.To) && !in.peers.Local(m.From) {
			in.rejoiner.answer(q)
		}
		return
	}
	invites := m.Kind == peers.KindUncopied ||
		m.Kind == peers.KindRaft && (m.RaftType == raftpb.MsgApp || m.RaftType == raftpb.MsgPreVote || m.RaftType == raftpb.MsgVote)
	r := in.replicas.byID[m.Range]
	if invites && (r == nil || r.id < m.To) {
		r = in.remover.findOrCreate(m.Range, m.To)
	}
	if r == nil || r.id != m.To {
		return
	}
	switch m.Kind {
	case peers.KindRaft:
		in.receiveRaft(r, m)
	case peers.KindNotLeading:
		if r.term == m.Term && r.leader == nil {
			// A late snapshot may name that leader again. A new grant then draws a new denial.
			r.grantedTo = 0
			in.elections.forgetLeader(r, settleTime)
		}
	case peers.KindRemoved:
		in.remover.remove(r, r.id+1)
	case peers.KindFrozen:
		in.merges.receiveFrozen(r, m)
	case peers.KindThaw:
		in.merges.receiveThaw(r, m)
	case peers.KindUncopied:
		in.supportUncopied(r, m)
	case peers.KindRejoinAnswer:
		in.receiveRejoinAnswer(r, m)
	}
}

// receiveRaft gives Raft one of its own messages, unless r may not act on it yet.
func (in *inbox) receiveRaft(r *replica, m *peers.Message) {
	if r.desc == nil {
		r.campaignAt = in.clock.Now + emptyLife
	}
	if !in.rejoiner.mayReceive(r, m) {
		return
	}
	if m.RaftType == raftpb.MsgPreVote || m.RaftType == raftpb.MsgPreVoteResp {
		// Without a leader, nobody else can say that a change of members is committed,
		// and the only replica with a long enough log may not know that it is a voter.
		in.driver.learnCommit(r, m.Commit, m.Hint)
	}
	switch m.RaftType {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		if m.Term >= r.term {
			r.shared = max(r.shared, m.Shared)
			in.storage.trimToRoom(r, m)
		}
	case raftpb.MsgPreVote, raftpb.MsgVote:
		if !r.gone && r.outranks(m) {
			// The rival may have ignored our own request, if it still had faith in the leader then.
			_ = r.raft().Campaign()
			in.replicas.dirty.add(r)
			return
		}
		in.elections.hearCandidate(r, m)
		if r.gone || !in.rejoiner.mayElect(r, m.From, m.LogEnd()) || m.RaftType == raftpb.MsgVote && m.Term <= r.rejoin.Term {
			return
		}
	case raftpb.MsgTimeoutNow:
		if in.handover.stopping || r.gone || !in.rejoiner.mayElect(r, r.id, r.log.End()) {
			return
		}
	case raftpb.MsgAppResp:
		if m.Reject {
			in.replication.refused(r, m)
		}
		if m.Reject || !in.peers.MayLead(m.From) {
			r.group.steady = false
		} else if r.keepAck(m.From, m.Term, m.Index) {
			in.replicas.replicating.add(r)
			return
		}
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
	default:
		return
	}
	r.group.arrived = append(r.group.arrived, m)
	in.replicas.dirty.add(r)
	if !in.peers.MayLead(m.From) {
		in.driver.drainOne(r)
		in.elections.forgetSuspect(r, m.From)
	}
}

// receiveRejoinAnswer takes a recovery peer's answer.
func (in *inbox) receiveRejoinAnswer(r *replica, m *peers.Message) {
	a, err := rejoin.ReadAnswer(m)
	switch {
	case err != nil || a.Incarnation != in.peers.Self.Incarnation:
	case in.rejoin.Hear(in.rejoinView(r), a):
		in.stopAsOldDisk(pb.StoreOf(a.From))
	case !a.Destroyed:
		in.retryDeferred(r)
	}
}

// startsRecorded implements [Host.StartsRecorded].
func (in *inbox) startsRecorded(recorded map[uint64]uint64) {
	in.rejoin.StartsRecorded(recorded)
	for _, r := range slices.Clone(in.replicas.catchingUp.members) {
		if !r.gone && !r.rejoin.Rejoined {
			in.retryDeferred(r)
		}
	}
}

// retryDeferred gives r the message that has waited for it to rejoin, if it now can.
func (in *inbox) retryDeferred(r *replica) {
	if !in.rejoiner.rejoinOrAsk(r) {
		return
	}
	if m := r.rejoin.TakeDeferred(); m != nil {
		in.receiveRaft(r, m)
	}
}
