package subscriber

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/rangefeed/rangefeed/internal/sleep"
)

// silenceChecks is how many checks in a row must find a stream silent.
const silenceChecks = 6

// A silence tells when a store has sent nothing for too long.
//
// It counts checks, and not time. When this process is paused or starved of CPU, a
// plain timer fires before the frames that are waiting have been read. Every stream
// would then be broken and every range subscribed again, just when we can least afford it.
type silence struct {
	// checks is -1 while we are busy with a frame, and so not listening.
	checks atomic.Int32
}

func (s *silence) busy()   { s.checks.Store(-1) }
func (s *silence) listen() { s.checks.Store(0) }

// heard takes any bytes for a sign of life, since one frame can need longer than the limit to cross a narrow link.
func (s *silence) heard() {
	if checks := s.checks.Load(); checks > 0 {
		s.checks.CompareAndSwap(checks, 0)
	}
}

// await returns true once we have listened in vain for about limit, and false if ctx ends first.
func (s *silence) await(ctx context.Context, limit time.Duration) bool {
	for sleep.For(ctx, limit/silenceChecks) {
		checks := s.checks.Load()
		if checks >= silenceChecks {
			return true
		}
		if checks >= 0 {
			s.checks.CompareAndSwap(checks, checks+1)
		}
	}
	return false
}
