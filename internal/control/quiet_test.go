package control_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/beat"
	"github.com/rangefeed/rangefeed/internal/control"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// Control's own periodic timestamps, on the oracle's node and on the others, must not end the rest.
func TestWithoutClientsAllStoresGetTheSameFencesAndRest(t *testing.T) {
	const restingBeats = 8 // Longer than the interval of any such timestamps.
	f := start(t, 3, 3, control.Config{})
	ctx, rested := context.WithCancel(bounded(t))
	defer rested()
	var stores sync.WaitGroup
	var mu sync.Mutex
	reached, met := map[timestamp.TS]int{}, false
	for _, store := range f.stores {
		stores.Go(func() {
			inARow := 0
			store.Link.SetDelay(store.ID, 0)
			store.Link.Fences().Run(ctx, func(fence timestamp.TS, next time.Duration) {
				mu.Lock()
				defer mu.Unlock()
				if next == beat.RestGap {
					inARow++
				} else if next == beat.Gap(pb.Pace_PACE_LIGHT, len(f.stores)) { // Else a beat was late, and the store has asked.
					inARow = 0
				}
				if inARow >= restingBeats {
					reached[fence]++
				}
				if reached[fence] == len(f.stores) {
					met = true
					rested()
				}
			})
		})
	}
	if stores.Wait(); !met {
		t.Errorf("the stores never shared a fence after %d resting beats", restingBeats)
	}
}

func TestAScatterMovesABoundedNumberOfChunksAtOnce(t *testing.T) {
	f := start(t, 1, 16, control.Config{})
	ctx, done := context.WithCancel(bounded(t))
	var watcher sync.WaitGroup
	most := 0
	watcher.Go(func() {
		for sleep.For(ctx, time.Millisecond) {
			most = max(most, f.world.Moving())
		}
	})
	err := f.admin.SplitAndScatter(ctx, keys(2999)...)
	done()
	if watcher.Wait(); err != nil || most == 0 || most > 128 {
		t.Errorf("up to %d ranges moved at once, and the scatter ended with %v", most, err)
	}
}
