package placement

import (
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/control/directory"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A Goal is where a range should end up. A zero field means as it is.
type Goal struct {
	Voters directory.Copyset
	Leader uint64
}

// A Reason is why a task is done. It sets the task's limits.
type Reason string

// The reasons.
const (
	Repair      Reason = "repair"   // A voter is lost or draining.
	Tidy        Reason = "tidy"     // A move was left half done, or the copyset is off the plan.
	Balance     Reason = "balance"  // A store has too many replicas or leaders, or too much load.
	Evacuate    Reason = "evacuate" // The leader is stopping or draining.
	SplitBySize Reason = "split_by_size"
	SplitByLoad Reason = "split_by_load"
	MergeSmall  Reason = "merge_small"
	Requested   Reason = "requested" // By an operator, for this range.
	Scatter     Reason = "scatter"
)

// limits returns how many tasks of any reason a store may already have under way
// when one of this reason begins: moves, as sender or receiver, and the rest.
func (r Reason) limits() (moves, others int) {
	switch r {
	case Requested, Scatter:
		return 32, 256
	case Evacuate:
		return 0, 256
	case Repair:
		return 8, 8
	case Balance:
		return 4, 8
	default:
		return 2, 8
	}
}

const (
	// maxMovingBytes bounds the ranges on their way to or from a store, beyond the first.
	maxMovingBytes = 4 * DefaultMaxRangeBytes
	// A range is left alone for failedRest after a task fails, and for doneRest after it was moved for load.
	failedRest = 2 * time.Second
	doneRest   = 30 * time.Second
	// RequestedRest is for a range that an operator has placed.
	RequestedRest = 10 * time.Minute
)

// A budget is the tasks under way on a store.
type budget struct {
	moves, others int
	movingBytes   uint64
}

// A Task is work on one range, or for a merge on two neighbours.
type Task struct {
	Reason Reason
	// Ranges are as they were when the task was made.
	Ranges []*pb.Range
	// Goal is for each of them. A split has none.
	Goal Goal

	rest     time.Duration // How long to leave the range alone afterwards.
	direct   bool          // It is a move for balance that carries no replica along.
	copies   uint64        // The bytes that it sends to new replicas.
	rate     uint32        // The range's requests a second, if the task is for balance.
	charges  []charge
	followed []uint64
}

// A charge is a task's share of one store's budget.
type charge struct {
	store uint64
	move  bool
	bytes uint64
}

// NewTask returns a task for Begin.
func NewTask(reason Reason, goal Goal, ranges ...*directory.Range) *Task {
	t := &Task{Reason: reason, Goal: goal}
	if reason == Requested {
		t.rest = RequestedRest
	}
	for _, r := range ranges {
		t.Ranges = append(t.Ranges, r.Range)
		sender := charge{store: r.Leader}
		for _, id := range goal.Voters {
			if id != 0 && !r.VoterOn(id) {
				t.charges = append(t.charges, charge{id, true, r.Bytes})
				sender.move, sender.bytes, t.copies = true, r.Bytes, t.copies+r.Bytes
			}
		}
		t.charges = append(t.charges, sender)
	}
	return t
}

// Running returns the task under way on a range, or nil.
func (p *Planner) Running(rangeID uint64) *Task { return p.running[rangeID] }

// Outdated reports whether a task would give a lead to a store that should no longer get one, or
// is a move, which may take long, that keeps a repair of its range waiting or needs a link that is broken.
func (p *Planner) Outdated(t *Task) bool {
	if r := p.dir.ByID(t.Ranges[0].Id); r != nil && !p.canFill(r.Leader, r, t.Goal.Voters) {
		return true
	}
	moves := t.Reason != Repair && slices.ContainsFunc(t.charges, func(c charge) bool { return c.move })
	return t.Goal.Leader != 0 && !p.at(t.Goal.Leader).fit() || moves && slices.ContainsFunc(t.Goal.Voters[:], p.plan.unplanned)
}

// Begin reserves a task's ranges and budget, or reports that it must wait.
func (p *Planner) Begin(t *Task) bool {
	if slices.ContainsFunc(t.Ranges, func(r *pb.Range) bool { return p.running[r.Id] != nil }) ||
		slices.ContainsFunc(t.charges, func(c charge) bool { return !p.affords(t.Reason, c) }) {
		return false
	}
	for _, r := range t.Ranges {
		p.running[r.Id] = t
		if now := p.dir.ByID(r.Id); now != nil {
			p.expect(now, t.Goal)
		}
	}
	if t.Reason == Repair {
		p.repairedAt = p.now
	}
	p.noteCopy(t)
	p.noteArrival(t)
	for i, c := range t.charges {
		if c.store >= uint64(len(p.stores)) {
			t.charges[i].store = 0 // So that End finds the same budget.
		}
		p.at(c.store).spend(c, +1)
	}
	return true
}

// Follow reserves for a running task a range that has split off one of its own, or
// reports that another task has that range.
func (p *Planner) Follow(t *Task, rangeID uint64) bool {
	if p.running[rangeID] == nil {
		p.running[rangeID], t.followed = t, append(t.followed, rangeID)
	}
	return p.running[rangeID] == t
}

func (p *Planner) affords(reason Reason, c charge) bool {
	moves, others := reason.limits()
	b := p.at(c.store).budget
	if !c.move {
		return b.others < others
	}
	return p.mayCopy(reason) && b.moves < moves && (b.moves == 0 || b.movingBytes+c.bytes <= maxMovingBytes)
}

func (b *budget) spend(c charge, sign int) {
	if c.move {
		b.moves += sign
		b.movingBytes += uint64(sign) * c.bytes
	} else {
		b.others += sign
	}
}

// End releases what Begin reserved.
func (p *Planner) End(t *Task, err error) {
	held := t.followed
	for _, r := range t.Ranges {
		held = append(held, r.Id)
	}
	for _, id := range held {
		delete(p.running, id)
		if err != nil {
			p.extendRest(id, failedRest, p.now.Add(failedRest))
		} else if t.rest > 0 {
			p.extendRest(id, t.rest, time.Time{})
		}
	}
	p.noteArrival(t)
	for _, c := range t.charges {
		p.at(c.store).spend(c, -1)
	}
}

// Rest leaves alone a range that an operator placed through another planner, for what is left of its time.
func (p *Planner) Rest(rangeID uint64, left time.Duration) {
	p.extendRest(rangeID, min(left, RequestedRest), p.resting[rangeID].failedUntil)
}

// extendRest never shortens a rest, or any task that failed would end the one that an operator was promised.
func (p *Planner) extendRest(rangeID uint64, d time.Duration, failedUntil time.Time) {
	p.resting[rangeID] = rest{p.now.Add(max(d, p.resting[rangeID].until.Sub(p.now))), failedUntil}
}

// NextStep returns the one step that brings a led range nearer to its goal, or nil if it is
// there. All of a move's voters are swapped at once, by joint consensus. So a range that
// begins and ends on three racks never depends on one, however many replicas move.
func NextStep(r *directory.Range, g Goal, up func(store uint64) bool) *pb.StepRequest {
	step := &pb.StepRequest{Range: r.Range}
	if g.Voters != (directory.Copyset{}) {
		spare := slices.IndexFunc(r.Learners, func(id uint64) bool { return !g.Voters.Has(pb.StoreOf(id)) || r.Retired(id) })
		missing := slices.IndexFunc(g.Voters[:], func(id uint64) bool { return r.ReplicaOn(id) == 0 })
		switch {
		case slices.Contains(r.Outgoing, r.ReplicaOn(r.Leader)):
			step.Step = &pb.StepRequest_Transfer{Transfer: heir(r, g, up)}
		case r.Joint():
			step.Step = &pb.StepRequest_LeaveJoint{LeaveJoint: true}
		case spare >= 0:
			step.Step = &pb.StepRequest_RemoveLearner{RemoveLearner: pb.StoreOf(r.Learners[spare])}
		case missing >= 0:
			step.Step = &pb.StepRequest_AddLearner{AddLearner: g.Voters[missing]}
		case len(r.Learners) > 0:
			step.Step = &pb.StepRequest_EnterJoint{EnterJoint: &pb.Stores{Ids: g.Voters[:]}}
		}
	}
	// A move is done although the store that would best have led has gone down.
	if step.Step == nil && g.Leader != 0 && g.Leader != r.Leader && (g.Voters == directory.Copyset{} || up(g.Leader)) {
		step.Step = &pb.StepRequest_Transfer{Transfer: g.Leader}
	}
	if step.Step == nil {
		return nil
	}
	return step
}

// heir returns the store to take over from a leader that is an outgoing voter.
func heir(r *directory.Range, g Goal, up func(uint64) bool) (best uint64) {
	for _, voter := range r.NewVoters() {
		if id := pb.StoreOf(voter); best == 0 || up(id) && (id == g.Leader || !up(best)) {
			best = id
		}
	}
	return best
}
