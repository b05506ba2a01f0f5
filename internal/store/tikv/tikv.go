// Package tikv serves the optimistic transactions of TiKV's protocol, batched
// and unary, by turning each call into a request for the store's replicas.
//
// A region error always means that the request had no effect. When that is not
// known, the call or its whole stream fails instead.
package tikv

import (
	"context"
	"errors"
	"fmt"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/internal/region"
	"github.com/rangefeed/rangefeed/internal/store/replica"
	"github.com/rangefeed/rangefeed/internal/store/txn"
)

// A Store takes requests. It calls each one's Done, unless it stops first.
type Store interface {
	ID() uint64
	Submit([]Request)
	Stopped() <-chan struct{}
}

// A Request is a replica's, with what a busy store needs to order and bound them.
type Request struct {
	*replica.Request
	// Weight is 1, and more for many keys or bytes.
	Weight int
	// Begins marks a prewrite or a read, as against the ending of a transaction.
	Begins bool
}

// A Server implements tikvpb.TikvServer.
type Server struct {
	tikvpb.UnimplementedTikvServer
	// Store returns the store, or an error for the caller if none is running.
	Store func() (Store, error)
}

var errStopped = status.Error(codes.Unavailable, "the store has stopped; the outcome is unknown")

// A call is one request in terms that all kinds share.
type call struct {
	context *kvrpcpb.Context
	command txn.Command
	begins  bool
	bytes   int // Of the values that it writes.
	// invalid, if set, is the answer, and command is not.
	invalid *kvrpcpb.KeyError
	// refuse makes the kind's response to either sort of error.
	refuse func(*errorpb.Error, *kvrpcpb.KeyError) any
}

// weight is never more than one stream may have unanswered.
func (c call) weight() int { return min(1+len(c.command.Keys)/4+c.bytes>>12, maxUnansweredWeight) }

// request returns what to submit for c, unless it has already called done.
func (c call) request(store uint64, done func(reply any, err error)) (_ Request, ok bool) {
	if asked := c.context.GetPeer().GetStoreId(); asked != 0 && asked != store {
		done(c.refuse(&errorpb.Error{
			Message:       fmt.Sprintf("this is store %d, not store %d", store, asked),
			StoreNotMatch: &errorpb.StoreNotMatch{RequestStoreId: asked, ActualStoreId: store},
		}, nil), nil)
		return Request{}, false
	}
	if c.invalid != nil {
		done(c.refuse(nil, c.invalid), nil)
		return Request{}, false
	}
	rangeID, refuse := c.context.GetRegionId(), c.refuse
	return Request{Weight: c.weight(), Begins: c.begins, Request: &replica.Request{
		Range: rangeID, Version: c.context.GetRegionEpoch().GetVersion(), Command: c.command,
		Done: func(reply any, err error) {
			if err == nil {
				done(reply, nil)
			} else if refusal := regionError(rangeID, err); refusal != nil {
				done(refuse(refusal, nil), nil)
			} else {
				done(nil, status.Error(codes.Aborted, err.Error()))
			}
		},
	}}, true
}

// regionError returns nil unless err proves that the request had no effect.
func regionError(rangeID uint64, err error) *errorpb.Error {
	e := &errorpb.Error{Message: err.Error()}
	if notLeader, ok := errors.AsType[*replica.NotLeaderError](err); ok {
		e.NotLeader = &errorpb.NotLeader{RegionId: notLeader.Range}
		if notLeader.Leader != 0 {
			e.NotLeader.Leader = region.Peer(notLeader.Leader)
		}
	} else if stale, ok := errors.AsType[*replica.StaleError](err); ok {
		e.EpochNotMatch = &errorpb.EpochNotMatch{CurrentRegions: make([]*metapb.Region, len(stale.Ranges))}
		for i, desc := range stale.Ranges {
			e.EpochNotMatch.CurrentRegions[i] = region.Of(desc)
		}
	} else if errors.Is(err, replica.ErrNoRange) {
		e.RegionNotFound = &errorpb.RegionNotFound{RegionId: rangeID}
	} else if errors.Is(err, replica.ErrBusy) {
		// Clients wait for seconds after ServerIsBusy, but only briefly after this.
		e.NotLeader = &errorpb.NotLeader{RegionId: rangeID}
	} else {
		return nil
	}
	return e
}

func unary[Response any](ctx context.Context, s *Server, c call) (*Response, error) {
	store, err := s.Store()
	if err != nil {
		return nil, err
	}
	type result struct {
		reply any
		err   error
	}
	done := make(chan result, 1)
	if req, ok := c.request(store.ID(), func(reply any, err error) { done <- result{reply, err} }); ok {
		store.Submit([]Request{req})
	}
	select {
	case r := <-done:
		response, _ := r.reply.(*Response)
		return response, r.err
	case <-ctx.Done():
		return nil, status.FromContextError(ctx.Err()).Err()
	case <-store.Stopped():
		return nil, errStopped
	}
}

// SplitRegion declines, in a way that clients accept. They ask before a large
// transaction, and would take an error for a fault and try again for minutes.
func (*Server) SplitRegion(context.Context, *kvrpcpb.SplitRegionRequest) (*kvrpcpb.SplitRegionResponse, error) {
	refusal := txn.Abort("ranges split by themselves; to split one by hand, use `rangefeed range split`")
	return &kvrpcpb.SplitRegionResponse{Errors: []*kvrpcpb.KeyError{refusal}}, nil
}

// KvGet implements tikvpb.TikvServer.
func (s *Server) KvGet(ctx context.Context, req *kvrpcpb.GetRequest) (*kvrpcpb.GetResponse, error) {
	return unary[kvrpcpb.GetResponse](ctx, s, get(req))
}

// KvBatchGet implements tikvpb.TikvServer.
func (s *Server) KvBatchGet(ctx context.Context, req *kvrpcpb.BatchGetRequest) (*kvrpcpb.BatchGetResponse, error) {
	return unary[kvrpcpb.BatchGetResponse](ctx, s, batchGet(req))
}

// KvScan implements tikvpb.TikvServer.
func (s *Server) KvScan(ctx context.Context, req *kvrpcpb.ScanRequest) (*kvrpcpb.ScanResponse, error) {
	return unary[kvrpcpb.ScanResponse](ctx, s, scan(req))
}

// KvPrewrite implements tikvpb.TikvServer.
func (s *Server) KvPrewrite(ctx context.Context, req *kvrpcpb.PrewriteRequest) (*kvrpcpb.PrewriteResponse, error) {
	return unary[kvrpcpb.PrewriteResponse](ctx, s, prewrite(req))
}

// KvCommit implements tikvpb.TikvServer.
func (s *Server) KvCommit(ctx context.Context, req *kvrpcpb.CommitRequest) (*kvrpcpb.CommitResponse, error) {
	return unary[kvrpcpb.CommitResponse](ctx, s, commit(req))
}

// KvBatchRollback implements tikvpb.TikvServer.
func (s *Server) KvBatchRollback(ctx context.Context, req *kvrpcpb.BatchRollbackRequest) (*kvrpcpb.BatchRollbackResponse, error) {
	return unary[kvrpcpb.BatchRollbackResponse](ctx, s, rollback(req))
}

// KvCheckTxnStatus implements tikvpb.TikvServer.
func (s *Server) KvCheckTxnStatus(ctx context.Context, req *kvrpcpb.CheckTxnStatusRequest) (*kvrpcpb.CheckTxnStatusResponse, error) {
	return unary[kvrpcpb.CheckTxnStatusResponse](ctx, s, checkStatus(req))
}

// KvTxnHeartBeat implements tikvpb.TikvServer.
func (s *Server) KvTxnHeartBeat(ctx context.Context, req *kvrpcpb.TxnHeartBeatRequest) (*kvrpcpb.TxnHeartBeatResponse, error) {
	return unary[kvrpcpb.TxnHeartBeatResponse](ctx, s, heartbeat(req))
}

// KvResolveLock implements tikvpb.TikvServer.
func (s *Server) KvResolveLock(ctx context.Context, req *kvrpcpb.ResolveLockRequest) (*kvrpcpb.ResolveLockResponse, error) {
	return unary[kvrpcpb.ResolveLockResponse](ctx, s, resolve(req))
}

// KvScanLock implements tikvpb.TikvServer.
func (s *Server) KvScanLock(ctx context.Context, req *kvrpcpb.ScanLockRequest) (*kvrpcpb.ScanLockResponse, error) {
	return unary[kvrpcpb.ScanLockResponse](ctx, s, scanLocks(req))
}
