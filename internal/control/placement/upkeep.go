package placement

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/control/directory"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// rangesPerWalk is how many ranges one call of Upkeep looks at in key order.
	rangesPerWalk = 4096
	// repairsPerStore is how many of a lost store's ranges one call looks at.
	repairsPerStore = 512
	// A search for a range's new place is in vain if no store has the room or the budget just then. One call gives up
	// after so many of those for a lost store, and in its walk. The next call goes on from there.
	vainPerStore, vainPerWalk = 8, 512
	// Two ranges are small if together they have under a mergeDivisor-th of the
	// most bytes, and quiet if each has at most quietRate requests a second.
	mergeDivisor = 32
	quietRate    = 10
)

// Upkeep begins and returns the tasks that keep ranges whole, well led and of a
// good size, the most urgent first. The caller must End each.
func (p *Planner) Upkeep() []*Task {
	maps.DeleteFunc(p.resting, func(_ uint64, r rest) bool { return !p.now.Before(r.until) })
	maps.DeleteFunc(p.stirred, func(_ uint64, at time.Time) bool { return p.now.Sub(at) >= p.cfg.MergeAfter })
	maps.DeleteFunc(p.hot, func(id uint64, _ time.Time) bool {
		r := p.dir.ByID(id)
		return r == nil || !p.tooBusy(r)
	})
	var tasks []*Task
	begin := func(t *Task) {
		if t != nil && p.Begin(t) {
			tasks = append(tasks, t)
		}
	}
	vain := 0
	mend := func(r *directory.Range) {
		begun, searches := len(tasks), p.searches
		if begin(p.mend(r)); len(tasks) == begun {
			vain += p.searches - searches
		}
	}
	for id := range p.stores {
		if s := &p.stores[id]; s.Up && (s.Stopping || s.Full || s.Damaged || s.ailing || !s.planned || p.lingers(s)) && s.leaders > 0 {
			for _, r := range p.dir.Store(s.Id).Ranges {
				if r.Leader == s.Id && p.affords(Evacuate, charge{store: s.Id}) {
					begin(p.evacuate(r))
				}
			}
		} else if s.Up && s.evacuated && s.leaders > 0 {
			for _, r := range p.dir.Store(s.Id).Ranges {
				if r.Leader == s.Id && p.affords(Balance, charge{store: s.Id}) { // There is no hurry, and it may be a whole zone.
					begin(p.evacuate(r))
				}
			}
		}
	}
	for id := range p.stores {
		if s := &p.stores[id]; id != 0 && !s.planned {
			vain = 0
			for left := min(repairsPerStore, len(p.dir.Store(s.Id).Ranges)); left > 0 && vain < vainPerStore; left-- {
				mend(p.sample(s, &s.moveCursor, 1)[0])
			}
		}
	}
	for id := range p.stores {
		for _, named := range p.stores[id].Unwieldy {
			if r := p.dir.ByID(named.Id); r != nil && r.Version == named.Version && p.stores[id].Up && p.idle(r) {
				begin(NewTask(SplitBySize, Goal{}, r))
			}
		}
	}
	for id := range p.stores { // The walk below takes seconds to come round in a large cluster.
		if s := &p.stores[id]; s.Up && p.leadsTooMuch(s) {
			for _, r := range p.dir.Store(s.Id).Ranges {
				if r.Leader == s.Id && r.Rate > 0 {
					begin(p.split(r))
				}
			}
		}
	}
	walked := 0
	vain = 0
	var left *directory.Range
	for r := range p.dir.Overlapping(span.Span{Start: p.cursor}) {
		if p.cursor = r.Start; walked == rangesPerWalk || vain == vainPerWalk {
			p.cursor = left.Start // So that this pair is looked at too.
			return tasks
		}
		mend(r)
		begin(p.split(r))
		begin(p.mergeSmall(left, r))
		walked, left = walked+1, r
	}
	p.cursor = nil
	return tasks
}

// sample returns up to n of a store's ranges, and others the next time.
func (p *Planner) sample(s *store, cursor *int, n int) []*directory.Range {
	all := p.dir.Store(s.Id).Ranges
	if *cursor >= len(all) {
		*cursor = 0
	}
	some := all[*cursor:min(*cursor+n, len(all))]
	*cursor += len(some)
	return some
}

// idle reports whether an urgent task may be given to a range.
func (p *Planner) idle(r *directory.Range) bool {
	return r.Led && p.at(r.Leader).Up && p.running[r.Id] == nil && !p.now.Before(p.resting[r.Id].failedUntil)
}

// calm reports whether a task that could wait may be given to a range.
func (p *Planner) calm(r *directory.Range) bool {
	_, resting := p.resting[r.Id]
	return !resting && p.still(r)
}

// still reports whether a range is idle, and has been unchanged for long enough
// that no other control node is likely to be moving it.
func (p *Planner) still(r *directory.Range) bool {
	return p.idle(r) && p.now.Sub(r.Changed) >= p.cfg.SettleTime
}

// whole returns the copyset of a range that has three voters, all up, and no learner.
func (p *Planner) whole(r *directory.Range) (directory.Copyset, bool) {
	c, ok := r.Copyset()
	return c, ok && len(r.Learners) == 0 && p.at(c[0]).Up && p.at(c[1]).Up && p.at(c[2]).Up
}

func (p *Planner) evacuate(r *directory.Range) *Task {
	if to := p.successor(r); to != 0 && p.idle(r) {
		return NewTask(Evacuate, Goal{Leader: to}, r)
	}
	return nil
}

// successor returns the fit and undamaged follower with the fewest leaders, or 0.
func (p *Planner) successor(r *directory.Range) (best uint64) {
	for _, voter := range r.Voters {
		if id := pb.StoreOf(voter); id != r.Leader && p.at(id).mayLead() && !p.at(id).Damaged && (best == 0 || p.at(id).leaders < p.at(best).leaders) {
			best = id
		}
	}
	return best
}

// mend returns the task that puts a range back on the plan, with three voters and
// no learner, if it needs that and can have it.
func (p *Planner) mend(r *directory.Range) *Task {
	now, three := r.Copyset()
	if three && len(r.Learners) == 0 && p.plan.has[now] || !p.idle(r) {
		return nil
	}
	reason := Tidy
	if r.VotersThat(p.plan.unplanned) > 0 {
		reason = Repair
	}
	// Sharing a zone or rack is too dangerous to wait for the range to settle, even in the middle of a move.
	urgent := reason == Repair || p.crowded(r.OldVoters()) || p.crowded(r.NewVoters())
	if !r.QuorumOn(func(id uint64) bool { return p.at(id).Up }) || !urgent && !p.still(r) || !p.affords(reason, charge{store: r.Leader, move: !r.Joint()}) {
		return nil
	}
	// A rest keeps three voters where they were put, but not joint consensus or a learner. A split
	// during a move leaves those on one half, though the move succeeds on the other.
	if urgent || !three || p.calm(r) {
		if t := p.mendTo(r, reason); t != nil && (urgent || !three || !p.addsDamaged(r, t.Goal.Voters)) {
			return t
		}
	}
	if three && len(r.Learners) > 0 && p.still(r) {
		return NewTask(Tidy, Goal{Voters: now}, r)
	}
	return nil
}

// addsDamaged reports whether a move would give r to a damaged store. That retires only once its ranges have undamaged leaders.
func (p *Planner) addsDamaged(r *directory.Range, to directory.Copyset) bool {
	return slices.ContainsFunc(to[:], func(id uint64) bool { return p.at(id).Damaged && !r.VoterOn(id) })
}

// nearest returns the planned copyset that costs a range the fewest moves, and of
// those the one whose new stores can take it now, and are the least loaded.
func (p *Planner) nearest(r *directory.Range, reason Reason, allowed func(directory.Copyset) bool) (best directory.Copyset, found bool) {
	var bestCost [4]int
	for _, replica := range r.Replicas() {
		for _, c := range p.plan.of(pb.StoreOf(replica)) {
			var cost [4]int // Moves, crowded disks, waits, load.
			usable := allowed(c)
			for _, id := range c {
				s := p.at(id)
				cost[3] += s.load()
				switch {
				case r.VoterOn(id) && s.Up:
				case r.VoterOn(id):
					cost[0]++ // In joint consensus, prefer the voters that are up.
				case !s.fit():
					usable = false
				case r.ReplicaOn(id) != 0:
					cost[0] += 2
				case !s.roomy() || !s.holds(r):
					usable = false
				default:
					cost[0] += 3
					if s.fill(int(r.Bytes)) > pressedFill {
						cost[1]++
					}
					if !p.affords(reason, charge{id, true, r.Bytes}) {
						cost[2]++
					}
				}
			}
			if usable && (!found || slices.Compare(cost[:], bestCost[:]) < 0) {
				best, bestCost, found = c, cost, true
			}
		}
	}
	if !found {
		return p.lightestFor(r, allowed)
	}
	return best, found
}

// lightestFor returns the least loaded of all planned copysets that could take a range.
func (p *Planner) lightestFor(r *directory.Range, allowed func(directory.Copyset) bool) (best directory.Copyset, found bool) {
	if r.Bytes >= p.tooLarge { // When the disks are full, every range of a lost rack comes here in every pass.
		return best, false
	}
	anyRoom := false
	for _, c := range p.plan.copysets {
		if p.fit(c) && !slices.ContainsFunc(c[:], func(id uint64) bool { return p.lacksRoom(id, r) }) {
			if anyRoom = true; (!found || p.loadOf(c) < p.loadOf(best)) && allowed(c) {
				best, found = c, true
			}
		}
	}
	if !anyRoom {
		p.tooLarge = r.Bytes
	}
	return best, found
}

func (p *Planner) loadOf(c directory.Copyset) int {
	return p.at(c[0]).load() + p.at(c[1]).load() + p.at(c[2]).load()
}

// lightest returns the planned copysets of fit stores that have room, the least loaded first.
func (p *Planner) lightest() []directory.Copyset {
	all := slices.DeleteFunc(slices.Clone(p.plan.copysets), func(c directory.Copyset) bool { return !p.fit(c) })
	slices.SortStableFunc(all, func(a, b directory.Copyset) int { return cmp.Compare(p.loadOf(a), p.loadOf(b)) })
	return all
}

func (p *Planner) fit(c directory.Copyset) bool {
	return p.at(c[0]).roomy() && p.at(c[1]).roomy() && p.at(c[2]).roomy()
}

// goal returns the move of a range to a copyset, with a new leader only if needed.
func (p *Planner) goal(r *directory.Range, to directory.Copyset) Goal {
	g := Goal{Voters: to}
	if !to.Has(r.Leader) {
		for _, id := range to {
			if p.at(id).mayLead() && (g.Leader == 0 || p.at(id).leaders < p.at(g.Leader).leaders) {
				g.Leader = id
			}
		}
	}
	return g
}

func (p *Planner) split(r *directory.Range) *Task {
	busy := p.tooBusy(r)
	if busy && p.hot[r.Id].Before(r.Changed) {
		p.hot[r.Id] = p.now
	}
	patience := 2 * p.cfg.SettleTime
	if r.Rate/2 >= p.cfg.MaxRangeRate { // Its halves will be too busy as well, and each round of splits waits anew.
		patience = p.cfg.SettleTime
	}
	switch {
	case r.Bytes > p.cfg.MaxRangeBytes && p.idle(r):
		return NewTask(SplitBySize, Goal{}, r)
	case busy && p.now.Sub(p.hot[r.Id]) >= patience && p.idle(r):
		return NewTask(SplitByLoad, Goal{}, r)
	}
	return nil
}

func (p *Planner) mergeSmall(left, right *directory.Range) *Task {
	if right.Rate > quietRate && right.Bytes < p.cfg.MaxRangeBytes/mergeDivisor {
		p.stirred[right.Id] = p.now
	}
	if left == nil || right.Pinned || left.Bytes+right.Bytes >= p.cfg.MaxRangeBytes/mergeDivisor || !bytes.Equal(left.End, right.Start) {
		return nil
	}
	for _, r := range []*directory.Range{left, right} {
		if _, stirred := p.stirred[r.Id]; stirred || r.Rate > quietRate || !p.calm(r) || p.now.Sub(r.Changed) < p.cfg.MergeAfter {
			return nil
		}
	}
	t, err := p.Merge(left, right)
	if err != nil {
		return nil
	}
	t.Reason, t.rest = MergeSmall, 0
	return t
}
