package rawtxn

import (
	"context"
	"crypto/tls"
	"errors"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/util/codec"
	"google.golang.org/grpc"

	"github.com/rangefeed/rangefeed/internal/pdconn"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

const (
	unaryTimeout = 30 * time.Second // For one request, as the stock client has it.
	busyPause    = 2 * time.Millisecond
	lookUpPause  = 20 * time.Millisecond
)

// A Unary sends requests about one key, each in a gRPC call of its own. It hardly backs
// off from a busy store, and so suits a flood. It is safe for concurrent use.
type Unary struct {
	control *pdconn.Conn
	tls     *tls.Config

	mu     sync.Mutex
	leader *leader // Nil until it has been looked up.
	conns  map[string]*grpc.ClientConn
}

type leader struct {
	tikvpb.TikvClient
	context *kvrpcpb.Context
}

// NewUnary returns a Unary that finds the leader through control. A nil tlsConfig means plain text.
func NewUnary(control *pdconn.Conn, tlsConfig *tls.Config) *Unary {
	return &Unary{control: control, tls: tlsConfig, conns: map[string]*grpc.ClientConn{}}
}

// Close closes the connections to the stores. No request may be under way.
func (u *Unary) Close() {
	for _, conn := range u.conns {
		conn.Close()
	}
}

// find returns the leader of the key's range, and asks control unless it knows of another than failed.
func (u *Unary) find(ctx context.Context, key string, failed *leader) (*leader, error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.leader != nil && u.leader != failed {
		return u.leader, nil
	}
	control := u.control
	var found pdpb.GetRegionResponse
	err := control.Invoke(ctx, "/pdpb.PD/GetRegion", &pdpb.GetRegionRequest{Header: control.Header(), RegionKey: codec.EncodeBytes(nil, []byte(key))}, &found)
	if err != nil || found.GetLeader().GetStoreId() == 0 {
		return nil, errors.Join(err, errors.New("control knows of no leader"))
	}
	var store pdpb.GetStoreResponse
	err = control.Invoke(ctx, "/pdpb.PD/GetStore", &pdpb.GetStoreRequest{Header: control.Header(), StoreId: found.GetLeader().GetStoreId()}, &store)
	if err != nil {
		return nil, err
	}
	addr := store.GetStore().GetAddress()
	if u.conns[addr] == nil {
		conn, err := pdconn.Dial(addr, u.tls)
		if err != nil {
			return nil, err
		}
		u.conns[addr] = conn
	}
	region := found.GetRegion()
	u.leader = &leader{tikvpb.NewTikvClient(u.conns[addr]), &kvrpcpb.Context{RegionId: region.GetId(), RegionEpoch: region.GetRegionEpoch(), Peer: found.GetLeader()}}
	return u.leader, nil
}

// Send is a Sender for one key, which must be the same in every call. It fails only when ctx ends.
// It tells build that the range ends just after that key.
func (u *Unary) Send(ctx context.Context, key string, build func(end string) *tikvrpc.Request) (any, error) {
	var failed *leader
	for ctx.Err() == nil {
		var reply any
		var refusal *errorpb.Error
		to, err := u.find(ctx, key, failed)
		if err == nil {
			reply, refusal, err = to.call(ctx, build(key+"\x00"))
		}
		switch {
		case err == nil && refusal == nil:
			return reply, nil
		case refusal.GetServerIsBusy() != nil:
			sleep.For(ctx, busyPause)
		default:
			failed = to
			sleep.For(ctx, lookUpPause)
		}
	}
	return nil, ctx.Err()
}

func (l *leader) call(ctx context.Context, req *tikvrpc.Request) (any, *errorpb.Error, error) {
	ctx, cancel := context.WithTimeout(ctx, unaryTimeout)
	defer cancel()
	tikvrpc.AttachContext(req, *l.context)
	reply, err := tikvrpc.CallRPC(ctx, l, req)
	if err != nil {
		return nil, nil, err
	}
	refusal, err := reply.GetRegionError()
	return reply.Resp, refusal, err
}
