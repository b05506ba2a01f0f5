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

// endpoints tells client-go's etcd client where else that key is served. It asks
// twice a minute, and logs a warning if nobody answers.
type endpoints struct {
	etcdserverpb.UnimplementedClusterServer
	pd *server
}

func (e *endpoints) MemberList(context.Context, *etcdserverpb.MemberListRequest) (*etcdserverpb.MemberListResponse, error) {
	resp := &etcdserverpb.MemberListResponse{Header: &etcdserverpb.ResponseHeader{}}
	for _, address := range e.pd.Quorum.Addresses() {
		m := e.pd.member(address)
		resp.Members = append(resp.Members, &etcdserverpb.Member{ID: m.MemberId, Name: m.Name, ClientURLs: m.ClientUrls})
	}
	return resp, nil
}
