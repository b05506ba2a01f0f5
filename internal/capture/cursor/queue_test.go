package cursor

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// queuedStores answer every scan, but only after it has waited behind other scans.
type queuedStores struct {
	History
	wait time.Duration
}

func (q queuedStores) Scan(ctx context.Context, keys backfill.Keys, from, until timestamp.TS, emit func(change.Block) error) error {
	if !sleep.For(ctx, q.wait) {
		return ctx.Err()
	}
	return q.History.Scan(ctx, keys, from, until, emit)
}

func TestManyReplaysAllGoOnBehindALongQueueOfScans(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readers, limit = 32, 8 * time.Second
		w := newWorld(t, 1<<20)
		from := w.now
		w.commit(1, "a")
		w.subscribe(w.now)
		cfg := w.source.cfg
		// Even one at a time, all readers would have had an answer within the limit.
		cfg.History = queuedStores{w, 3 * scanPatience * cfg.ReplayPatience}
		source := NewSource(cfg)

		ctx, cancel := context.WithTimeout(t.Context(), limit)
		defer cancel()
		var served atomic.Int32
		var all sync.WaitGroup
		for range readers {
			c := source.Open(Request{From: from, Until: w.now})
			defer c.Close()
			all.Go(func() {
				if _, err := c.Next(ctx); err == nil {
					served.Add(1)
				}
			})
		}
		all.Wait()
		if n := served.Load(); n < readers {
			t.Errorf("%d of %d readers got something in %s, from stores that answer every scan", n, readers, limit)
		}
	})
}
