package push

import (
	"slices"
	"time"
)

const (
	// A lock is pushed once it is ageFactor times as old as locks usually get, within these
	// bounds. The upper one leaves a push the other half of the two seconds that we promise.
	ageFactor      = 2.5
	minAge, maxAge = 60 * time.Millisecond, time.Second
	// What is usual is the median of the first maxLives locks committed in the last period.
	// Fewer than minLives say nothing, and then pushes are few whatever their age.
	period             = 250 * time.Millisecond
	minLives, maxLives = 5, 1024
	// Fewer than sureLives may all have waited for one hot key, so they can only double the age. In a
	// large cluster, whose checkpoint has no time to spare, that goes for the leeway of clients too.
	sureLives = 16
	// The time of a slow call is forgotten callFade times as slowly as time passes.
	callFade = 8
)

// An age follows how long locks usually live, and says how old one must be to be pushed.
//
// If it were a constant, a cluster that grew slower would push every lock, and those pushes
// would slow it further. The median is not moved by the few locks that need pushing.
type age struct {
	time.Duration
	least time.Duration
	// seen is the age without regard to least, which only keeps the first push from locks that are not old at all.
	seen      time.Duration
	lives     []time.Duration
	periodEnd time.Duration
	// callTime is how long the slowest calls of pushes have taken of late. The checkpoint follows those, and not the mean.
	callTime time.Duration
}

func (a *age) observeCall(took time.Duration) { a.callTime = max(a.callTime, min(took, maxAge/2)) }

// mostPatience is maxAge, less the time that a push now takes: its own call, and the one before it.
// The cost of pushing may so double, but no more.
func (a *age) mostPatience() time.Duration { return max(maxAge-2*a.callTime, maxAge/2) }

// patience is how long a lock is left alone.
func (a *age) patience() time.Duration { return min(a.Duration, a.mostPatience()) }

// patienceOnceSeen is patience for a lock that has outlived a whole gap between fences. They have not missed
// that one, so its life can be compared with the usual, and it holds the checkpoint back.
func (a *age) patienceOnceSeen() time.Duration { return min(max(a.seen, a.least/2), a.patience()) }

// between is the time between two pushes of a lock. Where fences are far apart, the pushes that gain are those just after one.
func (a *age) between(sinceFence time.Duration) time.Duration {
	if sinceFence < a.seen {
		return min(a.seen, a.patience()) / 2
	}
	return a.patience() / 2
}

func (a *age) observe(life time.Duration) {
	if len(a.lives) < maxLives {
		a.lives = append(a.lives, life)
	}
}

func (a *age) tick(now, elapsed time.Duration) {
	a.callTime = max(a.callTime-elapsed/callFade, 0)
	if now < a.periodEnd {
		return
	}
	var usual time.Duration
	if len(a.lives) >= minLives {
		slices.Sort(a.lives)
		if usual = min(a.lives[len(a.lives)/2], maxAge); len(a.lives) < sureLives && a.least > minAge {
			usual = min(usual, time.Duration(2*float64(max(a.seen, minAge))/ageFactor))
		}
	}
	// It falls by degrees, since a period in which few locks end may be a stall.
	a.seen = min(max(time.Duration(ageFactor*float64(usual)), a.seen*3/4, minAge), maxAge)
	borneOut := a.seen
	if len(a.lives) < sureLives {
		borneOut = min(borneOut, 2*max(a.Duration, minAge))
	}
	a.Duration = min(max(borneOut, a.least), maxAge)
	a.lives, a.periodEnd = a.lives[:0], now+period
}
