package backfill

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

const (
	// A sum that makes no progress asks once in each stallInterval whether its node is
	// cut off, and ends once it has been told so stallVerdicts times in a row.
	stallInterval = time.Second
	stallVerdicts = 3
)

type progressKey struct{}

// WithProgress returns a context whose reads set progressed whenever a store has read something for them, though it found no change.
func WithProgress(ctx context.Context, progressed *atomic.Bool) context.Context {
	return context.WithValue(ctx, progressKey{}, progressed)
}

// UnlessCutOff runs sum, and ends it with the error of cutOff if it stalls while that keeps giving one.
// cutOff should give one only if another node could do better, since all that has been counted is lost.
func UnlessCutOff(ctx context.Context, cutOff func(context.Context) error, sum func(context.Context) (change.Sum, error)) (change.Sum, error) {
	var progressed atomic.Bool
	var verdict error
	var watch sync.WaitGroup
	ctx, cancel := context.WithCancel(WithProgress(ctx, &progressed))
	watch.Go(func() {
		for verdicts := 0; sleep.For(ctx, stallInterval); {
			var err error
			if !progressed.Swap(false) {
				err = cutOff(ctx)
			}
			if err == nil {
				verdicts = 0
			} else if verdicts++; verdicts == stallVerdicts && ctx.Err() == nil {
				verdict = err
				cancel()
			}
		}
	})
	total, err := sum(ctx)
	cancel()
	if watch.Wait(); err != nil && verdict != nil {
		return change.Sum{}, verdict
	}
	return total, err
}

func noteProgress(ctx context.Context) {
	if progressed, ok := ctx.Value(progressKey{}).(*atomic.Bool); ok {
		progressed.Store(true)
	}
}
