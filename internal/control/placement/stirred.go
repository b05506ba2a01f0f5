package placement

import "time"

// In a large cluster on shared machines some store is always being evacuated. Balance must not answer each
// evacuation with as many moves again, since every leader that moves holds the checkpoint for a moment.

const (
	// For stirredFor after an evacuation, leaders count as even within stirredPercent of the mean. Finer work would soon be undone.
	stirredFor, stirredPercent = time.Minute, 25
	// A store that is saturated again within relapseMemory is not given leaders back for firstProbation,
	// and for twice as long after each further spell, up to lastProbation.
	relapseMemory                 = 10 * time.Minute
	firstProbation, lastProbation = time.Minute, 4 * time.Minute
)

// A record is how a store has fared lately.
type record struct {
	saturated   bool // At some time in its present spell of slowness.
	recoveredAt time.Time
	probation   time.Duration
}

// noteHealth follows each look at the store.
func (r *record) noteHealth(seen Store, now time.Time) {
	if r.saturated = r.saturated || seen.Saturated; !r.saturated || seen.Slow {
		return
	}
	if now.Sub(r.recoveredAt) < relapseMemory {
		r.probation = min(max(2*r.probation, firstProbation), lastProbation)
	} else {
		r.probation = 0
	}
	r.saturated, r.recoveredAt = false, now
}

// onProbation reports whether a store should get no leaders for the sake of the counts. A small cluster cannot spare it.
func (p *Planner) onProbation(s *store) bool {
	return len(p.plan.ids) >= manyStores && p.now.Sub(s.recoveredAt) < s.probation
}

// leaderMargin returns the least difference in two stores' leaders that is worth a move.
func (p *Planner) leaderMargin(leaders spread) int {
	for _, id := range p.plan.ids {
		if len(p.plan.ids) >= manyStores && p.now.Sub(p.at(id).evacuatedAt) < stirredFor {
			return max(leaders.margin(), leaders.sum*stirredPercent/100/max(leaders.n, 1))
		}
	}
	return leaders.margin()
}
