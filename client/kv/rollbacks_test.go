package kv

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A refusingStore answers every rollback with one error.
type refusingStore struct {
	tikv.Client
	why *errorpb.Error
}

func (s refusingStore) SendRequest(context.Context, string, *tikvrpc.Request, time.Duration) (*tikvrpc.Response, error) {
	return &tikvrpc.Response{Resp: &kvrpcpb.BatchRollbackResponse{RegionError: s.why}}, nil
}

func TestRollbacksAreGivenUpOnlyIfManyHaveLongFoundNoLeader(t *testing.T) {
	const many = 4 * maxLeaderless
	noLeader, busy := &errorpb.Error{NotLeader: &errorpb.NotLeader{}}, &errorpb.Error{ServerIsBusy: &errorpb.ServerIsBusy{}}
	for name, row := range map[string]struct {
		why        *errorpb.Error
		txns, left int64
		lasts      time.Duration
	}{
		"many in a range without a quorum": {noLeader, many, maxLeaderless, 2 * rollbackPatience},
		"few in a range without a quorum":  {noLeader, maxLeaderless, maxLeaderless, 2 * rollbackPatience},
		"many in an election":              {noLeader, many, many, rollbackPatience / 2},
		"many in a busy store":             {busy, many, many, 2 * rollbackPatience},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := &stores{Client: refusingStore{why: row.why}}
			var wg sync.WaitGroup
			var left atomic.Int64
			for i := range row.txns {
				wg.Go(func() {
					req := &kvrpcpb.BatchRollbackRequest{StartVersion: uint64(i+1) << timestamp.LogicalBits}
					for began := time.Now(); time.Since(began) < row.lasts; time.Sleep(100 * time.Millisecond) {
						_, err := s.SendRequest(t.Context(), "store", tikvrpc.NewRequest(tikvrpc.CmdBatchRollback, req), time.Hour)
						if final, ok := errors.AsType[givenUpError](err); ok && errors.Is(final.Cause(), context.Canceled) {
							return
						}
					}
					left.Add(1)
				})
			}
			if wg.Wait(); left.Load() != row.left {
				t.Errorf("%s: %d rollbacks are still tried, want %d", name, left.Load(), row.left)
			}
		})
	}
}

func TestARollbacksLookUpIsGivenUpOnlyIfManyHaveLongAskedForItsRange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s strays
		givenUp := func(rangeID uint64, perSecond int, lasts time.Duration) (n int) {
			for began := time.Now(); time.Since(began) < lasts; time.Sleep(time.Second / time.Duration(perSecond)) {
				if s.tooMany(rangeID) {
					n++
				}
			}
			return n
		}
		few, brief, many := givenUp(1, maxLeaderless/2, time.Minute), givenUp(2, 10_000, rollbackPatience), givenUp(2, 10_000, time.Second)
		time.Sleep(rollbackPatience)
		if again := givenUp(2, 10_000, time.Second); few+brief+again > 0 || many < 9_000 {
			t.Errorf("it gave up %d of a few, %d in an election, %d after that, and %d in the next election", few, brief, many, again)
		}
	})
}
