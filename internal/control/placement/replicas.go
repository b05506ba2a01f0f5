package placement

import (
	"cmp"
	"slices"

	"github.com/rangefeed/rangefeed/internal/control/directory"
)

const (
	// replicaBytes is what a replica adds to its store's load, beyond its size. So small ranges are evened out by their number.
	replicaBytes = 64 << 20
	// bytesMarginPercent is wider than marginPercent, since data costs far more to move than an empty range.
	bytesMarginPercent = 10
	// farCopysets is how many of the emptiest copysets a range may move to whole.
	farCopysets = 8
)

// load is what the store will hold once all running tasks are done.
func (s *store) load() int { return s.replicas*replicaBytes + s.bytes }

// A shedding is one pass that moves replicas from the stores that have the most.
type shedding struct {
	*Planner
	// margin is the least difference of two stores' loads that is worth a move.
	margin int
	// far is the planned copysets, the least loaded first, without the first few if those are busy.
	far []directory.Copyset
	// carry allows moves in which some replica goes along only because the plan has no copyset that would let it stay.
	carry bool
}

// balanceReplicas offers begin the moves that even out the stores' loads, or relieve their disks.
func (p *Planner) balanceReplicas(begin func(*Task)) {
	if p.now.Sub(p.repairedAt) < p.cfg.SettleTime {
		return // Repair changes the loads as it goes, and needs the budget.
	}
	sh := shedding{Planner: p, carry: p.now.Sub(p.shedAt) >= p.cfg.SettleTime}
	var givers []*store
	var replicas, bytes, loads spread
	for id := range p.stores {
		if s := &p.stores[id]; s.sound() && s.settled {
			givers = append(givers, s)
			replicas.add(s.replicas)
			bytes.add(s.bytes)
			loads.add(s.load())
			sh.carry = sh.carry && p.now.Sub(s.Since) >= 2*p.cfg.SettleTime // Direct moves have the first turn.
		}
	}
	sh.margin = replicas.margin()*replicaBytes - replicaBytes/2 + bytes.sum/max(bytes.n, 1)*bytesMarginPercent/100
	over := func(s *store) bool { return s.load()-loads.least >= sh.margin || s.pressed() }
	if givers = slices.DeleteFunc(givers, func(s *store) bool { return !over(s) }); len(givers) > 0 && !p.plan.complete {
		sh.far = p.lightest()
	}
	slices.SortStableFunc(givers, func(a, b *store) int {
		return cmp.Or(cmp.Compare(max(b.fill(0), pressedFill), max(a.fill(0), pressedFill)), cmp.Compare(b.load(), a.load()))
	})
	for _, s := range givers {
		for _, r := range p.sample(s, &s.moveCursor, movesPerLook) {
			if over(s) {
				begin(sh.shed(s, r))
			}
		}
	}
}

// shed moves a range off s, to the copyset that gains most for each move. A damaged leader may end at the snapshot.
func (sh *shedding) shed(s *store, r *directory.Range) *Task {
	from, whole := sh.whole(r)
	if !whole || sh.at(r.Leader).Damaged || !sh.calm(r) || !sh.affords(Balance, charge{store: r.Leader, move: true}) {
		return nil
	}
	var best *Task
	var bestScore int
	consider := func(copysets []directory.Copyset) {
		for _, to := range copysets {
			if to.Has(s.Id) {
				continue
			}
			if score, direct, ok := sh.weigh(s, r, from, to); ok && (best == nil || score > bestScore) && sh.linked(to) && sh.canFill(r.Leader, r, to) {
				if g := sh.goal(r, to); s.crammed() || !sh.overheats(r, g) {
					best, bestScore = NewTask(Balance, g, r), score
					best.direct, best.rate = direct, r.Rate
				}
			}
		}
	}
	for _, id := range from {
		if id != s.Id {
			consider(sh.plan.of(id))
		}
	}
	busy := func(id uint64) bool { return !sh.affords(Balance, charge{id, true, r.Bytes}) }
	for len(sh.far) > 0 && slices.ContainsFunc(sh.far[0][:], busy) {
		sh.far = sh.far[1:]
	}
	consider(sh.far[:min(farCopysets, len(sh.far))])
	return best
}

// weigh reports whether a move is worth making now, and how much. It is direct if it would be so for each of its replicas alone.
func (sh *shedding) weigh(s *store, r *directory.Range, from, to directory.Copyset) (score int, direct, ok bool) {
	var lists [2][directory.Replicas]*store
	givers, takers := lists[0][:0], lists[1][:0]
	for i := range to {
		if !to.Has(from[i]) {
			givers = append(givers, sh.at(from[i]))
		}
		if taker := sh.at(to[i]); !from.Has(to[i]) {
			if !taker.roomy() || taker.Damaged || !taker.settled || !spares(s, taker, r) || !sh.affords(Balance, charge{to[i], true, r.Bytes}) {
				return 0, false, false
			}
			takers = append(takers, taker)
		}
	}
	for _, list := range [][]*store{givers, takers} {
		slices.SortFunc(list, func(a, b *store) int { return cmp.Compare(a.load(), b.load()) })
	}
	// Across a difference of just the range's weight, two stores would only swap places.
	needed := max(sh.margin, (replicaBytes+int(r.Bytes))*3/2)
	gain, moves, direct, relief := 0, len(takers), true, true
	for i, taker := range takers {
		difference := givers[i].load() - taker.load()
		gain, direct, relief = gain+difference, direct && difference >= needed, relief && relieves(s, taker, r)
	}
	if relief && gain < moves*needed {
		return gain - moves*s.load(), false, true
	}
	return gain / (moves * moves), direct, direct || (sh.carry || relief) && gain >= moves*needed
}
