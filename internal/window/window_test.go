package window

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rangefeed/rangefeed/internal/sleep"
)

// A bottleneck serves so many calls a second in their order, also those whose callers have gone.
type bottleneck struct {
	perSecond int
	trip      atomic.Int64

	mu     sync.Mutex
	freeAt time.Time
}

// book returns how soon one more call will have been served.
func (b *bottleneck) book() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	if now := time.Now(); b.freeAt.Before(now) {
		b.freeAt = now
	}
	b.freeAt = b.freeAt.Add(time.Second / time.Duration(b.perSecond))
	return time.Until(b.freeAt)
}

func (b *bottleneck) serve(ctx context.Context) bool {
	return sleep.For(ctx, b.book()+time.Duration(b.trip.Load()))
}

// A load is some writers' calls, counted by how they end.
type load struct {
	windows  []*Window
	deadline time.Duration
	serve    func(ctx context.Context, call int) bool

	all                         sync.WaitGroup
	ok, slow, refused, timedOut atomic.Int64
}

func newLoad(writers int, deadline time.Duration, b *bottleneck) *load {
	l := &load{deadline: deadline, serve: func(ctx context.Context, _ int) bool { return b.serve(ctx) }}
	for range writers {
		l.windows = append(l.windows, New())
	}
	return l
}

func (l *load) call(i int) {
	ctx, began := context.Background(), time.Now()
	if l.deadline > 0 {
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, l.deadline)
		defer cancel()
	}
	switch p, err := l.windows[i%len(l.windows)].Enter(ctx); {
	case errors.Is(err, ErrOverloaded):
		l.refused.Add(1)
	case err != nil || !l.serve(ctx, i):
		l.timedOut.Add(1)
		p.Leave(TimedOut)
	default:
		if l.ok.Add(1); time.Since(began) > 400*time.Millisecond {
			l.slow.Add(1)
		}
		p.Leave(Succeeded)
	}
}

// offer counts afresh, and returns the calls that have succeeded in each second.
func (l *load) offer(perSecond int, length time.Duration) int {
	for _, n := range []*atomic.Int64{&l.ok, &l.slow, &l.refused, &l.timedOut} {
		n.Store(0)
	}
	for i, end := 0, time.Now().Add(length); time.Now().Before(end); i++ {
		l.all.Go(func() { l.call(i) })
		time.Sleep(time.Second / time.Duration(perSecond))
	}
	return int(float64(l.ok.Load()) / length.Seconds())
}

func waitingIn(w *Window) (waiting int) {
	w.steps.Await(func() { waiting = w.waiting() })
	return waiting
}

func TestAnOverloadLeavesThePeakInTimeAndEndsWithItsCause(t *testing.T) {
	t.Parallel()
	const peak = 1000
	for _, c := range []struct {
		writers, factor int
		trip, deadline  time.Duration
	}{
		{1, 2, 10 * time.Millisecond, 3 * time.Second}, {12, 4, 30 * time.Millisecond, 3 * time.Second},
		{1, 4, 10 * time.Millisecond, 300 * time.Millisecond}, {3, 2, 300 * time.Millisecond, 3 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			b := &bottleneck{perSecond: peak}
			b.trip.Store(int64(c.trip))
			l := newLoad(c.writers, c.deadline, b)
			defer l.all.Wait()
			l.offer(peak/2, 2*time.Second)
			l.offer(c.factor*peak, 5*time.Second)
			if rate := l.offer(c.factor*peak, 10*time.Second); rate < peak*95/100 || l.timedOut.Load() > peak/10 {
				t.Errorf("%+v: %d calls a second ended in time, and %d in all timed out", c, rate, l.timedOut.Load())
			}
			l.offer(peak*6/10, 3*time.Second)
			if l.offer(peak*6/10, 2*time.Second); l.slow.Load()+l.refused.Load()+l.timedOut.Load() > 0 {
				t.Errorf("%+v: afterwards %d calls were slow, and %d refused", c, l.slow.Load(), l.refused.Load())
			}
		})
	}
}

func TestABurstOrACrowdOfLoopsIsServedWhole(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		callers, callsEach int
		deadline           time.Duration
	}{{20_000, 1, 0}, {20_000, 1, time.Minute}, {1500, 10, 3 * time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			l := newLoad(1, c.deadline, &bottleneck{perSecond: 1000})
			for range c.callers {
				l.all.Go(func() {
					for range c.callsEach {
						l.call(0)
					}
				})
			}
			if l.all.Wait(); l.ok.Load() != int64(c.callers*c.callsEach) {
				t.Errorf("%+v: %d calls were refused, and %d timed out", c, l.refused.Load(), l.timedOut.Load())
			}
		})
	}
}

func TestNeitherAStallNorALongerTripKeepsTheWindowSmall(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const rate = 1000
		b := &bottleneck{perSecond: 5 * rate}
		b.trip.Store(int64(20 * time.Millisecond))
		l := newLoad(1, 10*time.Second, b)
		defer l.all.Wait()
		l.offer(rate, 2*time.Second)
		b.mu.Lock()
		b.freeAt = time.Now().Add(3 * time.Second)
		b.mu.Unlock()
		if l.offer(rate, 6*time.Second); l.refused.Load()+l.timedOut.Load() > 0 {
			t.Errorf("a stall had %d calls refused", l.refused.Load())
		}
		b.trip.Store(int64(1200 * time.Millisecond))
		l.offer(rate, 15*time.Second)
		if got := l.offer(rate, 5*time.Second); got < rate*95/100 {
			t.Errorf("from far away, %d calls a second succeed", got)
		}
	})
}

func TestCallsThatAreStuckHoldUpNoOthers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l := newLoad(1, 5*time.Second, nil)
		defer l.all.Wait()
		l.serve = func(ctx context.Context, call int) bool {
			return sleep.For(ctx, map[bool]time.Duration{true: 10 * time.Millisecond, false: time.Hour}[call%10 == 0])
		}
		l.offer(1000, 6*time.Second)
		if rate := l.offer(1000, 6*time.Second); rate < 99 || l.slow.Load() > 0 {
			t.Errorf("of 100 sound calls a second, %d succeed, and %d in all are slow", rate, l.slow.Load())
		}
	})
}

func TestACallThatHasDoneWorkGoesAheadOfNewOnes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := New()
		var last *Place
		for range firstPlaces {
			last, _ = w.Enter(t.Context())
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		first := make(chan string, 2)
		for _, name := range []string{"new", "continued"} {
			go func() {
				if _, err := map[string]func(context.Context) (*Place, error){"new": w.Enter, "continued": w.Continue}[name](ctx); err == nil {
					first <- name
				}
			}()
			synctest.Wait()
		}
		last.Leave(Unmeasured)
		if synctest.Wait(); len(first) != 1 || <-first != "continued" {
			t.Error("the one free place has not gone to the call that continues")
		}
	})
}

// On shared machines the time of all calls swings and stalls, whatever a writer does.
func TestSwingsOfTheLatencyThatNoQueueCausesHoldNoCallBack(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l, began := newLoad(2, 10*time.Second, nil), time.Now()
		l.serve = func(ctx context.Context, call int) bool {
			takes := time.Duration([]int{80, 200, 600, 250, 900, 700, 180, 1200}[int(time.Since(began).Seconds())/2%8]) * time.Millisecond
			if call%10 == 0 { // Its store is slow.
				takes *= 4
			}
			return sleep.For(ctx, takes)
		}
		defer l.all.Wait()
		for range 32 {
			l.offer(3000, time.Second)
			for _, w := range l.windows {
				if waiting := waitingIn(w); waiting > 750 || l.refused.Load() > 0 {
					t.Errorf("after %s, %d calls wait and %d were refused", time.Since(began), waiting, l.refused.Load())
				}
			}
		}
	})
}

func TestACallEndsWithoutWaitingForOthers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w, resume := New(), make(chan struct{})
		p, _ := w.Enter(t.Context())
		go w.steps.Do(func() { <-resume })
		synctest.Wait()
		p.Leave(Succeeded) // The bubble fails if this waits.
		close(resume)
		open := -1
		if w.steps.Await(func() { open = w.open.Len() }); open != 0 {
			t.Errorf("%d calls are still open", open)
		}
	})
}
