package control_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"

	"github.com/rangefeed/rangefeed/internal/control/controltest"
)

// A busyStore has one lock of any transaction, and is too busy for the first rollback.
type busyStore struct {
	tikvpb.UnimplementedTikvServer
	rollbacks atomic.Int32
}

func (*busyStore) KvScanLock(_ context.Context, req *kvrpcpb.ScanLockRequest) (*kvrpcpb.ScanLockResponse, error) {
	return &kvrpcpb.ScanLockResponse{Locks: []*kvrpcpb.LockInfo{{Key: []byte("b"), PrimaryLock: []byte("a"), LockVersion: req.MaxVersion}}}, nil
}

func (s *busyStore) KvBatchRollback(context.Context, *kvrpcpb.BatchRollbackRequest) (*kvrpcpb.BatchRollbackResponse, error) {
	if s.rollbacks.Add(1) == 1 {
		return &kvrpcpb.BatchRollbackResponse{Error: &kvrpcpb.KeyError{Retryable: "the queue is full"}}, nil
	}
	return &kvrpcpb.BatchRollbackResponse{}, nil
}

func TestAbortDoesNotTakeABusyStoreToMeanThatTheTransactionHasCommitted(t *testing.T) {
	t.Parallel()
	c := controltest.Start(t, controltest.Options{Nodes: 1})
	ctx, admin, world, store := bounded(t), c.Admin(), c.Stores(), &busyStore{}
	world.Tikv = store
	world.Add(3, 3)
	status := must(admin.WaitReady(ctx, 3, 0))(t)
	if check(t, admin.AbortTransaction(ctx, status.Now, nil)); store.rollbacks.Load() < 2 {
		t.Error("it was not rolled back")
	}
}
