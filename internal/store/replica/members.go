package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// A range moves by joint consensus: add learners, enter, leave, remove learners. While it is
// joint it needs a majority of the old voters and one of the new. If each three are on
// three racks, no one rack is needed for either. A plain majority of four has no such property.
//
// A voter that leaves becomes a learner, and is removed by a later entry. Replicas that have
// yet to hear that the joint state has ended may still need its vote. The removal's own entry
// tells them, so once that is committed the replica may be destroyed.
//
// Once the joint state has ended, the old voters' disks are no longer the range's concern, and
// several of them may be lost or set back. No quorum of them must then be able to go on as if there had
// been no move. So control first records the counts of a majority, and admits no older disk of theirs.

// beginMembersStep proposes a step that changes r's replicas, and returns as beginStep does.
func (op *operator) beginMembersStep(r *replica, finish func(outcome)) (pb.StepResponse_Refusal, string) {
	before, next := r.desc, r.desc.AfterStep(r.step.StepRequest)
	if next == nil {
		return invalid, "the step does not fit the range's replicas"
	}
	if !slices.Contains(next.Voters, r.id) {
		return busy, "an outgoing voter leads the range"
	}
	for _, id := range next.Incoming {
		if !op.replication.caughtUp(r, id) {
			return op.awaitLearner(r, id), "a learner has not caught up"
		}
	}
	if !next.HasQuorum(op.peers.Alive) {
		return busy, "the range would be left without a quorum"
	}
	if before.Joint() && !r.step.Recorded {
		counts := op.countsOfOldVoters(r)
		if len(counts) <= len(before.OldVoters())/2 {
			return busy, "too few of the old voters have saved the joint state"
		}
		r.step.counts = counts
		return unrecorded, "control must first record the old voters' counts"
	}
	return proposed(op.proposer.followAdmin(r, r.raft().ProposeConfChange(confChange(before, next)), func(o outcome) {
		for _, id := range before.Learners {
			op.roles.tellIfRemoved(r, id)
		}
		finish(o)
	}))
}

// countsOfOldVoters returns those of the old voters that have saved all that r has applied. A peer's support
// shows that it is still the process that said so, or has been checked since. A new range's first entry says nothing.
func (op *operator) countsOfOldVoters(r *replica) (counts []*pb.Count) {
	for _, id := range r.desc.OldVoters() {
		switch {
		case r.progress(id).Match < max(r.applied, firstIndex+1):
		case id == r.id:
			counts = append(counts, &pb.Count{Store: op.peers.Self.Store, Incarnation: op.peers.Self.Incarnation, Synced: op.peers.Self.Synced})
		case op.peers.Alive(id) && slices.Contains(r.leader.supporters, id):
			p := op.peers.Of(id)
			counts = append(counts, &pb.Count{Store: p.Store, Incarnation: p.Incarnation, Synced: p.Synced})
		}
	}
	return counts
}

// awaitLearner tells, at the step's deadline, a learner that is getting there from one that is stuck.
// A snapshot that stands still is ended by its sender.
func (op *operator) awaitLearner(r *replica, id uint64) pb.StepResponse_Refusal {
	s, p := r.step, r.progress(id)
	if s.awaited != id {
		s.awaited, s.match, s.copying = id, p.Match, true
	}
	s.copying = s.copying && p.State == tracker.StateSnapshot
	if !op.peers.Alive(id) && p.State != tracker.StateSnapshot {
		s.deadline = op.clock.Now
	}
	if op.clock.Now >= s.deadline && (s.copying || p.Match > s.match) {
		return catchingUp
	}
	return busy
}

// confChange returns the entry that takes a range one step, from before to next.
func confChange(before, next *pb.Range) *raftpb.ConfChangeV2 {
	change := &raftpb.ConfChangeV2{Context: marshal(nil, &pb.RangeCommand{Kind: pb.RangeCommand_KIND_MEMBERS, Expect: before, Other: next})}
	add := func(kind raftpb.ConfChangeType, ids, except []uint64) {
		for _, id := range ids {
			if !slices.Contains(except, id) {
				change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: &kind, NodeId: &id})
			}
		}
	}
	switch {
	case before.Joint(): // An entry without changes leaves joint consensus.
	case next.Joint():
		change.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
		add(raftpb.ConfChangeAddNode, next.Incoming, nil)
		add(raftpb.ConfChangeAddLearnerNode, next.Outgoing, nil)
	default:
		add(raftpb.ConfChangeAddLearnerNode, next.Learners, before.Learners)
		add(raftpb.ConfChangeRemoveNode, before.Learners, next.Learners)
	}
	return change
}

func (b *base) decodeMembers(data []byte) (*raftpb.ConfChangeV2, *pb.RangeCommand) {
	change, c := &raftpb.ConfChangeV2{}, &pb.RangeCommand{}
	b.must(proto.Unmarshal(data, change))
	b.must(proto.Unmarshal(change.Context, c))
	return change, c
}

// proposedJoint returns the joint state that r has in its log and has yet to apply, or nil.
func (b *base) proposedJoint(r *replica) *pb.Range {
	for _, e := range slices.Backward(r.log.After(r.applied)) {
		if e.GetType() == raftpb.EntryConfChangeV2 {
			if _, c := b.decodeMembers(e.Data); c.Other.Joint() {
				return c.Other
			}
		}
	}
	return nil
}
