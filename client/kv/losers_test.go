package kv

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	tikverr "github.com/tikv/client-go/v2/error"
	"golang.org/x/sync/errgroup"

	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/window"
)

func TestLosersWaitOnlyWhileTheyStillWantTheKey(t *testing.T) {
	const bidders, triesEach = 400, 3
	for _, c := range []struct {
		seats                  int64
		work, deadline, within time.Duration
	}{
		{1, time.Second, time.Hour, 6 * time.Second},
		{1, 100 * time.Millisecond, time.Hour, 2 * time.Second},
		{5, time.Second, time.Hour, 12 * time.Second},
		{1, time.Second, 2500 * time.Millisecond, 3 * time.Second},
		{bidders, 10 * time.Millisecond, time.Hour, 5 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			db, key, began := &DB{commits: window.New()}, []byte("seats"), time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), c.deadline)
			defer cancel()
			var taken, tries atomic.Int64
			bid := func(txn *Txn) (Timestamp, error) {
				tries.Add(1)
				read := taken.Load()
				if !sleep.For(ctx, c.work) || read == c.seats {
					return 0, ctx.Err()
				}
				if err := txn.Set(key, nil); err != nil || taken.CompareAndSwap(read, read+1) {
					return 0, err
				}
				return 0, tikverr.NewErrWriteConflictWithArgs(0, 0, 0, key, kvrpcpb.WriteConflict_Optimistic)
			}
			var all errgroup.Group
			for range bidders {
				all.Go(func() error {
					_, err := db.retryConflicts(ctx, bid)
					return err
				})
			}
			if err := all.Wait(); err != nil || time.Since(began) > c.within || tries.Load() > bidders*triesEach {
				t.Errorf("%v: the bids took %s and %d tries: %v", c, time.Since(began), tries.Load(), err)
			}
			if synctest.Wait(); len(db.losers.lines) > 0 {
				t.Errorf("%v: a line is left", c)
			}
		})
	}
}
