package oracle

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// Oracles follow each other at random, and some begin from the disks of long ago.
func TestNoSeriesOfFailoversPutsTimestampsBeyondTheReachOfARestore(t *testing.T) {
	const step = 10 * time.Millisecond
	random, wall := rand.New(rand.NewPCG(3, 3)), epoch
	backup := &pb.OracleRecord{Mark: uint64(timestamp.At(epoch)), Ceiling: uint64(timestamp.At(epoch.Add(MaxStep)))}
	r, latest := backup, timestamp.TS(0)
	for range 500 {
		cold := random.IntN(4) == 0
		if cold && random.IntN(2) == 0 {
			r = backup
		}
		var k reckoning
		k.observe(r, wall, 0)
		c, err := k.succeed(r, !cold, wall, 0)
		if err != nil {
			t.Fatal(err)
		}
		c.boundLead(wall, cold)
		if c.mark = c.firstMark(wall); c.first() <= latest {
			t.Fatalf("an oracle begins at %s, and %s has been handed out", c.first(), latest)
		}
		for elapsed, life := step, time.Duration(random.IntN(200))*step; elapsed <= life; elapsed += step {
			wall = wall.Add(step)
			physical := c.physical(wall, elapsed)
			if elapsed%raiseInterval == 0 {
				c.mark = max(c.mark, c.now(physical).Add(window))
			}
			if physical < c.opens {
				if elapsed > window+window/8 {
					t.Fatalf("an oracle is still waiting after %s", elapsed)
				}
				continue
			}
			ts, ok := c.take(1, 1, physical)
			if lead := ts.Time().Sub(wall); !ok || ts <= latest || lead > maxLead {
				t.Fatalf("after %s came %s, which is %s ahead", latest, ts, lead)
			}
			latest = ts
		}
		r, wall = &pb.OracleRecord{Mark: uint64(c.mark)}, wall.Add(step)
		c.save(r)
	}
}

func TestASuccessorDoesNotWaitForAClockThatIsWrong(t *testing.T) {
	c := newClock(timestamp.At(epoch.Add(time.Minute)), timestamp.Max, 0)
	if c.boundLead(epoch, true); c.physical(epoch, 0) < c.opens {
		t.Errorf("it waits until %s", c.opens)
	}
}

func TestAnOracleThatInheritsALeadAnswersOnceTheClockHasCaughtUp(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	o := New(Config{Quorum: startQuorum(t), Address: "127.0.0.1:1", Log: slog.New(slog.DiscardHandler)})
	var wg sync.WaitGroup
	defer wg.Wait()
	defer cancel()
	mark := timestamp.At(time.Now().Add(maxLead + window))
	err := o.record.Update(ctx, func(r *pb.OracleRecord) error {
		r.Epoch, r.Holder, r.Mark, r.Ceiling = 1, o.cfg.Address, uint64(mark), uint64(mark.Add(MaxStep))
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	wg.Go(func() { o.Run(ctx, func(context.Context) {}) })
	// The oracle's clock was read before ours, so a busy machine only shortens the lead.
	ts, err := o.Next(ctx, 1)
	if lead := time.Until(ts.Time()); err != nil || ts <= mark || lead > maxLead+maxBatchLead {
		t.Errorf("after a mark of %s came %s, which is %s ahead: %v", mark, ts, lead, err)
	}
}
