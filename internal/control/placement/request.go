package placement

import (
	"fmt"
	"slices"

	"github.com/rangefeed/rangefeed/internal/control/directory"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A Refusal says why an operator's request cannot be met.
type Refusal struct {
	Why string
	// Passing says that it rests on a store being down, which may end at any moment.
	Passing bool
}

func (r *Refusal) Error() string { return r.Why }

func refuse(format string, args ...any) error { return &Refusal{Why: fmt.Sprintf(format, args...)} }

func refuseForNow(format string, args ...any) error {
	return &Refusal{Why: fmt.Sprintf(format, args...), Passing: true}
}

// usable returns why an operator may not name a store as a destination.
func (p *Planner) usable(id uint64) error {
	switch s := p.at(id); {
	case !s.Reachable():
		return refuse("there is no store %d", id)
	case !s.Up:
		return refuseForNow("store %d is down", id)
	case s.Stopping:
		return refuseForNow("store %d is stopping", id)
	case s.ailing:
		return refuse("store %d is cut off from its peers, or keeps restarting", id)
	case !s.planned:
		return refuse("store %d is draining", id)
	}
	return nil
}

// lacksRoom reports whether a store would need a replica of r, and may be given none.
func (p *Planner) lacksRoom(id uint64, r *directory.Range) bool {
	return (p.at(id).ShortOfRoom || !p.at(id).holds(r)) && r.ReplicaOn(id) == 0
}

// Move returns the task that moves one of a led range's replicas. A from of 0 is
// the leader's, and a to of 0 the best store.
func (p *Planner) Move(r *directory.Range, from, to uint64) (*Task, error) {
	if from == 0 {
		from = r.Leader
	}
	if !r.VoterOn(from) {
		return nil, refuse("range %d has no replica on store %d", r.Id, from)
	}
	var stay []uint64
	for _, voter := range r.NewVoters() {
		if id := pb.StoreOf(voter); id != from && id != to {
			stay = append(stay, id)
		}
	}
	if r.VoterOn(to) && len(stay) < directory.Replicas-1 || to == from {
		return nil, refuse("range %d already has a replica on store %d", r.Id, to)
	}
	// There are three if from is already leaving, in a move that was cut short.
	slices.SortStableFunc(stay, func(a, b uint64) int { return p.rank(a) - p.rank(b) })
	if len(stay) < directory.Replicas-1 {
		return nil, refuseForNow("range %d has too few replicas", r.Id)
	}
	// A move may leave the zones and racks as bad as they are, but no worse. An outgoing voter's
	// place in its rack has already been given to another.
	outgoing := slices.Contains(r.Outgoing, r.ReplicaOn(from))
	apartAt := func(l level, id uint64) bool {
		after := p.apart(l, stay[0], stay[1], id)
		return after > p.apart(l, stay[0], stay[1]) || after >= p.plan.apart[l] || !outgoing && p.at(id).site[l] == p.at(from).site[l]
	}
	apart := func(id uint64) bool { return apartAt(zoneLevel, id) && apartAt(rackLevel, id) }
	if to != 0 {
		if err := p.usable(to); err != nil {
			return nil, err
		}
		if p.lacksRoom(to, r) {
			return nil, refuse("store %d is short of room on its disk", to)
		}
		if !apartAt(zoneLevel, to) {
			return nil, refuse("range %d would have two replicas in zone %q", r.Id, p.at(to).Zone)
		}
		if !apartAt(rackLevel, to) {
			return nil, refuse("range %d would have two replicas on rack %q", r.Id, p.at(to).Rack)
		}
	} else if to = p.destination(r, stay, apart); to == 0 {
		return nil, refuseForNow("no store is eligible for a replica of range %d: each holds one already, shares a zone or rack with one, is short of room, or is down", r.Id)
	}
	return NewTask(Requested, p.goal(r, directory.NewCopyset(stay[0], stay[1], to)), r), nil
}

// rank orders stores from the best to keep to the worst.
func (p *Planner) rank(id uint64) int {
	switch s := p.at(id); {
	case s.fit():
		return 0
	case s.Up:
		return 1
	}
	return 2
}

// destination returns the least loaded store that could join two others, and if
// possible one that makes a planned copyset with them. It returns 0 if none can.
func (p *Planner) destination(r *directory.Range, stay []uint64, apart func(uint64) bool) (best uint64) {
	var bestCost [3]int
	for _, id := range p.plan.ids {
		if p.usable(id) != nil || r.VoterOn(id) || !apart(id) || p.lacksRoom(id, r) {
			continue
		}
		cost := [3]int{p.rank(id), 1, p.at(id).load()}
		if p.plan.has[directory.NewCopyset(stay[0], stay[1], id)] {
			cost[1] = 0
		}
		if best == 0 || slices.Compare(cost[:], bestCost[:]) < 0 {
			best, bestCost = id, cost
		}
	}
	return best
}

// Transfer returns the task that passes on a led range's lead. A to of 0 is the
// best follower.
func (p *Planner) Transfer(r *directory.Range, to uint64) (*Task, error) {
	if to == 0 {
		to = p.successor(r)
	}
	for _, voter := range r.Voters {
		if id := pb.StoreOf(voter); to == 0 && id != r.Leader && p.usable(id) == nil && !p.at(id).evacuated {
			to = id
		}
	}
	switch err := p.usable(to); {
	case to == 0:
		return nil, refuseForNow("range %d has no follower that is up", r.Id)
	case !r.VoterOn(to):
		return nil, refuse("range %d has no replica on store %d", r.Id, to)
	case err != nil && to != r.Leader:
		return nil, err
	case p.at(to).evacuated && to != r.Leader:
		return nil, refuse("store %d has been evacuated: end that first, with `rangefeed store evacuate --end`", to)
	}
	return NewTask(Requested, Goal{Leader: to}, r), nil
}

// Merge returns the task that brings two led neighbours onto the same stores, under
// one leader, and merges them. The smaller one moves, unless the other must.
func (p *Planner) Merge(left, right *directory.Range) (*Task, error) {
	order := []*directory.Range{left, right}
	if right.Bytes > left.Bytes {
		slices.Reverse(order)
	}
	unusable := func(id uint64) bool { return p.usable(id) != nil || p.lacksRoom(id, left) || p.lacksRoom(id, right) }
	for _, r := range order {
		if c, three := r.Copyset(); three && p.plan.valid(c) && !slices.ContainsFunc(c[:], unusable) {
			return NewTask(Requested, Goal{Voters: c, Leader: r.Leader}, left, right), nil
		}
	}
	c, ok := p.nearest(order[0], Requested, p.fit)
	if !ok {
		return nil, refuseForNow("ranges %d and %d can merge only on three stores that are all up, and have room", left.Id, right.Id)
	}
	g := p.goal(order[0], c)
	if g.Leader == 0 {
		g.Leader = order[0].Leader
	}
	return NewTask(Requested, g, left, right), nil
}
