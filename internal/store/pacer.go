package store

import (
	"runtime"
	"time"
)

const (
	// The budget, as the share of a second that each thing sent uses up.
	frameCost = 180 * time.Microsecond
	syncCost  = 480 * time.Microsecond
	// A turn that sends anything costs at least workFactor times as long as it has worked, up to maxWorkCost. Its votes, replies
	// and polls are not counted otherwise. A turn that takes longer than that pays for itself. See journal/fewer-turns.md.
	workFactor, maxWorkCost = 3, 1700 * time.Microsecond
	// burstCredit is the most that a quiet store saves up, and maxRest the most
	// that a busy one waits between turns.
	burstCredit = 3 * time.Millisecond
	maxRest     = 3 * time.Millisecond
	// A store with up to fewCores has a budget so many times smaller, and may rest for longer.
	fewCores, fewCoresThrift, fewCoresMaxRest = 2, 2.5, 9 * time.Millisecond
)

// A pacer spaces the loop's turns once they send more than a budget allows.
//
// A frame or a sync costs about the same CPU whether it serves one write or
// fifty, and a loop that never waits makes mostly the first kind. A quiet store
// stays within its budget, and so never waits.
type pacer struct {
	pacing
	usual pacing // While the store is not thrifty.

	spent  time.Duration // In this turn.
	paidAt time.Time     // When all that has been spent is paid for.
}

func newPacer() pacer {
	usual := pacingFor(runtime.GOMAXPROCS(0))
	return pacer{pacing: usual, usual: usual}
}

func (p *pacer) setThrifty(thrifty bool) {
	if p.pacing = p.usual; thrifty {
		p.pacing = pacingFor(1)
	}
}

func (p *pacer) spend(cost time.Duration) { p.spent += time.Duration(p.thrift * float64(cost)) }

// endTurn returns how long to rest, which is negative while the store is within its budget, and whether the turn has sent anything.
func (p *pacer) endTurn(now time.Time, worked time.Duration) (owed time.Duration, sent bool) {
	if p.spent == 0 {
		return 0, false
	}
	cost := max(p.spent, min(workFactor*worked, maxWorkCost))
	owed = min(max(p.paidAt.Sub(now), -burstCredit)+cost, p.maxRest)
	p.paidAt, p.spent = now.Add(owed), 0
	return owed, true
}

// A pacing is the settings of a pacer.
type pacing struct {
	thrift  float64 // A factor.
	maxRest time.Duration
	sleep   func(time.Duration)
}

func pacingFor(cores int) pacing {
	if cores <= fewCores {
		// A nap keeps a core from the other goroutines for a while, so here a sync could wait behind it.
		return pacing{thrift: fewCoresThrift, maxRest: fewCoresMaxRest, sleep: time.Sleep}
	}
	return pacing{thrift: 1, maxRest: maxRest, sleep: nap}
}
