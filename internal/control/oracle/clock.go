package oracle

import (
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	// MaxCount is the most timestamps that one request may take.
	MaxCount = uint32(timestamp.ShedFrom)
	// headroom is the part of the window below the mark that time may not enter.
	// It leaves 26 million timestamps for while a slow disk raises the mark.
	headroom = 100 * time.Millisecond
	// A batch of up to smallCount never waits for room. It would take four million such
	// requests a second to use timestamps faster than time makes them.
	smallCount = 64
	// maxBatchLead is how far ahead of the physical time a larger batch may put them.
	maxBatchLead = 2 * time.Millisecond
	// A lead under smallLead comes from failovers, and is given up at a tenth of
	// real time. A larger one comes from a wrong clock, and at a thousandth.
	smallLead = 5 * time.Second
)

// A clock hands out one epoch's timestamps. It is a pure core.
//
// Timestamps follow the wall clock. While that is behind them they keep advancing
// by the monotonic clock, so that locks still expire, but a little slower, so that
// the wall clock catches up.
type clock struct {
	last timestamp.TS // Handed out, or below all that will be.
	mark timestamp.TS // Durable. Invariant: last <= mark.
	// The physical time was base when the monotonic clock read baseAt.
	base   time.Time
	baseAt time.Duration
}

func newClock(floor, mark timestamp.TS, elapsed time.Duration) clock {
	return clock{last: floor, mark: mark, base: floor.Time(), baseAt: elapsed}
}

// physical returns the time that timestamps should now show.
func (c *clock) physical(wall time.Time, elapsed time.Duration) timestamp.TS {
	step, loss := elapsed-c.baseAt, time.Duration(1000)
	if c.base.Sub(wall) < smallLead {
		loss = 10
	}
	c.base, c.baseAt = c.base.Add(step-step/loss), elapsed
	if wall.After(c.base) {
		c.base = wall
	}
	return timestamp.At(c.base)
}

// take returns the last of count consecutive timestamps, or false if that would pass
// the mark. About the first good of them may begin transactions, and the rest are shed.
func (c *clock) take(count, good uint32, physical timestamp.TS) (timestamp.TS, bool) {
	last := c.peek(count, good, physical)
	if last > c.mark {
		return 0, false
	}
	c.last = last
	return last, true
}

// hasRoom reports whether a large batch may be taken now. A millisecond has room for only
// one of the largest, so without this a client could move timestamps ahead of real time.
// It could also use up the headroom, which the stores need while the mark is being raised.
func (c *clock) hasRoom(count uint32, physical timestamp.TS) bool {
	return c.peek(count, count, physical) < min(physical.Add(maxBatchLead), c.mark.Add(-headroom/2))
}

// peek returns the last of the next count timestamps. They share one millisecond, as
// TiKV's clients assume. A batch that is partly shed is placed across the start of that zone.
func (c *clock) peek(count, good uint32, physical timestamp.TS) timestamp.TS {
	first := max(c.last+1, min(physical, c.mark.Add(-headroom)))
	millisecond, rest := first-first.Logical(), timestamp.TS(count-1)
	switch {
	case good < count:
		first = max(first, millisecond+timestamp.ShedFrom-timestamp.TS(good))
	case first.Logical() < timestamp.ShedTo && first.Logical()+rest >= timestamp.ShedFrom:
		first = millisecond + timestamp.ShedTo
	}
	if next := millisecond.Add(time.Millisecond); first+rest >= next {
		return next + rest
	}
	return first + rest
}

// shedding reports whether this millisecond has no good timestamp left below the zone that is shed.
func (c *clock) shedding(physical timestamp.TS) bool { return c.last >= physical && c.last.Shed() }
