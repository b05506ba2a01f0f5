package store

import "time"

const (
	// A cluster of minCadenceStores or more has a period of periodPerStore for each, up to maxPeriod.
	// That is an eighth of the time between its beats, or less.
	minCadenceStores          = 50
	periodPerStore, maxPeriod = 60 * time.Microsecond, 6 * time.Millisecond
	// burstTurns can be saved up, so that a few commits in a quiet cluster never wait.
	burstTurns = 16
	// The cadence ends once the store has sent nothing for quietPeriods.
	quietPeriods = 4
)

// A cadence has a store of a large cluster take one turn in each period, once it would otherwise take more.
//
// Such a store has so many peers that its frames arrive one at a time. Each would wake several threads, and cost a turn and
// often a sync, though all of them together are within the pacer's budget. See journal/fewer-turns.md.
type cadence struct {
	paidAt time.Time // When there will have been a period for each turn that has sent something.
	until  time.Time
}

func periodFor(stores int) time.Duration {
	if stores < minCadenceStores {
		return 0
	}
	return min(time.Duration(stores)*periodPerStore, maxPeriod)
}

// endTurn reports whether the next turn should begin a period after this one did.
func (c *cadence) endTurn(now time.Time, period time.Duration, sent bool) bool {
	if sent {
		owed := min(max(c.paidAt.Sub(now), 0), burstTurns*period) + period
		c.paidAt = now.Add(owed)
		if owed > burstTurns*period || now.Before(c.until) {
			c.until = now.Add(quietPeriods * period)
		}
	}
	return now.Before(c.until)
}
