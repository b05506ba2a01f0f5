package bench

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/tikv/client-go/v2/util/codec"
	"google.golang.org/grpc"

	"github.com/rangefeed/rangefeed/internal/pdconn"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

const (
	handTimeout     = 30 * time.Second // For one request, as the stock client has it.
	handBusyPause   = 2 * time.Millisecond
	handLookUpPause = 20 * time.Millisecond
)

// A hand sends single requests about one key, so that a scenario can send what
// no client library would. It is safe for concurrent use.
type hand struct {
	session *Session
	key     []byte

	mu     sync.Mutex
	leader *leader // Nil until it has been looked up.
	conns  map[string]*grpc.ClientConn
}

type leader struct {
	tikvpb.TikvClient
	context *kvrpcpb.Context
}

func (s *Session) newHand(key []byte) *hand {
	return &hand{session: s, key: key, conns: map[string]*grpc.ClientConn{}}
}

func (h *hand) close() {
	for _, conn := range h.conns {
		conn.Close()
	}
}

// find returns the leader of the key's range, and asks control unless it knows of another than failed.
func (h *hand) find(ctx context.Context, failed *leader) (*leader, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.leader != nil && h.leader != failed {
		return h.leader, nil
	}
	control := h.session.oracle
	var found pdpb.GetRegionResponse
	err := control.Invoke(ctx, "/pdpb.PD/GetRegion", &pdpb.GetRegionRequest{Header: control.Header(), RegionKey: codec.EncodeBytes(nil, h.key)}, &found)
	if err != nil || found.GetLeader().GetStoreId() == 0 {
		return nil, errors.Join(err, errors.New("control knows of no leader"))
	}
	var store pdpb.GetStoreResponse
	err = control.Invoke(ctx, "/pdpb.PD/GetStore", &pdpb.GetStoreRequest{Header: control.Header(), StoreId: found.GetLeader().GetStoreId()}, &store)
	if err != nil {
		return nil, err
	}
	addr := store.GetStore().GetAddress()
	if h.conns[addr] == nil {
		conn, err := pdconn.Dial(addr, h.session.tls())
		if err != nil {
			return nil, err
		}
		h.conns[addr] = conn
	}
	region := found.GetRegion()
	h.leader = &leader{tikvpb.NewTikvClient(h.conns[addr]), &kvrpcpb.Context{RegionId: region.GetId(), RegionEpoch: region.GetRegionEpoch(), Peer: found.GetLeader()}}
	return h.leader, nil
}

// send repeats a request until the range's leader answers it, and fails only when ctx ends.
func send[R interface{ GetRegionError() *errorpb.Error }](ctx context.Context, h *hand, request func(context.Context, *leader) (R, error)) (reply R, _ error) {
	var failed *leader
	for ctx.Err() == nil {
		to, err := h.find(ctx, failed)
		if err == nil {
			call, cancel := context.WithTimeout(ctx, handTimeout)
			reply, err = request(call, to)
			cancel()
		}
		switch refusal := reply.GetRegionError(); {
		case err == nil && refusal == nil:
			return reply, nil
		case err == nil && refusal.GetServerIsBusy() != nil:
			sleep.For(ctx, handBusyPause)
		default:
			failed = to
			sleep.For(ctx, handLookUpPause)
		}
	}
	return reply, ctx.Err()
}

// prewrite reports whether the key is now locked.
func (h *hand) prewrite(ctx context.Context, value, primary []byte, start, ttl, minCommit uint64) bool {
	reply, err := send(ctx, h, func(ctx context.Context, to *leader) (*kvrpcpb.PrewriteResponse, error) {
		return to.KvPrewrite(ctx, &kvrpcpb.PrewriteRequest{
			Context: to.context, Mutations: []*kvrpcpb.Mutation{{Key: h.key, Value: value}},
			PrimaryLock: primary, StartVersion: start, LockTtl: ttl, MinCommitTs: minCommit, TxnSize: 1,
		})
	})
	return err == nil && len(reply.GetErrors()) == 0
}

func (h *hand) commit(ctx context.Context, start, commit uint64) (*kvrpcpb.KeyError, error) {
	reply, err := send(ctx, h, func(ctx context.Context, to *leader) (*kvrpcpb.CommitResponse, error) {
		return to.KvCommit(ctx, &kvrpcpb.CommitRequest{Context: to.context, Keys: [][]byte{h.key}, StartVersion: start, CommitVersion: commit})
	})
	return reply.GetError(), err
}

func (h *hand) heartbeat(ctx context.Context, start, ttl uint64) error {
	_, err := send(ctx, h, func(ctx context.Context, to *leader) (*kvrpcpb.TxnHeartBeatResponse, error) {
		return to.KvTxnHeartBeat(ctx, &kvrpcpb.TxnHeartBeatRequest{Context: to.context, PrimaryLock: h.key, StartVersion: start, AdviseLockTtl: ttl})
	})
	return err
}

// rollBackAnother rolls back, on the key, a new transaction that never locked it. So does a loser of a conflict.
func (h *hand) rollBackAnother(ctx context.Context) error {
	start, err := h.session.oracle.Timestamp(ctx)
	if err != nil {
		return err
	}
	_, err = send(ctx, h, func(ctx context.Context, to *leader) (*kvrpcpb.BatchRollbackResponse, error) {
		return to.KvBatchRollback(ctx, &kvrpcpb.BatchRollbackRequest{Context: to.context, Keys: [][]byte{h.key}, StartVersion: uint64(start)})
	})
	return err
}

// read does what a reader of a locked primary does: it meets the lock, and pushes
// the transaction's min_commit_ts above its own timestamp.
func (h *hand) read(ctx context.Context, lockStart uint64) error {
	ts, err := h.session.oracle.Timestamp(ctx)
	if err != nil {
		return err
	}
	_, err = send(ctx, h, func(ctx context.Context, to *leader) (*kvrpcpb.GetResponse, error) {
		return to.KvGet(ctx, &kvrpcpb.GetRequest{Context: to.context, Key: h.key, Version: uint64(ts)})
	})
	if err != nil {
		return err
	}
	_, err = send(ctx, h, func(ctx context.Context, to *leader) (*kvrpcpb.CheckTxnStatusResponse, error) {
		return to.KvCheckTxnStatus(ctx, &kvrpcpb.CheckTxnStatusRequest{
			Context: to.context, PrimaryKey: h.key, LockTs: lockStart, CallerStartTs: uint64(ts), CurrentTs: uint64(ts),
		})
	})
	return err
}
