package sequence

import (
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// maxSpareAge keeps the oracle's shedding of an overload, which it applies to start timestamps, nearly current.
// Stores also take a start for the time of sending, when they hold new parts back for a claim or a transfer.
const maxSpareAge = 20 * time.Millisecond

// Spares are start timestamps that a writer has taken beforehand. A transaction that has read nothing needs its start
// only as a name, so it need not wait for one. A writer orders one spare for each that it tries to take. It then has
// as many as it uses in a round trip to the oracle, and wastes few.
type Spares struct{ stack []spare }

type spare struct {
	ts   timestamp.TS
	came time.Time
}

// Add keeps a timestamp that has just come, unless it is shed. That one would be refused even once the overload was over.
func (s *Spares) Add(ts timestamp.TS, now time.Time) {
	if s.expire(now); !ts.Shed() {
		s.stack = append(s.stack, spare{ts, now})
	}
}

// Take returns the newest spare, or zero if there is none.
func (s *Spares) Take(now time.Time) (ts timestamp.TS) {
	if s.expire(now); len(s.stack) > 0 {
		ts, s.stack = s.stack[len(s.stack)-1].ts, s.stack[:len(s.stack)-1]
	}
	return ts
}

func (s *Spares) expire(now time.Time) {
	for len(s.stack) > 0 && now.Sub(s.stack[0].came) > maxSpareAge {
		s.stack = s.stack[1:]
	}
}
