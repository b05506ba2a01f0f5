package replica

import (
	"bytes"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/store/peers"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// stepTime is how long a step waits to begin before it is refused as busy.
	stepTime = time.Second
	// catchUpTime is how long one step waits for learners. Control asks again if they are getting there.
	catchUpTime = 20 * time.Second
)

const (
	stepDone   = pb.StepResponse_REFUSAL_NONE
	notLeader  = pb.StepResponse_REFUSAL_NOT_LEADER
	stale      = pb.StepResponse_REFUSAL_STALE
	busy       = pb.StepResponse_REFUSAL_BUSY
	invalid    = pb.StepResponse_REFUSAL_INVALID
	catchingUp = pb.StepResponse_REFUSAL_CATCHING_UP
	unrecorded = pb.StepResponse_REFUSAL_UNRECORDED
)

// The operator carries out control's steps: splits, merges, transfers of leadership and changes of members.
type operator struct {
	*base
	peers       *peers.Set
	replicas    *registry
	proposer    *proposer
	roles       *roles
	replication *replication

	stepping set // Has a step under way.
}

// An operatorStep is one of control's orders, under way.
type operatorStep struct {
	*pb.StepRequest
	done     func(*pb.StepResponse)
	deadline time.Duration
	// begun says that the step has been proposed, or the transfer begun.
	begun bool
	// awaited is the learner that the step waits for, and match what it had when that began.
	// copying says that a snapshot has been on its way to it ever since.
	awaited, match uint64
	copying        bool
	// counts are what control must record first.
	counts []*pb.Count
}

// start implements [Host.Step].
func (op *operator) start(req *pb.StepRequest, done func(*pb.StepResponse)) {
	r := op.replicas.byID[req.GetRange().GetId()]
	switch {
	case r == nil || r.desc == nil:
		done(&pb.StepResponse{Refusal: notLeader, Reason: ErrNoRange.Error()})
	case r.step != nil:
		done(&pb.StepResponse{Refusal: busy, Reason: "another step is under way"})
	default:
		r.step = &operatorStep{StepRequest: req, done: done, deadline: op.clock.Now + stepTime}
		if req.GetEnterJoint() != nil {
			r.step.deadline = op.clock.Now + catchUpTime
		}
		op.stepping.add(r)
		op.advance(r)
	}
}

func (op *operator) finish(r *replica, refusal pb.StepResponse_Refusal, reason string) {
	s := r.step
	r.step = nil
	response := &pb.StepResponse{Refusal: refusal, Reason: reason, Leader: pb.StoreOf(r.lead), Counts: s.counts}
	if !r.gone {
		response.Ranges = []*pb.RangeState{r.state()}
	}
	for _, id := range s.GetSplit().GetRangeIds() {
		if part := op.replicas.byID[id]; refusal == stepDone && part != nil && part.desc != nil {
			response.Ranges = append(response.Ranges, part.state())
		}
	}
	s.done(response)
}

// tick gives every step that is under way another chance, and ends those that are overdue.
func (op *operator) tick() {
	op.stepping.keep(func(r *replica) bool {
		op.advance(r)
		return r.step != nil
	})
}

// advance takes r's step, if it has one, as far as it can go just now.
func (op *operator) advance(r *replica) {
	s := r.step
	switch {
	case s == nil:
	case s.begun:
		op.await(r)
	case r.leader == nil:
		op.finish(r, notLeader, "this store does not lead the range")
	case r.serving() && !r.desc.SameEpoch(s.Range):
		op.finish(r, stale, "the range has changed")
	case !r.desc.HasQuorum(op.peers.Alive):
		op.finish(r, busy, "the range has no quorum")
	default:
		refusal, reason := busy, "the range is in the middle of another change"
		if r.mayProposeAdmin() && !r.frozen && r.merge == nil {
			refusal, reason = op.begin(r)
		}
		if s.begun = refusal == stepDone; !s.begun && (refusal != busy || op.clock.Now >= s.deadline) {
			op.finish(r, refusal, reason)
		}
	}
}

// await ends the steps that outlast their first proposal.
func (op *operator) await(r *replica) {
	s := r.step
	switch {
	case s.GetTransfer() != 0 && r.leader == nil && (r.lead != 0 || op.clock.Now >= s.deadline):
		op.finish(r, stepDone, "")
	case s.GetTransfer() != 0 && r.leader != nil && r.leader.transferUntil == 0:
		op.finish(r, busy, "the successor did not take over")
	case s.GetMerge() != nil && r.merge == nil && !r.desc.SameEpoch(s.Range):
		if r.desc.Span().Contains(s.GetMerge().Start) {
			op.finish(r, stepDone, "")
		} else {
			op.finish(r, busy, "the merge was called off: a replica was slow, or the right range changed")
		}
	}
}

// begin returns stepDone if the step has begun, and busy if it may yet do so before its deadline.
func (op *operator) begin(r *replica) (pb.StepResponse_Refusal, string) {
	s := r.step
	finish := func(o outcome) {
		switch {
		case r.step != s:
		case o != outcomeApplied:
			op.finish(r, busy, "the step was overtaken")
		case s.GetMerge() == nil:
			op.finish(r, stepDone, "")
		}
	}
	var command *pb.RangeCommand
	switch order := s.Step.(type) {
	case *pb.StepRequest_Split:
		if !validSplit(r.desc, order.Split) {
			return invalid, "split keys must ascend, lie inside the range, and have an id each"
		}
		if !op.replicas.unused(order.Split.RangeIds) {
			return invalid, "the new ranges need ids of their own"
		}
		command = &pb.RangeCommand{Kind: pb.RangeCommand_KIND_SPLIT, Split: order.Split}
	case *pb.StepRequest_Merge:
		if refusal, reason := op.checkMerge(r, order.Merge); refusal != stepDone {
			return refusal, reason
		}
		if !op.replicas.byID[order.Merge.Id].drainParts(&op.clock) {
			return busy, "the right range has open transactions"
		}
		r.leader.merge.proposedAt = op.clock.Now
		command = &pb.RangeCommand{Kind: pb.RangeCommand_KIND_BEGIN_MERGE, Other: op.replicas.byID[order.Merge.Id].desc}
	case *pb.StepRequest_Transfer:
		to := r.desc.ReplicaOn(order.Transfer)
		if !slices.Contains(r.desc.Voters, to) || to == r.id {
			return invalid, "leadership can pass only to another voter"
		}
		if !op.replication.caughtUp(r, to) || op.peers.Of(to).Slow() {
			return busy, "the successor is down, slow or behind"
		}
		if !r.drainParts(&op.clock) {
			return busy, "the range has open transactions"
		}
		op.replication.transfer(r, to)
		s.deadline = op.clock.Now + stepTime
		return stepDone, ""
	default:
		return op.beginMembersStep(r, finish)
	}
	return proposed(op.proposer.proposeAdmin(r, command, finish))
}

func proposed(ok bool) (pb.StepResponse_Refusal, string) {
	if !ok {
		return busy, "the range has too much in flight"
	}
	return stepDone, ""
}

func validSplit(desc *pb.Range, split *pb.Split) bool {
	last := desc.Start
	for _, key := range split.GetKeys() {
		if bytes.Compare(key, last) <= 0 || !desc.Span().Contains(key) || len(key) > change.MaxKeyBytes {
			return false
		}
		last = key
	}
	return split != nil && len(split.Keys) == len(split.RangeIds)
}

func (op *operator) checkMerge(left *replica, desc *pb.Range) (pb.StepResponse_Refusal, string) {
	right := op.replicas.byID[desc.GetId()]
	if right == nil || right.desc == nil || !right.desc.SameEpoch(desc) {
		return stale, "the right range has changed"
	}
	if len(left.desc.End) == 0 || !bytes.Equal(left.desc.End, right.desc.Start) {
		return invalid, "the ranges are not neighbours"
	}
	if len(left.desc.Learners)+len(right.desc.Learners) > 0 || left.desc.Joint() || right.desc.Joint() {
		return invalid, "a replica of one of the ranges is on the move"
	}
	if !right.mayProposeAdmin() || right.frozen || right.merge != nil {
		return busy, "the right range is led elsewhere, or in the middle of another change"
	}
	if right.progress(right.id).Match <= firstIndex { // A leader applies a split before its own disk has it.
		return busy, "the right range is not yet on this store's disk"
	}
	for _, id := range left.desc.Voters {
		twin := right.desc.ReplicaOn(pb.StoreOf(id))
		if twin == 0 {
			return invalid, "the ranges are on different stores"
		}
		if !op.replication.caughtUp(left, id) || !op.replication.caughtUp(right, twin) {
			return busy, "a replica is down or behind"
		}
	}
	return stepDone, ""
}
