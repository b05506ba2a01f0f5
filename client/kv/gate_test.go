package kv

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAGateHoldsCallsBackOnlyWhileTheProcessIsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const places, calls = 16, 2000
		var busy atomic.Bool
		var entered atomic.Int64
		var all sync.WaitGroup
		g := &gate{places: places, limit: places, busy: busy.Load}
		// No call ends before its context, as if its range were dead.
		burst := func(ctx context.Context, want int64) {
			t.Helper()
			entered.Store(0)
			for range calls {
				all.Go(func() {
					if g.enter(ctx) == nil {
						defer g.leave()
						entered.Add(1)
						<-ctx.Done()
					}
				})
			}
			if time.Sleep(time.Second + gateTick/2); entered.Load() != want {
				t.Errorf("with busy=%t, %d calls have begun, want %d", busy.Load(), entered.Load(), want)
			}
		}
		for _, want := range []int64{calls, places + int64(time.Second/gateTick/busyTicks), calls} {
			ctx, cancel := context.WithCancel(t.Context())
			busy.Store(want < calls)
			burst(ctx, want)
			cancel()
			all.Wait()
			time.Sleep(2 * gateTick)
		}
		g.mu.Lock()
		defer g.mu.Unlock()
		if g.underWay != 0 || g.limit != places || g.pacing {
			t.Errorf("at rest, %d of %d places are taken", g.underWay, g.limit)
		}
	})
}
