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
