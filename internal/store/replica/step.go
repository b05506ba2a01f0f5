package replica

import (
	"bytes"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/change"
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

// A step is one of control's orders, under way.
type step struct {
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

// Step carries out one of control's orders, and calls done in some later turn or this one.
func (h *Host) Step(req *pb.StepRequest, done func(*pb.StepResponse)) {
	h.drainAll()
	r := h.replicas[req.GetRange().GetId()]
	switch {
	case r == nil || r.desc == nil:
		done(&pb.StepResponse{Refusal: notLeader, Reason: ErrNoRange.Error()})
	case r.step != nil:
		done(&pb.StepResponse{Refusal: busy, Reason: "another step is under way"})
	default:
		r.step = &step{StepRequest: req, done: done, deadline: h.clock.Now + stepTime}
		if req.GetEnterJoint() != nil {
			r.step.deadline = h.clock.Now + catchUpTime
		}
		h.stepping.add(r)
		h.advanceStep(r)
	}
}

func (h *Host) finishStep(r *replica, refusal pb.StepResponse_Refusal, reason string) {
	s := r.step
	r.step = nil
	response := &pb.StepResponse{Refusal: refusal, Reason: reason, Leader: pb.StoreOf(r.lead), Counts: s.counts}
	if !r.gone {
		response.Ranges = []*pb.RangeState{r.state()}
	}
	for _, id := range s.GetSplit().GetRangeIds() {
		if part := h.replicas[id]; refusal == stepDone && part != nil && part.desc != nil {
			response.Ranges = append(response.Ranges, part.state())
		}
	}
	s.done(response)
}

func (h *Host) advanceStep(r *replica) {
	s := r.step
	switch {
	case s.begun:
		h.awaitStep(r)
	case r.leader == nil:
		h.finishStep(r, notLeader, "this store does not lead the range")
	case r.serving() && !r.desc.SameEpoch(s.Range):
		h.finishStep(r, stale, "the range has changed")
	case !r.desc.HasQuorum(h.peers.Alive):
		h.finishStep(r, busy, "the range has no quorum")
	default:
		refusal, reason := busy, "the range is in the middle of another change"
		if r.mayReshape() && !r.frozen && r.merge == nil {
			refusal, reason = h.beginStep(r)
		}
		if s.begun = refusal == stepDone; !s.begun && (refusal != busy || h.clock.Now >= s.deadline) {
			h.finishStep(r, refusal, reason)
		}
	}
}

// awaitStep ends the steps that outlast their first proposal.
func (h *Host) awaitStep(r *replica) {
	s := r.step
	switch {
	case s.GetTransfer() != 0 && r.leader == nil && (r.lead != 0 || h.clock.Now >= s.deadline):
		h.finishStep(r, stepDone, "")
	case s.GetTransfer() != 0 && r.leader != nil && r.leader.transferUntil == 0:
		h.finishStep(r, busy, "the successor did not take over")
	case s.GetMerge() != nil && r.merge == nil && !r.desc.SameEpoch(s.Range):
		if r.desc.Span().Contains(s.GetMerge().Start) {
			h.finishStep(r, stepDone, "")
		} else {
			h.finishStep(r, busy, "the merge was called off: a replica was slow, or the right range changed")
		}
	}
}

// beginStep returns stepDone if the step has begun, and busy if it may yet do so before its deadline.
func (h *Host) beginStep(r *replica) (pb.StepResponse_Refusal, string) {
	s := r.step
	finish := func(f fate) {
		switch {
		case r.step != s:
		case f != took:
			h.finishStep(r, busy, "the step was overtaken")
		case s.GetMerge() == nil:
			h.finishStep(r, stepDone, "")
		}
	}
	var command *pb.RangeCommand
	switch order := s.Step.(type) {
	case *pb.StepRequest_Split:
		if !validSplit(r.desc, order.Split) {
			return invalid, "split keys must ascend, lie inside the range, and have an id each"
		}
		if !h.unused(order.Split.RangeIds) {
			return invalid, "the new ranges need ids of their own"
		}
		command = &pb.RangeCommand{Kind: pb.RangeCommand_KIND_SPLIT, Split: order.Split}
	case *pb.StepRequest_Merge:
		if refusal, reason := h.checkMerge(r, order.Merge); refusal != stepDone {
			return refusal, reason
		}
		command = &pb.RangeCommand{Kind: pb.RangeCommand_KIND_BEGIN_MERGE, Other: h.replicas[order.Merge.Id].desc}
	case *pb.StepRequest_Transfer:
		to := r.desc.ReplicaOn(order.Transfer)
		if !slices.Contains(r.desc.Voters, to) || to == r.id {
			return invalid, "leadership can pass only to another voter"
		}
		if !h.caughtUp(r, to) || h.peers.Of(to).Slow() {
			return busy, "the successor is down, slow or behind"
		}
		h.transfer(r, to)
		s.deadline = h.clock.Now + stepTime
		return stepDone, ""
	default:
		return h.beginMembersStep(r, finish)
	}
	return proposed(h.command(r, command, finish))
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

// unused reports whether ids are distinct, and name no range that is known here.
func (h *Host) unused(ids []uint64) bool {
	distinct := slices.Compact(slices.Sorted(slices.Values(ids)))
	return len(distinct) == len(ids) && !slices.ContainsFunc(ids, func(id uint64) bool { return id == 0 || h.replicas[id] != nil })
}

func (h *Host) checkMerge(left *replica, desc *pb.Range) (pb.StepResponse_Refusal, string) {
	right := h.replicas[desc.GetId()]
	if right == nil || right.desc == nil || !right.desc.SameEpoch(desc) {
		return stale, "the right range has changed"
	}
	if len(left.desc.End) == 0 || !bytes.Equal(left.desc.End, right.desc.Start) {
		return invalid, "the ranges are not neighbours"
	}
	if len(left.desc.Learners)+len(right.desc.Learners) > 0 || left.desc.Joint() || right.desc.Joint() {
		return invalid, "a replica of one of the ranges is on the move"
	}
	if !right.mayReshape() || right.frozen || right.merge != nil {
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
		if !h.caughtUp(left, id) || !h.caughtUp(right, twin) {
			return busy, "a replica is down or behind"
		}
	}
	return stepDone, ""
}
