package oracle

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestBatchesAscendWithinOneMillisecondAndBelowTheMark(t *testing.T) {
	random, wall := rand.New(rand.NewPCG(1, 1)), time.Unix(1e9, 0)
	floor := timestamp.At(wall)
	c, last, refused := newClock(floor, floor.Add(window), 0), floor, 0
	for i := range 200_000 {
		elapsed := time.Duration(i) * 100 * time.Microsecond
		if random.IntN(20_000) == 0 {
			wall = wall.Add(time.Duration(random.IntN(11)-5) * time.Hour)
			c.believe(timestamp.At(wall.Add(elapsed + MaxStep)))
		}
		physical, count := c.physical(wall.Add(elapsed), elapsed), 1+random.Uint32N(MaxCount)
		if random.IntN(2000) == 0 {
			c.mark = max(c.mark, max(physical, c.last).Add(window))
		}
		ts, ok := c.take(count, count, physical)
		if !ok {
			refused++
			continue
		}
		if first := ts - timestamp.TS(count-1); first <= last || ts > c.mark || first.Time() != ts.Time() {
			t.Fatalf("after %s, and with the mark at %s, got %s to %s", last, c.mark, first, ts)
		}
		last = ts
	}
	if refused == 0 {
		t.Error("the mark was never reached")
	}
}

func TestTimeKeepsPassingWhileTheWallClockIsBehind(t *testing.T) {
	for _, c := range []struct{ lead, atLeast, atMost time.Duration }{
		{5 * time.Hour, 5*time.Hour - 100*time.Millisecond, 5 * time.Hour},
		{time.Second, 0, 0}, // As after a failover.
	} {
		wall := time.Unix(1e9, 0)
		clock := newClock(timestamp.At(wall.Add(c.lead)), timestamp.Max, 0)
		var lead time.Duration
		for elapsed := time.Duration(0); elapsed <= time.Minute; elapsed += time.Millisecond {
			lead = clock.physical(wall.Add(elapsed), elapsed).Time().Sub(wall.Add(elapsed))
		}
		if lead < c.atLeast || lead > c.atMost {
			t.Errorf("a lead of %s is %s after a minute", c.lead, lead)
		}
	}
}

// run reads a clock four times a second, with the wall clock off by offset, and returns how far
// timestamps are ahead of real time at the end. Real time began at epoch.
func run(c *clock, length time.Duration, offset func(elapsed time.Duration) time.Duration) (lead time.Duration) {
	for elapsed, end := c.baseAt, c.baseAt+length; elapsed <= end; elapsed += raiseInterval {
		lead = c.physical(epoch.Add(elapsed+offset(elapsed)), elapsed).Time().Sub(epoch.Add(elapsed))
	}
	return lead
}

func by(offset time.Duration) func(time.Duration) time.Duration {
	return func(time.Duration) time.Duration { return offset }
}

var epoch = time.Unix(1e9, 0)

func TestNoWallClockTakesTimestampsFarAheadOrKeepsThemThere(t *testing.T) {
	const length = 2 * time.Hour
	for name, offset := range map[string]func(time.Duration) time.Duration{
		"a leap of a year":         by(365 * 24 * time.Hour),
		"a leap of five minutes":   by(5 * time.Minute),
		"a leap that is believed":  by(MaxStep - time.Second),
		"a clock that runs double": func(elapsed time.Duration) time.Duration { return elapsed },
		"a step every minute":      func(elapsed time.Duration) time.Duration { return elapsed.Truncate(time.Minute) / 6 },
		"a clock that swings":      func(elapsed time.Duration) time.Duration { return elapsed%time.Minute - 10*time.Second },
		"a clock that is behind":   by(-24 * time.Hour),
	} {
		c := newClock(timestamp.At(epoch), timestamp.Max, 0)
		lead := run(&c, length, offset)
		if lead.Abs() > MaxStep+length/1000 {
			t.Errorf("after %s, timestamps are %s ahead", name, lead)
		}
		if leap := c.takeLeap(); leap < lead-minLeap {
			t.Errorf("after %s, timestamps have gained %s, and only %s is to be recorded", name, lead, leap)
		}
		if lead := run(&c, 10*time.Minute, by(0)); lead != 0 {
			t.Errorf("ten minutes after %s was corrected, timestamps are %s ahead", name, lead)
		}
	}
}

func TestASuccessorBelievesOnlyWhatSomeMonotonicClockBearsOut(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for _, c := range []struct {
		name             string
		witness, refused bool
		gap, offset      time.Duration // How long there was no oracle, and how wrong the wall clock then is.
		lead             time.Duration
	}{
		{name: "a failover", witness: true, gap: 2 * time.Second},
		{name: "a day without a quorum", witness: true, gap: 24 * time.Hour},
		{name: "a failover with a wrong clock", witness: true, gap: 2 * time.Second, offset: 5 * time.Minute},
		{name: "a day without a quorum, and a wrong clock", witness: true, gap: 24 * time.Hour, offset: year},
		{name: "a short outage", gap: MaxOutage + window},
		{name: "a long outage", gap: 7 * 24 * time.Hour, refused: true},
		{name: "a restart with a wrong clock", gap: time.Minute, offset: 2 * MaxOutage, refused: true},
		{name: "a restart with a clock that is a little wrong", gap: time.Minute, offset: MaxOutage / 2, lead: MaxOutage / 2},
		{name: "a restart with a clock that is behind", gap: 10 * time.Minute, offset: -year, lead: window - 10*time.Minute},
	} {
		record := func(at time.Duration) *pb.OracleRecord {
			return &pb.OracleRecord{Mark: uint64(timestamp.At(epoch.Add(at + window))), Ceiling: uint64(timestamp.At(epoch.Add(at + MaxStep)))}
		}
		var k reckoning
		var elapsed time.Duration
		if c.witness {
			k.observe(record(-raiseInterval), epoch.Add(-raiseInterval), -raiseInterval)
			elapsed = c.gap
		}
		wall := epoch.Add(c.gap + c.offset)
		k.observe(record(0), wall, elapsed) // The last mark is applied only once there is a quorum again.
		next, err := k.succeed(record(0), c.witness, wall, elapsed)
		if (err != nil) != c.refused {
			t.Errorf("%s: %v", c.name, err)
		}
		if err != nil {
			continue
		}
		if lead := next.base.Sub(epoch.Add(c.gap)); lead != c.lead {
			t.Errorf("%s: timestamps are %s ahead, want %s", c.name, lead, c.lead)
		}
		if leap := next.takeLeap(); leap != c.gap+c.lead {
			t.Errorf("%s: a leap of %s is recorded, want %s", c.name, leap, c.gap+c.lead)
		}
		if lead := run(&next, 11*MaxOutage, func(time.Duration) time.Duration { return c.gap - elapsed }); lead != c.gap-elapsed {
			t.Errorf("%s: timestamps do not come back to a clock that is right", c.name)
		}
	}
}

func TestRestartsOnClocksThatLeapAgainAndAgainDoNotAddUp(t *testing.T) {
	const leap = 50 * time.Minute
	// Only a clock that is right at the restart, and so behind the mark, leaves room for a later leap.
	for name, atRestart := range map[string]bool{"before each restart": true, "after each restart": false} {
		c := newClock(timestamp.At(epoch), timestamp.Max, 0)
		for offset := leap; offset <= 10*leap; offset += leap {
			wall := epoch.Add(c.baseAt)
			if atRestart {
				wall = wall.Add(offset)
			}
			if next, err := restart(c, wall, 0); err == nil {
				c = next
			}
			if lead := run(&c, time.Minute, by(offset)); lead > MaxOutage+2*time.Minute {
				t.Fatalf("after leaps %s, of %s in all, timestamps are %s ahead", name, offset, lead)
			}
		}
		if lead := run(&c, 11*MaxOutage, by(0)); lead != 0 {
			t.Errorf("long after leaps %s, timestamps are %s ahead", name, lead)
		}
	}
}

// The clocks stay wrong, so no lead wears off, and each leap looks like an outage.
func TestRestartsThatAreHoursApartOnClocksThatStayWrongDoNotAddUp(t *testing.T) {
	const leap, uptime = 50 * time.Minute, 10 * time.Hour
	c := newClock(timestamp.At(epoch), timestamp.Max, 0)
	for offset := leap; offset <= 10*leap; offset += leap {
		if next, err := restart(c, epoch.Add(c.baseAt+offset), 0); err == nil {
			c = next
		}
		if lead := run(&c, uptime, by(offset)); lead > MaxOutage+MaxStep+2*c.baseAt/1000 {
			t.Fatalf("after %s, and leaps of %s in all, timestamps are %s ahead", c.baseAt, offset, lead)
		}
	}
}

func TestALeadThatHasWornOffLeavesTheWholeHourForOutages(t *testing.T) {
	c, err := restart(newClock(timestamp.At(epoch), timestamp.Max, 0), epoch.Add(50*time.Minute), 0)
	if run(&c, 10*MaxOutage, by(0)); err != nil || c.unproven != 0 {
		t.Errorf("%s are still used: %v", c.unproven, err)
	}
}

// restart returns the clock of a node that has just started, after c has written its last mark.
func restart(c clock, wall time.Time, confirmed timestamp.TS) (clock, error) {
	r := &pb.OracleRecord{Mark: uint64(timestamp.At(c.base).Add(window)), Confirmed: uint64(confirmed)}
	c.save(r)
	return reckoning{}.succeed(r, false, wall, c.baseAt)
}

func TestTheHourForOutagesIsEarnedBackByTimeOrAConfirmation(t *testing.T) {
	const outage = 50 * time.Minute
	c := newClock(timestamp.At(epoch), timestamp.Max, 0)
	var down time.Duration
	for i, step := range []struct {
		uptime             time.Duration
		confirmed, refused bool
	}{
		{}, {uptime: 600 * time.Hour, refused: true}, {uptime: 100 * time.Hour}, {refused: true}, {confirmed: true}, {},
	} {
		run(&c, step.uptime, by(down))
		wall := epoch.Add(c.baseAt + down + outage)
		var confirmed timestamp.TS
		if step.confirmed {
			confirmed = timestamp.At(wall.Add(MaxStep))
		}
		next, err := restart(c, wall, confirmed)
		if (err != nil) != step.refused {
			t.Fatalf("restart %d: %v", i, err)
		} else if err == nil {
			c, down = next, down+outage
		}
	}
}

func TestAnOutageThatANodeHasSeenPassUsesNoneOfTheHour(t *testing.T) {
	r := &pb.OracleRecord{Mark: uint64(timestamp.At(epoch.Add(window))), Ceiling: uint64(timestamp.At(epoch.Add(MaxStep)))}
	var k reckoning
	k.observe(r, epoch, 0)
	if c, err := k.succeed(r, true, epoch.Add(MaxOutage), MaxOutage); err != nil || c.unproven != 0 {
		t.Errorf("it has used %s: %v", c.unproven, err)
	}
}

func TestLargeBatchesLeaveTheStoresHalfOfTheHeadroomWhileTheMarkIsStuck(t *testing.T) {
	floor := timestamp.At(time.Unix(1e9, 0))
	c, late := newClock(floor, floor.Add(window), 0), floor.Add(2*window)
	for c.hasRoom(smallCount+1, late) {
		if _, ok := c.take(smallCount+1, smallCount+1, late); !ok {
			t.Fatal("large batches have reached the mark")
		}
	}
	if left := c.mark.Sub(c.last); left < headroom/2 {
		t.Errorf("%s is left", left)
	}
}

func TestOnlyWhatTheLimiterRefusesIsShed(t *testing.T) {
	random, now := rand.New(rand.NewPCG(2, 2)), timestamp.At(time.Unix(1e9, 0))
	c, shed := newClock(now, timestamp.Max, 0), 0
	for i := range 20_000 {
		count := 1 + random.Uint32N(5000)
		good := count
		if overloaded := i%2 == 0 && i > 10_000; overloaded {
			now, good = max(now, c.last-c.last.Logical()).Add(time.Millisecond), random.Uint32N(count)
		} else if c.shedding(now) {
			good = 0
		}
		last, _ := c.take(count, good, now)
		for n := range count {
			ts := last - timestamp.TS(count-1-n)
			if ts.Shed() != (n >= good) {
				t.Fatalf("of %d timestamps with %d good ones, number %d has the counter %d", count, good, n, ts.Logical())
			}
		}
		shed += int(count - good)
	}
	if shed == 0 {
		t.Error("nothing was shed")
	}
}

func TestABatchThatFillsTheZoneDoesNotKeepLaterTimestampsFromBeingShed(t *testing.T) {
	const zone = uint32(timestamp.ShedTo - timestamp.ShedFrom)
	now := timestamp.At(time.Unix(1e9, 0))
	for _, count := range []uint32{zone, zone + 1, MaxCount - 1} {
		c := newClock(now, timestamp.Max, 0)
		if c.take(count, 0, now); c.shedding(now) {
			t.Errorf("after a batch of %d, those who are owed timestamps must wait for the next zone to end", count)
		}
		if ts, _ := c.take(1, 0, now); !ts.Shed() || ts.Sub(now) > time.Millisecond {
			t.Errorf("after a batch of %d, a refused timestamp is %s ahead and has the counter %d", count, ts.Sub(now), ts.Logical())
		}
	}
}

func TestSmallBatchesThatAreShedDoNotRunTheClockAhead(t *testing.T) {
	now := timestamp.At(time.Unix(1e9, 0))
	c := newClock(now, timestamp.Max, 0)
	for range 2000 {
		c.take(smallCount, 0, now)
	}
	if lead := c.last.Sub(now); lead > 2*maxBatchLead {
		t.Errorf("it is %s ahead", lead)
	}
}
