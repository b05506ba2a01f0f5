package window

import (
	"slices"
	"time"
)

const (
	firstPlaces, leastPlaces = 1024, 16
	// A call may take longer than the best that has been seen by one part in slackShare of the time to its deadline, within these bounds,
	// or twice that best. On 400 shared machines the median swings between 200 and 600 ms with no queue that a writer could shorten.
	slackShare, leastSlack, maxSlack = 5, 500 * time.Millisecond, 1500 * time.Millisecond
	// That slack may be used by at most maxQueued calls. A fast writer would otherwise open 100,000, which no store has room for.
	maxQueued = 4096
	// A round in which the cluster refuses one call in refusedShare halves that number, down to leastQueued. It then grows by regainedPerSecond.
	refusedShare, leastQueued, regainedPerSecond = 20, 1024, 256
	// The size is set anew after each round, which lasts for roundTime and has roundCalls, or else lasts for maxRoundTime.
	roundTime, roundCalls, maxRoundTime = 100 * time.Millisecond, 8, time.Second
	// keptCalls of a round are enough for its medians.
	keptCalls = 128
	// A round makes room for at most maxGrowth times the calls that were open, and for at least half of them.
	maxGrowth = 8
	// sparePlaces come on top of each round's size. That is worth most to the smallest window, so writers tend to equal shares.
	sparePlaces = 2
	// Places that quick calls have not needed go at this rate in each round, down to firstPlaces.
	fading = 0.97
)

// A size says how many calls may be open. It is a pure core.
//
// Behind a bottleneck, a call's time is in proportion to the calls that were open when it began. So each call that ends tells
// how many may be open for it to have taken just its target time. The size is the median of those, which a dead range or a few large calls do not move.
type size struct {
	places int
	best   time.Duration // The least median of a round, or zero before the first.
	slack  time.Duration // The last round's median.
	cut    float64       // What the cluster's refusals have taken off maxQueued.

	roundBegan time.Time
	calls      []call // A sample of the round's.
	ended      int
	refused    int
	// slow is the round with the most calls open, of the latest that were slow and took about as long. It is zero if the last was not slow.
	slow struct {
		among float64
		took  time.Duration
	}
}

// A call is one that has ended.
type call struct {
	among                   int
	took, allowed           time.Duration
	failed, refused, lapsed bool
}

func (c call) slack() time.Duration {
	if c.allowed <= 0 {
		return maxSlack
	}
	return min(max(c.allowed/slackShare, leastSlack), maxSlack)
}

// lapse returns for how long a call holds its place.
func (s *size) lapse() time.Duration { return 2 * (s.best + max(s.best, s.slack, leastSlack)) }

// room returns how many times as many calls could have been open beside c.
func (s *size) room(c call) float64 {
	target := s.best + max(s.best, c.slack())
	if c.allowed > 0 {
		target = max(min(target, c.allowed/2), 2*s.best)
	}
	took := float64(max(c.took, 1))
	room := min(float64(target)/took, float64(2*s.best)/took+(maxQueued-s.cut)/float64(c.among), maxGrowth)
	if c.failed {
		return min(room, 0.5)
	}
	return room
}

func (s *size) observe(c call, now time.Time) {
	if s.roundBegan.IsZero() {
		s.roundBegan = now
	}
	if stuck := c.failed && c.lapsed; !stuck {
		s.sample(c)
	}
	if lasted := now.Sub(s.roundBegan); lasted >= maxRoundTime || lasted >= roundTime && s.ended >= roundCalls || s.ended >= s.places {
		s.endRound(lasted)
		s.roundBegan, s.calls, s.ended, s.refused = now, s.calls[:0], 0, 0
	}
}

func (s *size) sample(c call) {
	s.refused += count(c.refused)
	if s.ended++; len(s.calls) < keptCalls {
		s.calls = append(s.calls, c)
	} else if s.ended%4 == 0 {
		s.calls[s.ended/4%keptCalls] = c
	}
}

func (s *size) endRound(lasted time.Duration) {
	if len(s.calls) == 0 { // Calls that were stuck count only if no others have ended.
		s.places = max(s.places/2, leastPlaces)
		return
	}
	took := time.Duration(s.median(func(c call) float64 { return float64(c.took) }))
	sound := s.median(func(c call) float64 { return float64(count(c.failed)) }) == 0
	if sound && (s.best == 0 || took < s.best) {
		s.best = max(took, 1)
	}
	s.slack = time.Duration(s.median(func(c call) float64 { return float64(c.slack()) }))
	if s.cut = max(s.cut-regainedPerSecond*lasted.Seconds(), 0); s.refused >= max(s.ended/refusedShare, roundCalls) {
		s.cut = maxQueued - max((maxQueued-s.cut)/2, leastQueued)
	}
	const slow, relief = 0.8, 3
	room, among := s.median(s.room), s.median(func(c call) float64 { return float64(c.among) })
	switch alike := max(took, s.slow.took)-min(took, s.slow.took) < s.slow.took/4; {
	case room >= slow || !sound:
		s.slow.among = 0
	case among <= s.slow.among/relief && alike || s.slow.among > 0 && among <= leastPlaces:
		// Far fewer calls take just as long, so this writer's own are not the cause. The cluster has become slower, or more distant.
		s.best, s.slow.among = took, 0
	case among >= s.slow.among || !alike:
		s.slow.among, s.slow.took = among, took
	}
	fitting := int(s.median(func(c call) float64 { return float64(c.among) * s.room(c) })) + sparePlaces
	if room >= 1 {
		s.places = max(fitting, int(fading*float64(s.places)), min(s.places, firstPlaces))
	} else {
		s.places = max(min(fitting, s.places+sparePlaces), min(s.places, int(among))/2, leastPlaces)
	}
}

func count(b bool) int {
	if b {
		return 1
	}
	return 0
}

func (s *size) median(of func(call) float64) float64 {
	values := make([]float64, 0, keptCalls)
	for _, c := range s.calls {
		values = append(values, of(c))
	}
	slices.Sort(values)
	return values[len(values)/2]
}
