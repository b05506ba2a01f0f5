package pd

import (
	"context"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// safePointKey is where client-go looks for the horizon. It fails all reads once
// it has not been able to for 100 seconds.
const safePointKey = "/tidb/store/gcworker/saved_safe_point"

// safePoint looks like an etcd that holds that one key. It is not control's etcd.
type safePoint struct {
	etcdserverpb.UnimplementedKVServer
	horizon func() timestamp.TS
}

func (s *safePoint) Range(_ context.Context, req *etcdserverpb.RangeRequest) (*etcdserverpb.RangeResponse, error) {
	resp := &etcdserverpb.RangeResponse{Header: &etcdserverpb.ResponseHeader{}}
	if string(req.Key) == safePointKey {
		resp.Kvs, resp.Count = []*mvccpb.KeyValue{{Key: req.Key, Value: []byte(s.horizon().String())}}, 1
	}
	return resp, nil
}
