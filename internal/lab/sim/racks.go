package sim

import (
	"fmt"
	"strings"
	"time"

	"github.com/rangefeed/rangefeed/internal/control/directory"
	"github.com/rangefeed/rangefeed/internal/control/placement"
	"github.com/rangefeed/rangefeed/internal/lab/history"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// Machine i stands in rack i mod racks.
	racks = 3
	// rackLossTime is how long the checkpoint may stand still when a rack is lost.
	rackLossTime = 3 * time.Second
)

// loseARackAmidAChange moves a range as the real planner would, perhaps for a merge, and
// loses a rack for good in the middle of one of the steps. The feed must go on without it.
func (a *actor) loseARackAmidAChange() {
	a.steered, a.calm = true, true
	defer func() { a.steered, a.calm = false, false }()
	if !a.spreadOverRacks() {
		return
	}

	all := a.control.ranges()
	i := a.rand.IntN(len(all))
	left, goal := all[i].Range.Start, a.spreadGoal()
	if i+1 < len(all) {
		voters, _ := (&directory.Range{Range: all[i+1].Range}).Copyset()
		goal = placement.Goal{Voters: voters, Leader: all[i+1].Leader}
	}
	last := transfer(goal.Voters[0]) // In case the range is there already.
	arrived := a.steer(left, goal, func(step *pb.StepRequest) bool {
		last = step
		return !a.oneIn(5)
	})
	if arrived && i+1 < len(all) {
		last = &pb.StepRequest{Step: &pb.StepRequest_Merge{Merge: all[i+1].Range}}
	}
	a.spawn(func(other *actor) { other.order(a.control.locate(left), last) })
	a.sleep(a.upTo(15 * ms))

	rack := a.rand.IntN(racks)
	lost := []*machine{a.machines[rack], a.machines[rack+racks]}
	a.note("plots: a rack is lost amid "+strings.TrimPrefix(fmt.Sprintf("%T", last.Step), "*pb.StepRequest_"), rack)
	for _, m := range lost {
		m.crash()
	}
	passed := a.checkpointsPass(a.control.timestamp())
	a.sleep(rackLossTime)
	a.history.Goals = append(a.history.Goals, history.Goal{What: "the checkpoint advances without a rack", Missed: passed()})
	for _, m := range lost {
		m.wipe()
	}
}

// spreadOverRacks reports whether every range has come to have a replica in each.
func (a *actor) spreadOverRacks() bool {
	a.sleep(time.Second) // Steps that were ordered earlier end.
	for _, state := range a.control.ranges() {
		if !a.steer(state.Range.Start, a.spreadGoal(), func(*pb.StepRequest) bool { return true }) {
			a.history.Goals = append(a.history.Goals, history.Goal{What: "a range moves onto three racks", Missed: state.Range.String()})
			return false
		}
	}
	return true
}

// spreadGoal returns one store of each rack.
func (w *world) spreadGoal() placement.Goal {
	store := func(rack int) uint64 { return w.machines[rack+pick(w, 0, racks)].id }
	return placement.Goal{Voters: directory.NewCopyset(store(0), store(1), store(2))}
}

// steer orders the steps that take key's range to a goal, while proceed allows the next.
// It reports whether the range has arrived.
func (a *actor) steer(key []byte, goal placement.Goal, proceed func(*pb.StepRequest) bool) bool {
	for deadline := a.now + healTime; a.now < deadline; a.sleep(10 * ms) {
		state := a.control.locate(key)
		step := placement.NextStep(&directory.Range{Range: state.Range, Leader: state.Leader}, goal, func(uint64) bool { return true })
		if step == nil || !proceed(step) {
			return step == nil
		}
		a.order(state, step)
	}
	return false
}
