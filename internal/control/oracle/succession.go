package oracle

import (
	"fmt"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A reckoning carries the oracle's ceiling forward by one node's monotonic clock, so that
// a successor believes no more of the wall clock than its predecessor would. It is a pure core.
type reckoning struct {
	seen uint64 // The ceiling of the last record that was observed.
	// The ceiling was at least this when the monotonic clock read at.
	ceiling timestamp.TS
	at      time.Duration
}

// observe takes in the record as this node has it. That may be long out of date, as after
// a pause. So it lowers the reckoning only if the wall clock shows that it is recent.
func (k *reckoning) observe(r *pb.OracleRecord, wall time.Time, elapsed time.Duration) {
	if r.Ceiling == k.seen {
		return
	}
	recent := timestamp.TS(r.Mark).Time().Sub(wall).Abs() <= 2*window
	if k.seen = r.Ceiling; recent || timestamp.TS(r.Ceiling) > k.ceiling.Add(elapsed-k.at) {
		k.ceiling, k.at = timestamp.TS(r.Ceiling), elapsed
	}
}

// save records, beside the mark, how far a successor may believe the wall clock.
func (c *clock) save(r *pb.OracleRecord) {
	r.Ceiling, r.UnprovenMillis = uint64(timestamp.At(c.ceiling)), c.unproven.Milliseconds()
}

// succeed returns the clock that follows the record's, without its mark. A node that is no
// witness has not heard an oracle since it started. It cannot tell a long outage from a wrong
// clock, and either mistake would put commits in the wrong hours, so then it returns an error.
func (k reckoning) succeed(r *pb.OracleRecord, witness bool, wall time.Time, elapsed time.Duration) (clock, error) {
	floor, ceiling := timestamp.TS(r.Mark), timestamp.TS(r.Ceiling)
	c := newClock(floor, floor, elapsed)
	c.unproven = time.Duration(r.UnprovenMillis) * time.Millisecond
	var passed time.Duration
	if witness {
		passed = max(k.ceiling.Add(elapsed-k.at).Sub(ceiling), 0)
		ceiling = ceiling.Add(passed)
	} else {
		ceiling = max(ceiling, floor.Add(MaxOutage-c.unproven))
	}
	c.ceiling = max(ceiling, floor).Time()
	c.believe(timestamp.TS(r.Confirmed))
	if wall.After(c.ceiling) {
		if !witness {
			return clock{}, fmt.Errorf("the cluster last ran at %s, and control's clocks say that it is now %s: if they are wrong, correct them; "+
				"if they are right, run `rangefeed clock confirm TIME` with the present time", floor.Time().Format(time.RFC3339), wall.UTC().Format(time.RFC3339))
		}
		c.base = c.base.Add(max(passed-window, 0))
	} else if wall.After(c.base) {
		c.base = c.base.Add(min(passed, wall.Sub(c.base))) // This much is proven.
	}
	c.physical(wall, elapsed)
	c.unproven += min(max(floor.Time().Sub(wall), 0), window) // The jump to the mark is a gain too.
	// No oracle has seen the time pass since the mark was written, a window below it.
	c.gained = c.base.Sub(floor.Time()) + window
	return c, nil
}

// boundLead keeps a successor's timestamps within maxLead of the wall clock, by having it wait for the rest
// of its jump. After a cold start they begin that far ahead, and so above all that a restore may have lost.
func (c *clock) boundLead(wall time.Time, cold bool) {
	shift := wall.Add(maxLead).Sub(c.base)
	switch {
	case shift < -2*window: // Failovers cannot cause that. The wall clock is behind, and no short wait would help.
		return
	case shift < 0:
		shift, c.opens = max(shift, -window), timestamp.At(c.base)
	case !cold:
		return
	}
	c.base, c.gained, c.unproven = c.base.Add(shift), max(c.gained+shift, 0), max(c.unproven+shift, 0)
}

// firstMark returns the mark that goes with a successor's claim.
func (c *clock) firstMark(wall time.Time) timestamp.TS {
	start := timestamp.At(c.base)
	return max(c.last, start.Add(window/2), min(timestamp.At(wall), start).Add(window))
}
