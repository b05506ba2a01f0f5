package serve

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A tardyControl takes some time for each question, which it counts from 1.
type tardyControl struct {
	Control
	delay func(question int64) time.Duration
	asked atomic.Int64
}

func (c *tardyControl) Horizon(ctx context.Context) (timestamp.TS, error) {
	sleep.For(ctx, c.delay(c.asked.Add(1)))
	return 0, ctx.Err()
}

func withLease(t *testing.T, delay func(question int64) time.Duration, story func(*testing.T, *lease, *tardyControl)) {
	synctest.Test(t, func(t *testing.T) {
		control := &tardyControl{delay: delay}
		l := newLease(control, time.Minute)
		defer l.close()
		story(t, l, control)
	})
}

// sendFor sends a megabyte in each 10 ms, as far as the lease allows. It returns how many, and when it sent the last.
func sendFor(ctx context.Context, l *lease, d time.Duration) (sent int, last time.Time) {
	return sendOnFor(ctx, l, new(leaseUse), d)
}

func sendOnFor(ctx context.Context, l *lease, use *leaseUse, d time.Duration) (sent int, last time.Time) {
	ctx, cancel := context.WithTimeout(ctx, d)
	defer cancel()
	for ; ctx.Err() == nil && l.await(ctx, use.spend(1<<20, l)) == nil; time.Sleep(10 * time.Millisecond) {
		sent, last = sent+1, time.Now()
	}
	return sent, last
}

func TestASlowControlSlowsAFeedOnlyAtItsStart(t *testing.T) {
	for _, took := range []time.Duration{200 * time.Millisecond, 350 * time.Millisecond} {
		withLease(t, func(int64) time.Duration { return took }, func(t *testing.T, l *lease, control *tardyControl) {
			use := new(leaseUse)
			first, _ := sendOnFor(t.Context(), l, use, 8*took)
			before := control.asked.Load()
			if first < 50 || before > 15 {
				t.Errorf("in the time of eight answers of %s, the feed sent only %d MiB, or asked too many questions: %d", took, first, before)
			}
			if sent, _ := sendOnFor(t.Context(), l, use, 10*time.Second); sent < 990 || control.asked.Load()-before > 110 {
				t.Errorf("with answers after %s, the feed sent %d of 1,000 MiB, and asked %d questions", took, sent, control.asked.Load()-before)
			}
		})
	}
}

func TestASlowAnswerGivesAFeedThatHasSentLittleNoMoreBytes(t *testing.T) {
	withLease(t, func(question int64) time.Duration {
		return time.Duration([]int{100, 30_000}[min(question-1, 1)]) * time.Millisecond
	}, func(t *testing.T, l *lease, _ *tardyControl) {
		if sent, _ := sendFor(t.Context(), l, 10*time.Second); sent != 4 {
			t.Errorf("the feed sent %d MiB on one answer", sent)
		}
	})
}

func TestALeaseRunsFromItsQuestionAndNotFromTheAnswer(t *testing.T) {
	onlyTheFirst := func(question int64) time.Duration {
		if question == 1 {
			return 400 * time.Millisecond
		}
		return time.Hour
	}
	withLease(t, onlyTheFirst, func(t *testing.T, l *lease, control *tardyControl) {
		began := time.Now()
		if sent, last := sendFor(t.Context(), l, 10*time.Second); sent == 0 || last.Sub(began) > timeline.Lease {
			t.Errorf("the feed sent %d MiB, the last %s after its question", sent, last.Sub(began))
		}
		for range 10 {
			sendFor(t.Context(), l, time.Second)
		}
		if waiting := control.asked.Load() - 1; waiting != maxQuestions {
			t.Errorf("%d questions wait for a silent control", waiting)
		}
	})
}

func TestAnAnswerThatWasOvertakenDoesNotShortenTheLease(t *testing.T) {
	withLease(t, func(question int64) time.Duration {
		return time.Duration([]int{300, 1, 30_000}[min(question-1, 2)]) * time.Millisecond
	}, func(t *testing.T, l *lease, _ *tardyControl) {
		sendFor(t.Context(), l, 200*time.Millisecond)
		sendFor(t.Context(), l, 5*time.Millisecond)
		time.Sleep(timeline.Lease - 50*time.Millisecond)
		if sent, _ := sendFor(t.Context(), l, 5*time.Millisecond); sent == 0 {
			t.Error("the lease has ended with that of the first question")
		}
	})
}

func TestAFeedThatHasEarnedLargePortionsStopsWithItsLease(t *testing.T) {
	var silent atomic.Bool
	withLease(t, func(int64) time.Duration {
		if silent.Load() {
			return time.Hour
		}
		return 350 * time.Millisecond
	}, func(t *testing.T, l *lease, _ *tardyControl) {
		use := new(leaseUse)
		sendOnFor(t.Context(), l, use, 10*time.Second)
		silent.Store(true)
		since := time.Now()
		if sent, last := sendOnFor(t.Context(), l, use, 10*time.Second); sent == 0 || sent > 50 || last.Sub(since) > timeline.Lease {
			t.Errorf("the feed sent %d MiB, the last %s after control fell silent", sent, last.Sub(since))
		}
	})
}
