package serve_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/capture/serve"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// tardyStores answers the first lookup only once a third has been asked for, and finds the second too large.
type tardyStores struct {
	serve.History
	asked *atomic.Int32
	third chan struct{}
}

func (s tardyStores) Originals(ctx context.Context, changes []change.Record, at timestamp.TS) ([][]byte, error) {
	switch s.asked.Add(1) {
	case 1:
		<-s.third
	case 2:
		return nil, backfill.ErrTooLarge
	case 3:
		close(s.third)
	}
	return s.History.Originals(ctx, changes, at)
}

func TestARollingSnapshotsLookupsOverlapAndItsChangesStayInOrder(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	for key := range 200 {
		w.commit(put(fmt.Sprint("k", key), fmt.Sprint(key)))
	}
	write := sync.OnceFunc(func() {
		for i := range 400 {
			w.commit(put(fmt.Sprint("k", i*7%200), strings.Repeat("x", 30<<10)))
		}
	})
	node := w.start(change.Partition{Of: 1}, func(cfg *serve.Config) {
		cfg.ScanTurn, cfg.Heartbeat = 8*time.Millisecond, 10*time.Minute // No queue is sent for its age.
		cfg.History = tardyStores{busyStores{cfg.History, write}, new(atomic.Int32), make(chan struct{})}
	})
	copied := w.newCopy(backfill.Keys{})
	var last timestamp.TS
	for got, err := range w.read(w.dial(client.Config{Silence: time.Hour}, node), client.Options{From: &copied.from, Rolling: true}).Changes(testContext(t)) {
		if copied.take(must(got, err)); got.Row {
			continue
		} else if got.TS <= last {
			t.Fatalf("a change at %d has followed one at %d", got.TS, last)
		}
		if last = got.TS; len(copied.changes) == 400 {
			break
		}
	}
	copied.checkWhole(last)
}
