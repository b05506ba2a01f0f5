package pd

import (
	"context"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// safePointKey is where client-go looks for the horizon. It fails all reads once
// it has not been able to for 100 seconds.
const safePointKey = "/tidb/store/gcworker/saved_safe_point"

// Range looks like an etcd that holds that one key. It is not control's etcd.
func (s *server) Range(ctx context.Context, req *etcdserverpb.RangeRequest) (*etcdserverpb.RangeResponse, error) {
	if _, err := s.admit(nil); err != nil {
		return nil, err
	}
	if len(req.RangeEnd) > 0 || req.Revision != 0 {
		return nil, status.Error(codes.Unimplemented, "this is not an etcd: it serves only the present value of "+safePointKey)
	}
	resp := &etcdserverpb.RangeResponse{Header: &etcdserverpb.ResponseHeader{}}
	if string(req.Key) != safePointKey {
		return resp, nil
	}
	horizon, err := s.currentHorizon(ctx)
	resp.Kvs, resp.Count = []*mvccpb.KeyValue{{Key: req.Key, Value: []byte(horizon.String())}}, 1
	return resp, err
}

// currentHorizon asks the quorum, since a node that has just started or is cut off has an old horizon.
func (s *server) currentHorizon(ctx context.Context) (timestamp.TS, error) {
	ctx, cancel := context.WithTimeout(ctx, oracleWait)
	defer cancel()
	if err := s.Quorum.Sync(ctx); err != nil {
		return 0, status.Error(codes.Unavailable, err.Error())
	}
	return s.Horizon(), nil
}

// MemberList tells client-go's etcd client where else that key is served. It asks
// twice a minute, and logs a warning if nobody answers.
func (s *server) MemberList(context.Context, *etcdserverpb.MemberListRequest) (*etcdserverpb.MemberListResponse, error) {
	if _, err := s.admit(nil); err != nil {
		return nil, err
	}
	resp := &etcdserverpb.MemberListResponse{Header: &etcdserverpb.ResponseHeader{}}
	for _, address := range s.Quorum.Addresses() {
		m := s.member(address)
		resp.Members = append(resp.Members, &etcdserverpb.Member{ID: m.MemberId, Name: m.Name, ClientURLs: m.ClientUrls})
	}
	return resp, nil
}
