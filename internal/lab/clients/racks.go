package clients

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/history"
)

const churners, churnPause = 16, 10 * time.Millisecond

// Churn moves, merges and splits ranges, many at once, until ctx ends.
func (w *Workload) Churn(ctx context.Context) {
	operators := &crowd{w: w, ctx: ctx}
	operators.every(churners, churnPause, func(_ context.Context, dice *rand.Rand) {
		w.reshapeBy(ctx, dice, pick(dice, "move", "move", "merge", "split"))
	})
	operators.Wait()
}

// AwaitCheckpoint waits for some consumer of all keys to pass a fresh timestamp, and
// reports whether one did. The others may be stalling on purpose.
func (w *Workload) AwaitCheckpoint(what string) bool {
	var target history.TS
	return w.Await(what, func(ctx context.Context) (err error) {
		if target == 0 {
			if target, err = w.timestamp(ctx); err != nil {
				return err
			}
		}
		if checkpoint := w.checkpoint(); checkpoint < target {
			return fmt.Errorf("it is at %d, short of %d", checkpoint, target)
		}
		return nil
	})
}

// checkpoint returns the highest of those standing consumers that wait for every range.
func (w *Workload) checkpoint() (highest history.TS) {
	for _, c := range w.standing {
		if _, checkpoint := c.position(); c.Covers(w.keys.all()) {
			highest = max(highest, checkpoint)
		}
	}
	return highest
}
