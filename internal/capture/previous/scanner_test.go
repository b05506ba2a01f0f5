package previous

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rangefeed/rangefeed/internal/capture/cursor"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A scriptedScan has one change at each timestamp, whose previous value names it.
type scriptedScan struct {
	cursor.Cursor
	at, stuckAt timestamp.TS
	err         error
	open        int
}

func (c *scriptedScan) Open(req cursor.Request) cursor.Cursor {
	c.at = req.From
	c.open++
	return c
}

func (c *scriptedScan) Close() { c.open-- }

func (c *scriptedScan) Next(ctx context.Context) (cursor.Batch, error) {
	if c.err != nil {
		return cursor.Batch{}, c.err
	}
	if c.at == c.stuckAt {
		<-ctx.Done()
		return cursor.Batch{}, ctx.Err()
	}
	c.at++
	return cursor.Batch{Changes: change.Block{}.Append(change.Change{TS: c.at, Key: []byte("k"), Value: fmt.Append(nil, c.at)})}, nil
}

func TestAScannerServesOnlyALongBacklogAndGivesUpAScanThatIsStuck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scan, checkpoint := &scriptedScan{stuckAt: 12}, timestamp.TS(0).Add(time.Minute)
		s := NewScanner(scan, cursor.Request{}, func() timestamp.TS { return checkpoint })
		expect := func(why string, ts timestamp.TS, found bool, wait time.Duration, open int) {
			t.Helper()
			began := time.Now()
			values := s.Take(t.Context(), []change.Record{change.Block{}.Append(change.Change{TS: ts, Key: []byte("k")}).First()})
			if found != (len(values) == 1) || found && string(values[0]) != fmt.Sprint(ts) || time.Since(began) != wait || scan.open != open {
				t.Fatalf("%s: got %q after %s, with %d scans open", why, values, time.Since(began), scan.open)
			}
		}
		s.LookedUp(minLookups - 1)
		expect("a short backlog", 10, false, 0, 0)
		s.LookedUp(1)
		expect("a long one", 11, true, 0, 1)
		expect("the next change", 12, true, 0, 1)
		expect("a range is stuck", 13, false, scanPatience, 0)
		s.LookedUp(minLookups)
		expect("it is too soon for another", 14, false, 0, 0)
		s.LookedUp(minLookups * (failureFactor - 1))
		expect("another begins", 20, true, 0, 1)
		scan.err = &timestamp.TooOldError{}
		expect("it has failed", 21, false, 0, 0)
		scan.err = nil
		s.LookedUp(minLookups * failureFactor * failureFactor)
		expect("a third begins", 30, true, 0, 1)
		expect("the feed is nearly live", checkpoint.Add(-time.Second), false, 0, 0)
	})
}
