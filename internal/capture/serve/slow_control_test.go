package serve

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// followLog sends a log that gains a batch every 5 ms, and checks each twice, as a feed does. It tells of each batch's time in the log.
func followLog(ctx context.Context, l *lease, d time.Duration, sent func(sealed time.Time)) {
	ctx, cancel := context.WithTimeout(ctx, d)
	defer cancel()
	use, w := new(leaseUse), &waitingChanges{checkpoint: func() timestamp.TS { return timestamp.At(time.Now()) }}
	for sealed := time.Now(); ctx.Err() == nil; sealed = sealed.Add(5 * time.Millisecond) {
		time.Sleep(time.Until(sealed))
		reach := func() timestamp.TS { return timestamp.At(sealed) }
		if l.awaitFor(ctx, use.lastBegan, w, reach) == nil && l.awaitFor(ctx, use.spend(4<<10, l), w, reach) == nil {
			sent(sealed)
		}
	}
}

func TestASlowControlCostsAFeedNoMoreThanItsDelay(t *testing.T) {
	for _, ms := range []int{1, 450, 510, 600, 1000, 2000, 3000} {
		took := time.Duration(ms) * time.Millisecond
		withLease(t, func(int64) time.Duration { return took }, func(t *testing.T, l *lease, control *tardyControl) {
			batches, lag := 0, time.Duration(0)
			grown := time.Now().Add(3 * took) // By then the feed's portion has grown to what passes during one answer.
			followLog(t.Context(), l, time.Minute, func(sealed time.Time) {
				if batches++; sealed.After(grown) {
					lag = max(lag, time.Since(sealed))
				}
			})
			if want := int((time.Minute - took) / (5 * time.Millisecond)); batches < want || lag > took || control.asked.Load() > 601 {
				t.Errorf("with answers after %s, the feed sent %d of %d batches, up to %s late, and asked %d questions", took, batches, want, lag, control.asked.Load())
			}
		})
	}
}

func TestAFeedOfASlowControlSendsOnlyWhatItsNodeHadDuringALease(t *testing.T) {
	const took = 2 * time.Second
	var silent atomic.Bool
	var lastAsked time.Time
	withLease(t, func(question int64) time.Duration {
		if silent.Load() {
			return time.Hour
		}
		if lastAsked = time.Now(); question == 30 {
			silent.Store(true)
		}
		return took
	}, func(t *testing.T, l *lease, _ *tardyControl) {
		var newest time.Time
		followLog(t.Context(), l, time.Minute, func(sealed time.Time) { newest = sealed })
		if d := newest.Sub(lastAsked); d < 0 || d > timeline.Lease {
			t.Errorf("the last batch that was sent is from %s after the last question that was answered", d)
		}
	})
}

func TestAReplayOfASlowControlStopsALeaseAfterTheLastAnswer(t *testing.T) {
	const took = 2 * time.Second
	withLease(t, func(question int64) time.Duration { return []time.Duration{took, time.Hour}[min(question-1, 1)] }, func(t *testing.T, l *lease, _ *tardyControl) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		began, last := time.Now(), time.Duration(0)
		w, old := &waitingChanges{checkpoint: func() timestamp.TS { return 2 }}, func() timestamp.TS { return 1 }
		for ; ctx.Err() == nil && l.awaitFor(ctx, time.Time{}, w, old) == nil; time.Sleep(10 * time.Millisecond) {
			last = time.Since(began)
		}
		if last <= took || last > took+timeline.Lease {
			t.Errorf("the replay went on for %s", last)
		}
	})
}
