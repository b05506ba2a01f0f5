// Package pd serves the part of TiKV's PD protocol that its clients need to run
// transactions: members, timestamps, and where keys and stores are.
//
// Every control node answers all of it. The leader that clients are told of is
// the oracle, but one that goes on talking to another node is served all the same.
package pd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/control/live"
	"github.com/rangefeed/rangefeed/internal/control/oracle"
	"github.com/rangefeed/rangefeed/internal/control/quorum"
	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// oracleWait is how long a request for timestamps waits out a failover. Stock
// clients give up after three seconds, and then look for another node.
const oracleWait = 2500 * time.Millisecond

// Config connects the service to its control node.
type Config struct {
	Address string
	Certs   *certs.Dir
	Quorum  *quorum.Quorum
	Oracle  *oracle.Oracle
	Live    *live.State
	Roster  func() *pb.RosterRecord
	Horizon func() timestamp.TS
	// Serving returns why the node must not answer, or nil.
	Serving func() error
}

type server struct {
	pdpb.UnimplementedPDServer
	Config
	largeScan chan struct{} // Held by the one that is under way.
	// turnstile makes clients queue among themselves, and not on the locks that the
	// stores' requests for timestamps need too.
	turnstile sync.Mutex
}

// Register adds the service, and the little of etcd's protocol that client-go uses.
func Register(g *grpc.Server, cfg Config) {
	s := &server{Config: cfg, largeScan: make(chan struct{}, 1)}
	pdpb.RegisterPDServer(g, s)
	listOnly := etcdserverpb.Cluster_ServiceDesc
	listOnly.Methods = slices.DeleteFunc(slices.Clone(listOnly.Methods), func(m grpc.MethodDesc) bool { return m.MethodName != "MemberList" })
	g.RegisterService(&listOnly, &endpoints{pd: s})
	etcdserverpb.RegisterKVServer(g, &safePoint{horizon: cfg.Horizon})
}

// admit returns the header of a reply, unless the request must be refused.
func (s *server) admit(req *pdpb.RequestHeader) (*pdpb.ResponseHeader, error) {
	s.turnstile.Lock()
	defer s.turnstile.Unlock()
	if err := s.Serving(); err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	own := s.Quorum.ClusterID()
	if id := req.GetClusterId(); id != 0 && id != own {
		return nil, status.Errorf(codes.FailedPrecondition, "mismatch cluster id: this is cluster %d, and the client was opened on %d", own, id)
	}
	return &pdpb.ResponseHeader{ClusterId: own}, nil
}

func (s *server) GetMembers(ctx context.Context, req *pdpb.GetMembersRequest) (*pdpb.GetMembersResponse, error) {
	header, err := s.admit(req.GetHeader())
	if err != nil {
		return nil, err
	}
	// A client that is named a silent leader loses seconds on it. This node can
	// forward to whichever becomes the oracle, if it is with the majority.
	leader, alive := s.Oracle.Holder()
	if !alive || !s.Quorum.Up(leader) {
		leader = s.Address
	}
	if leader == s.Address {
		ctx, cancel := context.WithTimeout(ctx, oracleWait)
		defer cancel()
		if _, err := s.Oracle.Next(ctx, 1); err != nil {
			return nil, status.Error(codes.Unavailable, err.Error())
		}
		leader, _ = s.Oracle.Holder()
	}
	resp := &pdpb.GetMembersResponse{Header: header, Leader: s.member(leader), EtcdLeader: s.member(leader)}
	for _, address := range s.Quorum.Addresses() {
		resp.Members = append(resp.Members, s.member(address))
	}
	return resp, nil
}

func (s *server) member(address string) *pdpb.Member {
	urls := []string{rpc.BaseURL(address, s.Certs)}
	return &pdpb.Member{Name: address, MemberId: xxhash.Sum64String(address) >> 1, ClientUrls: urls, PeerUrls: urls}
}

func (s *server) GetClusterInfo(context.Context, *pdpb.GetClusterInfoRequest) (*pdpb.GetClusterInfoResponse, error) {
	header, err := s.admit(nil)
	return &pdpb.GetClusterInfoResponse{Header: header, ServiceModes: []pdpb.ServiceMode{pdpb.ServiceMode_PD_SVC_MODE}}, err
}

func (s *server) GetGCSafePoint(_ context.Context, req *pdpb.GetGCSafePointRequest) (*pdpb.GetGCSafePointResponse, error) {
	header, err := s.admit(req.Header)
	return &pdpb.GetGCSafePointResponse{Header: header, SafePoint: uint64(s.Horizon())}, err
}

func (s *server) Tso(stream pdpb.PD_TsoServer) error {
	next := s.Oracle.Next
	if len(metadata.ValueFromIncomingContext(stream.Context(), pb.OracleOnlyHeader)) > 0 {
		next = s.Oracle.NextHere
	}
	for {
		req, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		header, err := s.admit(req.Header)
		if err != nil {
			return err
		}
		if req.Count == 0 || req.Count > oracle.MaxCount {
			return status.Errorf(codes.InvalidArgument, "ask for 1 to %d timestamps at a time, not %d", oracle.MaxCount, req.Count)
		}
		ctx, cancel := context.WithTimeout(stream.Context(), oracleWait)
		last, err := next(ctx, req.Count)
		cancel()
		if err != nil {
			// Clients look for these words to know that they should ask who leads.
			return status.Error(codes.Unavailable, fmt.Sprint("not leader: ", err))
		}
		ts := &pdpb.Timestamp{Physical: int64(last >> timestamp.LogicalBits), Logical: int64(last.Logical())}
		if err := stream.Send(&pdpb.TsoResponse{Header: header, Count: req.Count, Timestamp: ts}); err != nil {
			return err
		}
	}
}
