package tikv

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/rangefeed/rangefeed/internal/throttle"
)

const (
	// A turn is for so many requests, and so many streams for each core have one in a turn of the loop.
	turnRequests, turnsPerCore = 512, 1
	// A stream is busy if it has needed a turn in this busyPeriod or the last. Up to streamsPerCore take none.
	busyPeriod, streamsPerCore = time.Second, 8
	// With over calmStreams open, so many for each core go on to reply in a round of the scheduler.
	calmStreams, repliesPerCore = 256, 4
)

// turns throttle the streams, so that many of them cannot take the CPU from the store's loop.
//
// A goroutine that has requests to decode runs for 10 ms at a time. Behind
// a hundred of those the loop would run once a second, and so would every step of a push. And the loop must
// queue or refuse all that they decode. So if many streams are busy, only a few decode for each turn of
// the loop, and only turnRequests each. The slower the loop is, the less it is then given.
//
// A few streams are never held back. The commits that end an overload are on them, behind its prewrites.
//
// One turn of the loop can also answer thousands of unary calls, each of which has a goroutine. Those
// would all run before its next turn, and it would wait among them for the ledger. So they take turns too.
type turns struct {
	decoding, replying *throttle.Throttle
	maxBusy            int // How many streams may be busy before they take turns.

	mu           sync.Mutex
	period       int64
	busy, before int // In this period, and in the last.
}

// A turn is one stream's.
type turn struct {
	requests int
	period   int64 // In which it last began.
}

// firstTurn is partly used, or streams that each brought a little less than a turn's worth would never wait.
func firstTurn() turn { return turn{requests: rand.N(turnRequests)} }

func newTurns(cores int, awaitLoop func()) *turns {
	return &turns{
		decoding: throttle.New(turnsPerCore*cores, awaitLoop), replying: throttle.New(repliesPerCore*cores, nil),
		maxBusy: streamsPerCore * cores,
	}
}

// due is called before each request of a stream, and reports whether the stream must first take a turn.
func (ts *turns) due(t *turn, began time.Time) bool {
	if t.requests++; t.requests < turnRequests {
		return false
	}
	t.requests = 0
	return ts.crowded(t, time.Since(began))
}

// take waits for a turn to decode, which lasts until the loop has come round.
func (ts *turns) take() { ts.decoding.Wait(context.Background(), 1) }

// takeToReply waits for a turn to reply.
func (ts *turns) takeToReply() { ts.replying.Wait(context.Background(), 1) }

// crowded counts t's stream as busy, and reports whether so many are busy that they must take turns.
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
	return max(ts.busy, ts.before) > ts.maxBusy
}
