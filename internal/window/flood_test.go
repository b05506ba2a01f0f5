// With this many goroutines and timers in a bubble, the race detector fails a check of its own.

//go:build !race

package window

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rangefeed/rangefeed/internal/sleep"
)

// flood offers so many calls in each tick, and returns the most that have waited and been open at the end of one.
func (l *load) flood(eachTick int, length time.Duration) (waiting, open int) {
	w := l.windows[0]
	for range length / tick {
		for i := range eachTick {
			l.all.Go(func() { l.call(i) })
		}
		time.Sleep(tick)
		w.steps.Await(func() { waiting, open = max(waiting, w.waiting()), max(open, w.open.Len()) })
	}
	return waiting, open
}

func TestAFloodKeepsFewCallsOpenOrWaiting(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const peak, ticksPerSecond = 8000, int(time.Second / tick)
		b := &bottleneck{perSecond: peak}
		b.trip.Store(int64(10 * time.Millisecond))
		l := newLoad(1, 10*time.Second, b)
		defer l.all.Wait()
		l.flood(3*peak/ticksPerSecond, 1250*time.Millisecond)
		l.ok.Store(0)
		waiting, open := l.flood(3*peak/ticksPerSecond, time.Second)
		if waiting > peak/2 || open > maxQueued*3/2 || l.ok.Load() < peak*95/100 {
			t.Errorf("amid the flood %d calls waited, %d were open and %d succeeded", waiting, open, l.ok.Load())
		}
		l.flood(peak/2/ticksPerSecond, 2*time.Second)
		l.refused.Store(0)
		if l.flood(2*floodLine, tick); l.refused.Load() > 0 {
			t.Errorf("%d calls were refused after the flood", l.refused.Load())
		}
		if l.all.Wait(); l.refused.Load()+l.timedOut.Load() > 0 {
			t.Errorf("of a later burst, %d calls were refused and %d timed out", l.refused.Load(), l.timedOut.Load())
		}
	})
}

// The cluster has room for so many calls, and spends half a call's work on each that it refuses.
func TestTheClustersRefusalsShrinkTheWindow(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const peak, room, ticksPerSecond = 6000, 2500, int(time.Second / tick)
		b := &bottleneck{perSecond: 2 * peak}
		w := New()
		var all sync.WaitGroup
		defer all.Wait()
		var inside, succeeded atomic.Int64
		call := func() {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			p, err := w.Enter(ctx)
			if err != nil {
				return
			}
			if b.book(); inside.Load() >= room {
				time.Sleep(100 * time.Millisecond)
				p.Leave(Refused)
				return
			}
			inside.Add(1)
			time.Sleep(b.book())
			inside.Add(-1)
			succeeded.Add(1)
			p.Leave(Succeeded)
		}
		for i := range 5 * ticksPerSecond {
			if i == 3*ticksPerSecond {
				succeeded.Store(0)
			}
			for range 2 * peak / ticksPerSecond {
				all.Go(call)
			}
			time.Sleep(tick)
		}
		if rate := succeeded.Load() / 2; rate < peak*95/100 {
			t.Errorf("%d calls a second succeed", rate)
		}
	})
}

// A fault holds up nearly all calls for a while, and the others are slow.
func TestAShortOutageIsNoFlood(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const eachTick, lasts = 1000, 900 * time.Millisecond
		l := newLoad(1, 10*time.Second, nil)
		from := time.Now().Add(300 * time.Millisecond)
		l.serve = func(ctx context.Context, call int) bool {
			if rest := time.Until(from.Add(lasts)); rest < lasts {
				sleep.For(ctx, min(rest, time.Duration(call+1)*50*time.Millisecond))
			}
			return sleep.For(ctx, 15*time.Millisecond)
		}
		waiting, _ := l.flood(eachTick, 1500*time.Millisecond)
		if l.all.Wait(); waiting < floodLine || l.refused.Load() > 0 {
			t.Errorf("%d calls waited, and %d were refused", waiting, l.refused.Load())
		}
	})
}
