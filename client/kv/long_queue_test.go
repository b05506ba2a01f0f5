package kv

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rangefeed/rangefeed/internal/sleep"
)

func TestABusyProcessFinishesSomeCallsThoughItsQueueOutlastsTheirDeadlines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The process can finish 160 calls a second, and is offered 500.
		const places, takes, every, deadline, settling = 16, 100 * time.Millisecond, 2 * time.Millisecond, time.Second, 5 * time.Second
		g, began := gateOf(places, func() bool { return true }), time.Now()
		var all sync.WaitGroup
		var inTime atomic.Int64
		for ; time.Since(began) < 2*settling; time.Sleep(every) {
			counts := time.Since(began) > settling && time.Since(began) < 2*settling-deadline
			all.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), deadline)
				defer cancel()
				if place, err := g.enter(ctx); err == nil {
					defer g.leave(place)
					if sleep.For(ctx, takes) && counts {
						inTime.Add(1)
					}
				}
			})
		}
		all.Wait()
		if possible := places * int64((settling-deadline)/takes); inTime.Load() < possible/2 {
			t.Errorf("%d calls ended in time, of %d that could have", inTime.Load(), possible)
		}
	})
}
