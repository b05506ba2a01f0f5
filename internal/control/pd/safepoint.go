package pd

import (
	"context"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// safePointKey is where client-go looks for the horizon. It fails all reads once
// it has not been able to for 100 seconds.
const safePointKey = "/tidb/store/gcworker/saved_safe_point"

// Range looks like an etcd that holds that one key. It is not control's etcd.
func (s *server) Range(_ context.Context, req *etcdserverpb.RangeRequest) (*etcdserverpb.RangeResponse, error) {
	resp := &etcdserverpb.RangeResponse{Header: &etcdserverpb.ResponseHeader{}}
	if string(req.Key) == safePointKey {
		resp.Kvs, resp.Count = []*mvccpb.KeyValue{{Key: req.Key, Value: []byte(s.Horizon().String())}}, 1
	}
	return resp, nil
}

// MemberList tells client-go's etcd client where else that key is served. It asks
// twice a minute, and logs a warning if nobody answers.
func (s *server) MemberList(context.Context, *etcdserverpb.MemberListRequest) (*etcdserverpb.MemberListResponse, error) {
	resp := &etcdserverpb.MemberListResponse{Header: &etcdserverpb.ResponseHeader{}}
	for _, address := range s.Quorum.Addresses() {
		m := s.member(address)
		resp.Members = append(resp.Members, &etcdserverpb.Member{ID: m.MemberId, Name: m.Name, ClientURLs: m.ClientUrls})
	}
	return resp, nil
}
