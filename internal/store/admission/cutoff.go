package admission

import (
	"sort"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A transaction takes locks on several stores at once. If each overloaded store chose for
// itself what to refuse, most transactions would be let in by one and refused by another.
// They could not commit, but their locks would have to be written, pushed and rolled back,
// and would be in everyone's way meanwhile. So stores try to refuse the same transactions:
//
//   - All rank a transaction alike, by a hash of its start timestamp, and refuse from some
//     rank on.
//   - A store moves its cutoff by small steps, and lets nothing beyond it in even when it
//     has a moment to spare.
//   - Once two of a store and its peers are overloaded, it keeps to the lowest of their
//     cutoffs, though not to one far below the second lowest. So in a general overload all
//     draw the line at the same rank, and yet one hot or sick store does not make the
//     others refuse anything.

// A Rank orders transactions. The lowest are let in first.
type Rank uint64

// Ranks is how many there are.
const Ranks Rank = rankCount

const rankCount = 1 << 14

// RankOf returns the rank of the transaction that began at start.
func RankOf(start timestamp.TS) Rank {
	// This spreads timestamps evenly, though their low bits are mostly zero.
	const odd = 0x9e3779b97f4a7c15
	x := uint64(start) * odd
	return Rank((x ^ x>>29) * odd / (1 << 64 / rankCount))
}

const (
	// The cutoff moves once in a period, by a factor between maxFall and maxRise.
	period  = 100 * time.Millisecond
	maxFall = 0.85
	maxRise = 1.05
	// targetWait is how long an overloaded store wants beginnings to wait. With no queue
	// at all, it would stand idle whenever fewer than usual came.
	targetWait = 50 * time.Millisecond
	// For each period that the wait is above its target, the cutoff falls by levelGain. For each
	// period by which the wait has grown since the last move, it falls by trendGain.
	levelGain = 0.05
	trendGain = 0.15
	// At the start of an overload the store takes the share that it has lately served, within these.
	minFirstShare, maxFirstShare = 0.25, 0.9
	// After calmPeriods without a queue it may rise by maxCalmRise.
	calmPeriods = 3
	maxCalmRise = 1.5
	// Clients send a refused request again after minRetry at the soonest, and have
	// mostly given up after maxRetry.
	minRetry, maxRetry = 400 * time.Millisecond, time.Minute
	// A store follows the lowest of its peers down to minFollowPercent of the second lowest.
	minFollowPercent = 60
	// minCutoff keeps a store that has stood still from needing long to open up again.
	minCutoff = Ranks / 128
	// narrowPerTick bounds the refusals that count as narrow, since their clients may come
	// again at once. The burst is for the first moments of an overload, before the stores agree.
	narrowPerTick, narrowBurst = 256, 1 << 15
)

// A Cutoff is what a store tells its peers: how many ranks it needs to refuse for its own
// sake, and how many it does refuse. Both are zero unless there is an overload.
type Cutoff struct{ Own, InForce Rank }

// A cutoff finds the first rank that a store refuses. It is a proportional and integral
// controller of the wait for admission, as PIE is for a router's queue.
type cutoff struct {
	own, inForce Rank
	// Ranks below admitted have lately been let in by some peer.
	admitted Rank
	narrow   int // How many more refusals may count as narrow.

	// past has admitted as it was in each period, from when the store last became overloaded.
	past []pastCutoff

	periodEnd time.Duration
	// These are of this period. queued is summed over its ticks.
	arrived, served, queued, ticks int
	// These are means for a period, which follow the last few.
	arrivals, capacity float64
	peak               float64 // The capacity when there was last a queue.
	lastWait           time.Duration
	calm               int // Periods in a row with hardly a wait.
}

type pastCutoff struct {
	from     timestamp.TS
	admitted Rank
}

func newCutoff() cutoff {
	return cutoff{own: Ranks, inForce: Ranks, admitted: Ranks, narrow: narrowBurst}
}

// narrowly reports whether a refusal of rank counts as narrow.
func (c *cutoff) narrowly(rank Rank) bool {
	if rank >= c.admitted || c.narrow == 0 {
		return false
	}
	c.narrow--
	return true
}

// refusedBefore reports whether the transaction that began at start has probably been
// refused with ServerIsBusy, and is only now being sent again.
//
// Such a prewrite must not be let in, even once there is room. Clients back off for each
// request by itself, so the transaction's other prewrites will come seconds earlier or
// later. Its locks would be in everyone's way for that long, and then mostly expire.
func (c *cutoff) refusedBefore(rank Rank, start, now timestamp.TS) bool {
	if len(c.past) == 0 || start > now.Add(-minRetry) {
		return false
	}
	i := sort.Search(len(c.past), func(i int) bool { return c.past[i].from > start })
	return i > 0 && rank >= c.past[i-1].admitted
}

// remember notes the cutoff for the transactions that begin from now on.
func (c *cutoff) remember(now timestamp.TS) {
	if n := len(c.past); n == 0 && c.admitted < Ranks || n > 0 && c.past[n-1].admitted != c.admitted {
		c.past = append(c.past, pastCutoff{now, c.admitted})
	}
	for len(c.past) > 1 && c.past[1].from < now.Add(-maxRetry) || len(c.past) == 1 && c.past[0].admitted == Ranks {
		c.past = c.past[1:]
	}
}

// tick is told how many beginnings are waiting, and whether one has waited too long for a burst.
func (c *cutoff) tick(now time.Duration, queued int, overdue bool, peers []Cutoff) {
	c.queued, c.ticks = c.queued+queued, c.ticks+1
	if now >= c.periodEnd {
		c.adjust(overdue)
		c.periodEnd, c.arrived, c.served, c.queued, c.ticks = now+period, 0, 0, 0, 0
	}
	lowest, second, highest := c.own, Ranks, Rank(0)
	for _, p := range peers {
		own := Ranks - min(p.Own, Ranks-minCutoff)
		lowest, second = min(lowest, own), min(second, max(lowest, own))
		highest = max(highest, Ranks-min(p.InForce, Ranks))
	}
	c.inForce = min(c.own, second)
	if second < Ranks {
		c.inForce = min(c.inForce, max(lowest, second*minFollowPercent/100))
	}
	// The margin is for the stores that are not our peers, and for news that is on its way.
	highest = max(highest, c.inForce)
	c.admitted = min(max(highest+highest/8, c.admitted-c.admitted/16), Ranks)
	c.narrow = min(c.narrow+narrowPerTick, narrowBurst)
}

// adjust ends a period.
func (c *cutoff) adjust(overdue bool) {
	c.arrivals += (float64(c.arrived) - c.arrivals) / 2
	c.capacity += (float64(c.served) - c.capacity) / 4
	wait := time.Duration(float64(period) * float64(c.queued/c.ticks) / max(c.capacity, 1))
	trend := wait - c.lastWait
	c.lastWait = wait
	if c.inForce == Ranks {
		if overdue {
			c.calm, c.peak = 0, c.capacity
			c.own = Rank(float64(Ranks) * min(max(c.capacity/max(c.arrivals, 1), minFirstShare), maxFirstShare))
		}
		return
	}
	if wait < targetWait/4 {
		c.calm++
	} else {
		c.calm, c.peak = 0, c.capacity
	}
	factor := 1 + (levelGain*float64(targetWait-wait)-trendGain*float64(trend))/float64(period)
	factor = min(max(factor, maxFall), maxRise)
	if c.calm >= calmPeriods {
		// Far fewer are coming than it could take, or it would have a queue. Perhaps the overload is over.
		factor = min(max(c.peak/max(c.arrivals, 1), maxRise), maxCalmRise)
	}
	from := c.own
	if factor < 1 && wait > targetWait {
		from = c.inForce // Our own may have drifted far above what we have really been letting in.
	}
	c.own = min(max(Rank(float64(from)*factor), minCutoff), Ranks)
}
