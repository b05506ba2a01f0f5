package kv

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

func TestAGateHoldsCallsBackOnlyWhileTheProcessIsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const places, calls = 16, 2000
		var busy atomic.Bool
		var entered atomic.Int64
		var all sync.WaitGroup
		g := gateOf(places, busy.Load)
		// No call ends before its context, as if its range were dead.
		burst := func(ctx context.Context, want int64) {
			t.Helper()
			entered.Store(0)
			for range calls {
				all.Go(func() {
					if place, err := g.enter(ctx); err == nil {
						defer g.leave(place)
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
		if g.underWay != 0 || g.limit != places || g.overtaken != 0 || g.pacing {
			t.Errorf("at rest, %d of %d places are taken", g.underWay, g.limit)
		}
	})
}

func TestCallsThatWaitDoNotStopTheOthersOfABusyProcess(t *testing.T) {
	for name, c := range map[string]struct{ tick, call, stuck time.Duration }{
		"stuck for good":                 {0, 5 * time.Millisecond, time.Hour},
		"stuck for good, slow scheduler": {100 * time.Millisecond, 400 * time.Millisecond, time.Hour},
		"stuck anew":                     {0, 5 * time.Millisecond, 2 * time.Second},
		"stuck anew, slow scheduler":     {100 * time.Millisecond, 400 * time.Millisecond, 2 * time.Second},
	} {
		for where, setbacks := range map[string]bool{"at a dead range": true, "in their own code": false} {
			t.Run(name+", "+where, func(t *testing.T) {
				if !setbacks && c.tick > 0 && knownbug.Expected(t, "In a Go process whose cores are busy, transactions of `kv.Open`'s client that wait in your own code hold up new ones", "would have with none stuck") {
					return
				}
				synctest.Test(t, func(t *testing.T) { waitBesideOthers(t, c.tick, c.call, c.stuck, setbacks) })
			})
		}
	}
}

func waitBesideOthers(t *testing.T, tick, brief, stuck time.Duration, setbacks bool) {
	const places, callers, lasting = 16, 32, 10 * time.Second
	ctx, cancel := context.WithTimeout(t.Context(), lasting)
	defer cancel()
	g := gateOf(places, func() bool {
		time.Sleep(tick)
		return true
	})
	var all sync.WaitGroup
	call := func(takes time.Duration, ended *atomic.Int64) {
		for place, err := g.enter(ctx); err == nil; place, err = g.enter(ctx) {
			sleep.For(ctx, takes)
			g.leave(place)
			ended.Add(1)
		}
	}
	var ended atomic.Int64
	all.Go(func() {
		for setbacks && sleep.For(ctx, busyPause) {
			g.noteSetback()
		}
	})
	for range callers {
		all.Go(func() { call(stuck, new(atomic.Int64)) })
		all.Go(func() { call(brief, &ended) })
	}
	all.Wait()
	time.Sleep(time.Second)
	if alone := int64(places * lasting / brief); ended.Load() < alone/2 {
		t.Errorf("%d calls have ended, and %d would have with none stuck", ended.Load(), alone)
	}
}

func TestAProcessThatIsBusyWithItsOwnCallsLetsInNoMoreThanItEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const places, work, lasting = 16, 20 * time.Millisecond, 10 * time.Second
		ctx, cancel := context.WithTimeout(t.Context(), lasting)
		defer cancel()
		g := gateOf(places, func() bool {
			time.Sleep(work)
			return true
		})
		var all sync.WaitGroup
		core, most := make(chan struct{}, 1), 0
		for range 700 {
			all.Go(func() {
				if place, err := g.enter(ctx); err == nil {
					core <- struct{}{}
					time.Sleep(work)
					g.mu.Lock()
					most = max(most, g.underWay)
					g.mu.Unlock()
					<-core
					g.leave(place)
				}
			})
		}
		if all.Wait(); most > 2*places {
			t.Errorf("%d calls were under way", most)
		}
	})
}
