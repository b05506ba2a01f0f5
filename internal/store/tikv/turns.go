package tikv

import (
	"runtime"
	"sync"
	"time"
)

const (
	// A turn is for so many requests, and so many streams for each core have one in a round.
	turnRequests, turnsPerCore = 512, 2
	// A stream is busy if it has needed a turn in this busyPeriod or the last. Up to streamsPerCore take none.
	busyPeriod, streamsPerCore = time.Second, 8
)

// turns keep many busy streams from taking the loop's time.
//
// Go has no priorities, and a goroutine that has requests to decode runs for 10 ms at a time. Behind
// a hundred of those the loop would run once a second, and so would every step of a push. So if many
// streams are busy, only a few decode in each round of the scheduler, and only turnRequests each.
//
// A few streams are never held back. The commits that end an overload are on them, behind its prewrites.
type turns struct {
	places chan struct{}
	calm   int // How many streams may be busy before they take turns.

	mu           sync.Mutex
	period       int64
	busy, before int // In this period, and in the last.
}

// A turn is one stream's.
type turn struct {
	requests int
	period   int64 // In which it last began.
}

func newTurns(cores int) *turns {
	return &turns{places: make(chan struct{}, turnsPerCore*cores), calm: streamsPerCore * cores}
}

// take is called before each request of a stream. It holds a place only while it waits for a core, and never while it waits for the client.
func (ts *turns) take(t *turn, began time.Time) {
	if t.requests++; t.requests < turnRequests {
		return
	}
	if t.requests = 0; ts.crowded(t, time.Since(began)) {
		ts.places <- struct{}{}
		runtime.Gosched()
		<-ts.places
	}
}

func (ts *turns) crowded(t *turn, now time.Duration) bool {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	switch period := 1 + int64(now/busyPeriod); {
	case period == ts.period+1:
		ts.period, ts.before, ts.busy = period, ts.busy, 0
	case period > ts.period:
		ts.period, ts.before, ts.busy = period, 0, 0
	}
	if t.period != ts.period {
		t.period = ts.period
		ts.busy++
	}
	return max(ts.busy, ts.before) > ts.calm
}
