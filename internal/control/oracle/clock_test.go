package oracle

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

func TestBatchesAscendWithinOneMillisecondAndBelowTheMark(t *testing.T) {
	random, wall := rand.New(rand.NewPCG(1, 1)), time.Unix(1e9, 0)
	floor := timestamp.At(wall)
	c, last, refused := newClock(floor, floor.Add(window), 0), floor, 0
	for i := range 200_000 {
		elapsed := time.Duration(i) * 100 * time.Microsecond
		if random.IntN(20_000) == 0 {
			wall = wall.Add(time.Duration(random.IntN(11)-5) * time.Hour)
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
