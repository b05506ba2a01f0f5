package placement

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/control/directory"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// This file spreads requests. A hot store passes on leads, which is cheap. If it stays hot it gives away replicas,
// and its busiest ranges are split, so that there are pieces to give.
//
// It comes to rest under a steady load. Each of its tasks lowers the sum of the squares of the stores' heats by a
// margin, and only a store above hotPercent of the mean begins one. No task that evens out counts takes a store
// above warmPercent, unless that lowers the sum too.

const (
	hotPercent, warmPercent = 150, 125
	// A store is not hot with under one part in idleDivisor of the requests that a single range may have.
	idleDivisor = 4
	// A hot store sheds once in shedInterval, which is time for the new leaders to report. It looks at its rangesPerShed busiest ranges.
	shedInterval, rangesPerShed = 5 * time.Second, 32
	// A range is not worth copying unless it has one part in copyDivisor of what makes a store hot.
	copyDivisor = 30
)

// A heat is a store's requests a second. A follower has less to do for a request than a leader, but not nothing.
type heat struct {
	led int
	// carried is for all the ranges of which it has a replica, led or not.
	carried int
}

// HotRate returns the most requests a second that one of so many stores should lead.
func (c Config) HotRate(mean, stores int) int {
	least := int(c.MaxRangeRate)
	if stores > directory.Replicas { // Otherwise each has every range, however they are cut.
		least /= idleDivisor
	}
	return max(least, mean*hotPercent/100)
}

// An arrival is a range whose new leader has yet to measure it.
type arrival struct {
	rate  uint32
	until time.Time
}

// noteArrival follows the beginning of a task, and its end.
func (p *Planner) noteArrival(t *Task) {
	if t.rate > 0 && t.Goal.Leader != 0 {
		p.arrivals[t.Ranges[0].Id] = arrival{t.rate, p.now.Add(shedInterval)}
	}
}

// observeHeat comes before the running tasks are taken into account.
func (p *Planner) observeHeat(stores []Store) {
	var rates spread
	for id := range p.stores {
		s := &p.stores[id]
		held := p.dir.Store(uint64(id))
		s.heat = heat{held.Rate + s.UnlistedRate, held.Carried + directory.Replicas*s.UnlistedRate}
	}
	maps.DeleteFunc(p.arrivals, func(_ uint64, a arrival) bool { return !p.now.Before(a.until) })
	for id := range p.arrivals {
		if r := p.dir.ByID(id); r != nil && r.Led {
			unreported := p.rateOf(r) - int(r.Rate)
			p.at(r.Leader).heat.led += unreported
			for _, voter := range r.Voters {
				p.at(pb.StoreOf(voter)).heat.carried += unreported
			}
		}
	}
	for _, seen := range stores {
		if s := p.at(seen.Id); s.mayLead() {
			rates.add(s.heat.led)
		}
	}
	p.hotRate = p.cfg.HotRate(rates.sum/max(rates.n, 1), len(p.plan.ids))
}

// rateOf returns a range's requests a second, or what they were if it has only just changed its leader for them.
func (p *Planner) rateOf(r *directory.Range) int { return int(max(r.Rate, p.arrivals[r.Id].rate)) }

func (p *Planner) leadsTooMuch(s *store) bool { return s.heat.led > p.hotRate }

func (p *Planner) tooHot(s *store) bool {
	return p.leadsTooMuch(s) || s.heat.carried > directory.Replicas*p.hotRate
}

// TooBusy reports whether a range should be split for its requests, if they last. It takes those of its leader too, and the HotRate.
func (c Config) TooBusy(rate uint32, leaderRate, hotRate, stores int) bool {
	return rate >= c.MaxRangeRate || stores > directory.Replicas && 2*int(rate) >= hotRate && leaderRate > hotRate
}

func (p *Planner) tooBusy(r *directory.Range) bool {
	return p.cfg.TooBusy(r.Rate, p.at(r.Leader).heat.led, p.hotRate, len(p.plan.ids))
}

// cooling returns how much a goal lowers the sum of the squares of the heats, for each request of the range and halved.
// Three replicas carry what one leads, so that part counts a third.
func (p *Planner) cooling(r *directory.Range, g Goal) (gain int) {
	rate := p.rateOf(r)
	if from, _ := r.Copyset(); g.Voters != (directory.Copyset{}) {
		for i, id := range g.Voters {
			if !g.Voters.Has(from[i]) {
				gain += p.at(from[i]).heat.carried
			}
			if !from.Has(id) {
				gain -= p.at(id).heat.carried + rate
			}
		}
		gain /= directory.Replicas
	}
	if g.Leader != 0 && g.Leader != r.Leader {
		gain += p.at(r.Leader).heat.led - p.at(g.Leader).heat.led - rate
	}
	return gain
}

// overheats reports whether a task for the sake of counts would bring a store near to shedding it again.
func (p *Planner) overheats(r *directory.Range, g Goal) bool {
	rate, warm := p.rateOf(r), p.hotRate*warmPercent/hotPercent
	if rate == 0 {
		return false
	}
	warms := g.Leader != 0 && p.at(g.Leader).heat.led+rate > warm || slices.ContainsFunc(g.Voters[:], func(id uint64) bool {
		return id != 0 && !r.VoterOn(id) && p.at(id).heat.carried+rate > directory.Replicas*warm
	})
	return warms && p.cooling(r, g) < 0
}

// balanceHeat offers begin the tasks that cool the hot stores.
func (p *Planner) balanceHeat(begin func(*Task)) {
	var due []*store
	for id := range p.stores {
		switch s := &p.stores[id]; {
		case !s.sound() || !s.settled || !p.tooHot(s):
			s.hotSince = time.Time{}
		case p.now.Sub(s.shedAt) >= shedInterval:
			s.hotSince, due = cmp.Or(s.hotSince, p.now), append(due, s)
		}
	}
	slices.SortStableFunc(due, func(a, b *store) int { return cmp.Compare(b.heat.led, a.heat.led) })
	for _, s := range due {
		busiest := slices.DeleteFunc(slices.Clone(p.dir.Store(s.Id).Ranges), func(r *directory.Range) bool { return r.Rate == 0 || !p.calm(r) })
		slices.SortFunc(busiest, func(a, b *directory.Range) int { return cmp.Or(cmp.Compare(b.Rate, a.Rate), cmp.Compare(a.Id, b.Id)) })
		busiest = busiest[:min(len(busiest), rangesPerShed)]
		// A store whose ranges have just been split looks again as soon as they have settled.
		if s.shedAt = p.now; len(busiest) == 0 {
			s.shedAt = p.now.Add(time.Second - shedInterval)
		}
		for _, r := range busiest {
			if r.Leader == s.Id && p.leadsTooMuch(s) && s.heat.carried <= directory.Replicas*p.hotRate {
				begin(p.passOn(r))
			}
		}
		for _, r := range busiest {
			if !p.tooHot(s) || p.running[r.Id] != nil {
				continue
			}
			t := p.moveAway(s, r)
			if t == nil && r.Leader == s.Id && p.leadsTooMuch(s) {
				t = p.passOn(r)
			}
			begin(t)
		}
	}
}

// coolestLeader returns the store of a copyset that leads least, and may lead r. The range's own requests do not count.
func (p *Planner) coolestLeader(r *directory.Range, c []uint64) (best uint64) {
	led := func(id uint64) int {
		if id == r.Leader {
			return p.at(id).heat.led - p.rateOf(r)*3/2 // It stays unless another is clearly cooler.
		}
		return p.at(id).heat.led
	}
	for _, id := range c {
		if s := p.at(id); s.mayLead() && s.settled && !s.Damaged && (best == 0 || led(id) < led(best)) {
			best = id
		}
	}
	return best
}

func (p *Planner) passOn(r *directory.Range) *Task {
	if to := p.coolestLeader(r, storesOf(r.Voters)); to != 0 && to != r.Leader {
		return p.coolingTask(r, Goal{Leader: to})
	}
	return nil
}

func (p *Planner) coolingTask(r *directory.Range, g Goal) *Task {
	t := NewTask(Balance, g, r)
	t.rest, t.rate = doneRest, r.Rate
	return t
}

// moveAway moves r off a store that has been hot for a while, to the copyset that cools most for each replica that is copied.
func (p *Planner) moveAway(s *store, r *directory.Range) *Task {
	from, whole := p.whole(r)
	if !whole || p.now.Sub(s.hotSince) < shedInterval || copyDivisor*int(r.Rate) < p.hotRate ||
		p.at(r.Leader).Damaged || !p.affords(Balance, charge{store: r.Leader, move: true}) {
		return nil
	}
	var best Goal
	bestScore := 0
	for _, to := range p.plan.copysets {
		copies, usable := 0, !to.Has(s.Id)
		for _, id := range to {
			if taker := p.at(id); usable && !from.Has(id) {
				copies++
				usable = taker.roomy() && taker.settled && !taker.Damaged && taker.holds(r) && p.affords(Balance, charge{id, true, r.Bytes})
			}
		}
		if !usable {
			continue
		}
		g := Goal{Voters: to, Leader: p.coolestLeader(r, to[:])}
		gain := p.cooling(r, g)
		if score := gain / (1 + copies); g.Leader != 0 && 2*gain >= int(r.Rate) && score > bestScore && p.linked(to) && p.canFill(r.Leader, r, to) {
			best, bestScore = g, score
		}
	}
	if bestScore == 0 {
		return nil
	}
	if best.Leader == r.Leader {
		best.Leader = 0
	}
	return p.coolingTask(r, best)
}
