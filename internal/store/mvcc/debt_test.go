package mvcc

import (
	"fmt"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

func TestSweepsFollowWhatIsWritten(t *testing.T) {
	const days, retention = 30, 24 * time.Hour
	for _, c := range []struct{ bytes, daily, least, most int }{
		{600e6, 1e6, days - 1, days + 1}, // No garbage stays for longer than another retention.
		{600e6, 800e6, 3 * days, 5 * days},
		{600e6, 60e9, 9 * days, 10 * days},
		{1e6, 1e4, 9 * days, 10 * days},
	} {
		var d Debt
		sweeps, now := 0, timestamp.At(time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC))
		for range days * 24 * 60 {
			now = now.Add(time.Minute)
			d.Wrote(Version{TS: now, Kind: Put}, c.daily/(24*60), now)
			if horizon := now.Add(-retention); d.Due(uint64(c.bytes), now, horizon, now) {
				d.BeginSweep(horizon)
				d.EndSweep(d.Owed(now, horizon), 0)
				sweeps++
			}
		}
		if sweeps < c.least || sweeps > c.most {
			t.Errorf("%+v: %d sweeps", c, sweeps)
		}
	}
}

func TestASweepReadsOnlyTheBlocksOfKeysThatHaveChanged(t *testing.T) {
	const rows, changed = 50_000, 10
	e, w := openPebble(t), Writer{}
	write := func(step int, ts timestamp.TS) {
		for row := 0; row < rows; row += step {
			w.Write(e, Version{Key: fmt.Appendf(nil, "%06d", row), TS: ts, Kind: Put, Value: make([]byte, 250)})
		}
		e.Commit()
	}
	write(1, 10*second)
	write(rows/changed, 100*second)
	e.Compact(t.Context())
	blocks := func() int64 { cache := e.DB().Metrics().BlockCache; return cache.Hits + cache.Misses }
	before := blocks()
	found, err := FindGarbage(e, span.Span{}, 50*second, 200*second, rows)
	check(t, err)
	if read := blocks() - before; len(found.Garbage) != changed || read > 10*changed {
		t.Errorf("it has found %d versions in %d blocks of about 1,600", len(found.Garbage), read)
	}
}
