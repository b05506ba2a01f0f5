package tikv

import (
	"context"
	"errors"
	"io"
	"sync"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/internal/store/txn"
)

const (
	// maxUnansweredWeight is how far one stream may run ahead of its replies: that
	// many small calls, or 32 MiB. Beyond that it is not read.
	maxUnansweredWeight = 1 << 13
	// maxResponseBytes is where replies spill into a further message.
	maxResponseBytes = 8 << 20
)

// A batchStream answers the calls of one stream in whatever order they finish.
type batchStream struct {
	room *semaphore.Weighted
	wake chan struct{}

	mu      sync.Mutex
	ids     []uint64
	replies []*tikvpb.BatchCommandsResponse_Response
	weight  int
	err     error // Ends the stream.
}

// BatchCommands implements tikvpb.TikvServer.
func (s *Server) BatchCommands(rpc tikvpb.Tikv_BatchCommandsServer) error {
	store, err := s.Store()
	if err != nil {
		return err
	}
	b := &batchStream{room: semaphore.NewWeighted(maxUnansweredWeight), wake: make(chan struct{}, 1)}
	ended := make(chan error, 1)
	go func() { ended <- b.receive(rpc, store) }() // Returning ends the stream, and with it this goroutine.
	for {
		select {
		case <-b.wake:
			if err := b.send(rpc); err != nil {
				return err
			}
		case err := <-ended:
			return err
		case <-store.Stopped():
			return errStopped
		}
	}
}

func (b *batchStream) receive(rpc tikvpb.Tikv_BatchCommandsServer, store Store) error {
	for {
		batch, err := rpc.Recv()
		if errors.Is(err, io.EOF) {
			return b.room.Acquire(rpc.Context(), maxUnansweredWeight)
		} else if err != nil {
			return err
		}
		if err := b.submit(rpc.Context(), store, batch); err != nil {
			return err
		}
	}
}

func (b *batchStream) submit(ctx context.Context, store Store, batch *tikvpb.BatchCommandsRequest) error {
	if len(batch.Requests) != len(batch.RequestIds) {
		return status.Error(codes.InvalidArgument, "a batch needs one id for each request")
	}
	requests := make([]Request, 0, len(batch.Requests))
	for i, in := range batch.Requests {
		c, supported := callOf(in)
		id, weight := batch.RequestIds[i], c.weight()
		if !b.room.TryAcquire(int64(weight)) {
			store.Submit(requests)
			if requests = nil; b.room.Acquire(ctx, int64(weight)) != nil {
				return ctx.Err()
			}
		}
		if !supported {
			b.answer(id, weight, unsupported(in), nil)
		} else if req, ok := c.request(store.ID(), func(reply any, err error) { b.answer(id, weight, responseOf(reply), err) }); ok {
			requests = append(requests, req)
		}
	}
	store.Submit(requests)
	return nil
}

func (b *batchStream) answer(id uint64, weight int, reply *tikvpb.BatchCommandsResponse_Response, err error) {
	b.mu.Lock()
	if err == nil {
		b.ids, b.replies, b.weight = append(b.ids, id), append(b.replies, reply), b.weight+weight
	} else {
		b.err = err
	}
	b.mu.Unlock()
	select {
	case b.wake <- struct{}{}:
	default:
	}
}

func (b *batchStream) send(rpc tikvpb.Tikv_BatchCommandsServer) error {
	b.mu.Lock()
	ids, replies, failure := b.ids, b.replies, b.err
	defer b.room.Release(int64(b.weight))
	b.ids, b.replies, b.weight = nil, nil, 0
	b.mu.Unlock()
	for len(ids) > 0 {
		n, size := 1, replies[0].Size()
		for ; n < len(ids) && size < maxResponseBytes; n++ {
			size += replies[n].Size()
		}
		if err := rpc.Send(&tikvpb.BatchCommandsResponse{RequestIds: ids[:n], Responses: replies[:n]}); err != nil {
			return err
		}
		ids, replies = ids[n:], replies[n:]
	}
	return failure
}

func callOf(in *tikvpb.BatchCommandsRequest_Request) (c call, supported bool) {
	switch cmd := in.GetCmd().(type) {
	case *tikvpb.BatchCommandsRequest_Request_Get:
		return get(cmd.Get), true
	case *tikvpb.BatchCommandsRequest_Request_BatchGet:
		return batchGet(cmd.BatchGet), true
	case *tikvpb.BatchCommandsRequest_Request_Scan:
		return scan(cmd.Scan), true
	case *tikvpb.BatchCommandsRequest_Request_Prewrite:
		return prewrite(cmd.Prewrite), true
	case *tikvpb.BatchCommandsRequest_Request_Commit:
		return commit(cmd.Commit), true
	case *tikvpb.BatchCommandsRequest_Request_BatchRollback:
		return rollback(cmd.BatchRollback), true
	case *tikvpb.BatchCommandsRequest_Request_CheckTxnStatus:
		return checkStatus(cmd.CheckTxnStatus), true
	case *tikvpb.BatchCommandsRequest_Request_TxnHeartBeat:
		return heartbeat(cmd.TxnHeartBeat), true
	case *tikvpb.BatchCommandsRequest_Request_ResolveLock:
		return resolve(cmd.ResolveLock), true
	case *tikvpb.BatchCommandsRequest_Request_ScanLock:
		return scanLocks(cmd.ScanLock), true
	}
	return c, false
}

func responseOf(reply any) *tikvpb.BatchCommandsResponse_Response {
	out := &tikvpb.BatchCommandsResponse_Response{}
	switch reply := reply.(type) {
	case *kvrpcpb.GetResponse:
		out.Cmd = &tikvpb.BatchCommandsResponse_Response_Get{Get: reply}
	case *kvrpcpb.BatchGetResponse:
		out.Cmd = &tikvpb.BatchCommandsResponse_Response_BatchGet{BatchGet: reply}
	case *kvrpcpb.ScanResponse:
		out.Cmd = &tikvpb.BatchCommandsResponse_Response_Scan{Scan: reply}
	case *kvrpcpb.PrewriteResponse:
		out.Cmd = &tikvpb.BatchCommandsResponse_Response_Prewrite{Prewrite: reply}
	case *kvrpcpb.CommitResponse:
		out.Cmd = &tikvpb.BatchCommandsResponse_Response_Commit{Commit: reply}
	case *kvrpcpb.BatchRollbackResponse:
		out.Cmd = &tikvpb.BatchCommandsResponse_Response_BatchRollback{BatchRollback: reply}
	case *kvrpcpb.CheckTxnStatusResponse:
		out.Cmd = &tikvpb.BatchCommandsResponse_Response_CheckTxnStatus{CheckTxnStatus: reply}
	case *kvrpcpb.TxnHeartBeatResponse:
		out.Cmd = &tikvpb.BatchCommandsResponse_Response_TxnHeartBeat{TxnHeartBeat: reply}
	case *kvrpcpb.ResolveLockResponse:
		out.Cmd = &tikvpb.BatchCommandsResponse_Response_ResolveLock{ResolveLock: reply}
	case *kvrpcpb.ScanLockResponse:
		out.Cmd = &tikvpb.BatchCommandsResponse_Response_ScanLock{ScanLock: reply}
	}
	return out
}

// unsupported explains itself where users are likely to stray. For the rest,
// clients report a response without a command as an error.
func unsupported(in *tikvpb.BatchCommandsRequest_Request) *tikvpb.BatchCommandsResponse_Response {
	const why = "this store serves only optimistic transactions; use the client's transactional API in optimistic mode"
	out := &tikvpb.BatchCommandsResponse_Response{}
	switch cmd := in.GetCmd().(type) {
	case *tikvpb.BatchCommandsRequest_Request_Empty:
		out.Cmd = &tikvpb.BatchCommandsResponse_Response_Empty{Empty: &tikvpb.BatchCommandsEmptyResponse{TestId: cmd.Empty.GetTestId()}}
	case *tikvpb.BatchCommandsRequest_Request_PessimisticLock:
		out.Cmd = &tikvpb.BatchCommandsResponse_Response_PessimisticLock{PessimisticLock: &kvrpcpb.PessimisticLockResponse{Errors: []*kvrpcpb.KeyError{txn.Abort(why)}}}
	case *tikvpb.BatchCommandsRequest_Request_PessimisticRollback:
		out.Cmd = &tikvpb.BatchCommandsResponse_Response_PessimisticRollback{PessimisticRollback: &kvrpcpb.PessimisticRollbackResponse{}}
	case *tikvpb.BatchCommandsRequest_Request_RawGet:
		out.Cmd = &tikvpb.BatchCommandsResponse_Response_RawGet{RawGet: &kvrpcpb.RawGetResponse{Error: why}}
	case *tikvpb.BatchCommandsRequest_Request_RawPut:
		out.Cmd = &tikvpb.BatchCommandsResponse_Response_RawPut{RawPut: &kvrpcpb.RawPutResponse{Error: why}}
	case *tikvpb.BatchCommandsRequest_Request_RawDelete:
		out.Cmd = &tikvpb.BatchCommandsResponse_Response_RawDelete{RawDelete: &kvrpcpb.RawDeleteResponse{Error: why}}
	}
	return out
}
