package placement

import (
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/control/directory"
)

// Every leader that moves parks its range's requests, misroutes its clients and restarts its
// subscriptions. If moves grew with slowness they would feed it. So all that are made for slowness
// or for balance come out of one budget for the whole cluster. Requests, drains and planned stops do not,
// nor does a slow zone, for which the budget would need a quarter of an hour, and nor do stores that capture has not heard for some seconds, since every feed stands until the last of their leaders has moved.

const (
	// The budget holds one store's share of the leaders, or one in budgetDivisor of all
	// if that is more, and at least minBudget. It refills from empty in refillTime.
	budgetDivisor, minBudget = 100, 256
	refillTime               = 30 * time.Second
	// Saturated stores have a budget of their own, with this divisor. Among 400 on shared machines, it allows for one in three seconds.
	// Balance may later move as many leaders as they have given up, or those would gather on ever fewer stores.
	reliefDivisor = 40
	// This share of the budget is kept for the stores that have been slow for lastingSpell. On noisy
	// machines brief stalls would otherwise spend it all, and the one that is really sick would keep its leaders.
	// An evacuation may begin once the budget has as large a share of what it needs.
	reservedShare = 0.75
	lastingSpell  = 2 * time.Second
	// evacuationTime is how long a store is given to obey before it is ordered again.
	evacuationTime = 5 * time.Second
	// lingerTime is how long a store that capture does not hear is given, before its ranges are taken one by one.
	lingerTime = 500 * time.Millisecond
	// A zone has at least one in zoneDivisor of the stores.
	zoneDivisor = 6
	// zoneEvacuationTime is how long the orders to the stores of a slow zone are spread over.
	zoneEvacuationTime = 10 * time.Second
)

// A leaderBudget is a token bucket of leader moves. The zero value is full.
type leaderBudget struct{ size, spent float64 }

func (b *leaderBudget) refill(elapsed time.Duration, ranges, stores, divisor int) {
	b.size = float64(max(minBudget, ranges/divisor, ranges/max(stores, 1)))
	b.spent = max(b.spent-b.size*elapsed.Seconds()/refillTime.Seconds(), 0)
}

func (b *leaderBudget) hasReserve() bool { return b.size-b.spent >= reservedShare*b.size }

func (b *leaderBudget) affordsBalance() bool { return b.size-b.spent-1 >= reservedShare*b.size }

func (b *leaderBudget) affordsEvacuation(leaders int) bool {
	return b.size-b.spent >= reservedShare*min(float64(leaders), b.size)
}

// spendOnBalance pays for the move of one leader, which mayBalance has allowed.
func (p *Planner) spendOnBalance() {
	if p.relieved > 0 {
		p.relieved--
	} else {
		p.leaderMoves.spent++
	}
}

func (p *Planner) mayBalance() bool { return p.relieved > 0 || p.leaderMoves.affordsBalance() }

// lingers reports whether a store that capture does not hear has had its order, and time to obey. It keeps the ranges
// in which a large transaction is committing. That saves capture nothing, and would let a writer hold the checkpoint.
func (p *Planner) lingers(s *store) bool {
	since := p.now.Sub(s.evacuatedAt)
	return s.Unheard && lingerTime <= since && since < evacuationTime
}

// slowZone returns a zone of which most stores have lately been slow for a lasting spell, and how many it has.
// Without zones it may be a rack that is as large. One that leads less than the whole budget is left to that.
func (p *Planner) slowZone() (name string, size int) {
	type tally struct{ all, slow, replicas int }
	zones, at := map[string]tally{}, p.plan.widest()
	for _, id := range p.plan.ids {
		s := p.at(id)
		t := zones[s.site[at]]
		if t.all, t.replicas = t.all+1, t.replicas+s.replicas; !s.SlowSince.IsZero() && p.now.Sub(s.SlowSince) >= lastingSpell {
			t.slow++
		}
		zones[s.site[at]] = t
	}
	for _, id := range p.plan.ids {
		name := p.at(id).site[at]
		if t := zones[name]; 2*t.slow > t.all && t.slow > 1 && zoneDivisor*t.all >= len(p.plan.ids) && float64(t.replicas/directory.Replicas) > p.leaderMoves.size {
			return name, t.all
		}
	}
	return "", 0
}

// takeZoneTurn reports whether one more store of a slow zone of that size may be given its order now.
func (p *Planner) takeZoneTurn(size int) bool {
	if earliest := p.now.Add(-time.Second); p.zoneTurn.Before(earliest) {
		p.zoneTurn = earliest
	}
	if p.zoneTurn.After(p.now) {
		return false
	}
	p.zoneTurn = p.zoneTurn.Add(zoneEvacuationTime / time.Duration(size))
	return true
}

// Evacuations returns the slow stores that should now be ordered to hand over all that they
// lead. One order does for a whole store, since a slow one would take long over many.
// The store that has been slow for longest goes first.
func (p *Planner) Evacuations() (stores []uint64) {
	var due []*store
	for id := range p.stores {
		if s := &p.stores[id]; s.Up && !s.SlowSince.IsZero() && s.leaders > 0 && p.now.Sub(s.evacuatedAt) >= evacuationTime {
			due = append(due, s)
		}
	}
	slices.SortStableFunc(due, func(a, b *store) int { return a.SlowSince.Compare(b.SlowSince) })
	waiting := false // Some store waits for the budget, and no later one may spend it.
	zone, size := p.slowZone()
	for _, s := range due {
		if size > 0 && s.site[p.plan.widest()] == zone {
			if !s.Unheard && !p.takeZoneTurn(size) {
				continue
			}
		} else if s.Saturated {
			if !p.relief.affordsEvacuation(s.leaders) {
				continue
			}
			p.relief.spent += float64(s.leaders)
			p.relieved = min(p.relieved+s.leaders, p.dir.Len())
		} else if lasting := p.now.Sub(s.SlowSince) >= lastingSpell; !lasting || !s.Unheard {
			if waiting = waiting || !p.leaderMoves.affordsEvacuation(s.leaders) || !lasting && !p.leaderMoves.hasReserve(); waiting {
				continue
			}
			p.leaderMoves.spent += float64(s.leaders)
		}
		s.evacuatedAt, stores = p.now, append(stores, s.Id)
	}
	return stores
}
