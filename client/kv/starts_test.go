package kv

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A sheddingOracle is 30 ms away, and sheds what its limit has no room for.
type sheddingOracle struct {
	timeSource
	limit    *rate.Limiter
	requests atomic.Int64
}

func (o *sheddingOracle) Consecutive(_ context.Context, count int) (Timestamp, error) {
	defer time.Sleep(30 * time.Millisecond)
	good := max(min(count, int(o.limit.Tokens())), 0)
	o.limit.ReserveN(time.Now(), good)
	return Timestamp(o.requests.Add(1))<<timestamp.LogicalBits + timestamp.ShedFrom - Timestamp(good), nil
}

func TestShedStartsAreWaitedOutWithFewRequestsAndLeaveTheOraclesRateUsed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const admitted, offered, seconds = 1000, 3000, 4
		o := &sheddingOracle{limit: rate.NewLimiter(admitted, admitted/5)}
		s := &starts{conn: o}
		var given, refused atomic.Int64
		var calls sync.WaitGroup
		defer calls.Wait()
		offer := func() (requests int64) {
			given.Store(0)
			refused.Store(0)
			before := o.requests.Load()
			for range offered * seconds {
				time.Sleep(time.Second / offered)
				calls.Go(func() {
					ctx, cancel := context.WithTimeout(context.Background(), time.Second)
					defer cancel()
					if first, err := s.admitted(ctx, 1); errors.Is(err, ErrOverloaded) {
						refused.Add(1)
					} else if given.Add(1); err != nil || first.Shed() {
						t.Errorf("a transaction was given %d, %v", first, err)
					}
				})
			}
			return o.requests.Load() - before
		}
		offer()
		if requests := offer(); given.Load() < admitted*seconds*95/100 || requests > 50*seconds {
			t.Errorf("%d requests gave %d starts", requests, given.Load())
		}
		o.limit.SetLimit(10 * offered)
		o.limit.SetBurst(10 * offered)
		offer()
		if offer(); refused.Load() > 0 || s.shedding {
			t.Errorf("after the overload %d were refused, and it still sheds: %t", refused.Load(), s.shedding)
		}
	})
}
