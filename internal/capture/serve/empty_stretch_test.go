package serve_test

import (
	"context"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/capture/serve"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/lab/stall"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// An emptyStretch takes some time to read ranges that have no rows, and then finds that one leader has moved.
type emptyStretch struct {
	*world
	takes time.Duration
}

func (e emptyStretch) Rows(ctx context.Context, keys backfill.Keys, at timestamp.TS, emit func(change.Block) error) error {
	if !sleep.For(ctx, e.takes) {
		return ctx.Err()
	}
	if err := backfill.Pause(ctx, 0); err != nil {
		return err
	}
	return e.world.Rows(ctx, keys, at, emit)
}

func TestASnapshotCrossesRangesWithoutRowsWhileLeadersMove(t *testing.T) {
	t.Parallel()
	const turn = 200 * time.Millisecond
	w := newWorld(t)
	at := w.commit(put("z", "last"))
	f := w.start(unsharded, func(c *serve.Config) { c.ScanTurn, c.History = turn, emptyStretch{w, turn / 2} })
	l := f.feed("snapshot=true&from=%s&until=%[1]s", at)
	for watch := stall.Start(t); l.next().Type != "row"; {
		if watch.Elapsed() > 25*turn {
			t.Fatalf("no row has come in %s, though the stretch takes %s to read", 25*turn, turn/2)
		}
	}
}
