package store

import (
	"sync/atomic"
	"time"

	"github.com/rangefeed/rangefeed/internal/version"
)

const (
	// The delay is a mean over about loopMemory. No tick counts for more than maxTickDelay, so one stall is soon forgotten.
	loopMemory, maxTickDelay = 500 * time.Millisecond, 100 * time.Millisecond
	// A store is idle once it has applied no write between so many reports.
	idleReports = 3
)

// A loopDelay is how long an input has lately waited for the loop. Ticks show it, since they come through the inbox at known times.
type loopDelay struct {
	usual         atomic.Int64
	written, idle atomic.Uint64
}

// observe takes how late a tick is, and the time since the last. Only the loop calls it.
func (l *loopDelay) observe(late, elapsed time.Duration) {
	change := min(max(late, 0), maxTickDelay) - l.get()
	l.usual.Add(int64(float64(change) * float64(min(elapsed, maxTickDelay)) / float64(loopMemory)))
}

func (l *loopDelay) get() time.Duration { return time.Duration(l.usual.Load()) }

// amidWrites takes a count of what has been written. It returns zero for an idle store, which may be busy with splits or moves, but delays nobody.
func (l *loopDelay) amidWrites(written uint64) time.Duration {
	if l.written.Swap(written) != written {
		l.idle.Store(0)
	} else if l.idle.Add(1) >= idleReports {
		return 0
	}
	return l.get()
}

// loopDelayMicros is for a report to control.
func (s *store) loopDelayMicros(written uint64) uint32 {
	if s.node.Version.Active() < version.Fourth {
		return 0
	}
	return uint32(s.loopDelay.amidWrites(written).Microseconds())
}

func (p *process) currentLoopDelay() time.Duration {
	if s := p.current.Load(); s != nil {
		return s.loopDelay.get()
	}
	return 0
}
