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
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/control/live"
	"github.com/rangefeed/rangefeed/internal/control/oracle"
	"github.com/rangefeed/rangefeed/internal/control/quorum"
	"github.com/rangefeed/rangefeed/internal/node"
	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/shed"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// oracleWait is how long a request for timestamps waits out a failover. Stock
// clients give up after three seconds, and then look for another node.
const oracleWait = 2500 * time.Millisecond

// coldStartWait is shorter than our writers wait for an answer, so that they hear why they get no timestamp.
const coldStartWait = 750 * time.Millisecond

// Config connects the service to its control node.
type Config struct {
	Address string
	Certs   *certs.Dir
	Quorum  *quorum.Quorum
	Oracle  *oracle.Oracle
	Live    *live.State
	Roster  func() *pb.RosterRecord
	Horizon func() timestamp.TS
	// Demand is told of each batch of timestamps that a client has been given.
	Demand func(count int)
	// Timeline returns the current one, as far as the node knows.
	Timeline func() uint64
	// Commit returns the protocol that writers are to use.
	Commit func() sequence.Protocol
	// Serving returns why the node must not answer, or nil.
	Serving func() error
	// AwaitColdStart returns nil once writers may have timestamps, or why not when its context or its patience ends.
	AwaitColdStart func(ctx context.Context, patience time.Duration) error
	// AdmitEarlierWriter comes before an earlier release's Go client learns where a key is. An error has it ask again.
	AdmitEarlierWriter func(context.Context) error
	Log                *slog.Logger
}

type server struct {
	Config
	largeScan  *semaphore.Weighted // Held by the one that is under way.
	smallScans *semaphore.Weighted // Each holds its limit.
	held       atomic.Int64        // Look-ups and scans that wait for their ranges to be reported.
	// turnstile makes clients queue among themselves, and not on the locks that the
	// stores' requests for timestamps need too.
	turnstile sync.Mutex
	refusals  rate.Sometimes // Paces what is logged of barred clients.
}

func newServer(cfg Config) *server {
	return &server{
		Config: cfg, largeScan: semaphore.NewWeighted(1), smallScans: semaphore.NewWeighted(smallScansRanges),
		refusals: rate.Sometimes{Interval: time.Minute},
	}
}

// Register adds the service, and the little of etcd's protocol that client-go uses.
//
// It declares only the methods that are served. gRPC answers the others as unimplemented, and does not
// decode their requests, some of which would take hundreds of times their size.
func Register(g *grpc.Server, cfg Config) {
	s := newServer(cfg)
	g.RegisterService(&grpc.ServiceDesc{
		ServiceName: "pdpb.PD",
		Methods: []grpc.MethodDesc{
			unary("GetMembers", s.GetMembers), unary("GetClusterInfo", s.GetClusterInfo), unary("GetGCSafePoint", s.GetGCSafePoint),
			unary("GetRegion", s.GetRegion), unary("GetPrevRegion", s.GetPrevRegion), unary("GetRegionByID", s.GetRegionByID),
			unary("ScanRegions", s.ScanRegions), unary("BatchScanRegions", s.BatchScanRegions),
			unary("GetStore", s.GetStore), unary("GetAllStores", s.GetAllStores), unary("LoadGlobalConfig", s.LoadGlobalConfig),
		},
		Streams: []grpc.StreamDesc{{StreamName: "Tso", ClientStreams: true, ServerStreams: true, Handler: func(_ any, stream grpc.ServerStream) error {
			return s.Tso(&grpc.GenericServerStream[pdpb.TsoRequest, pdpb.TsoResponse]{ServerStream: stream})
		}}},
	}, nil)
	g.RegisterService(&grpc.ServiceDesc{ServiceName: "etcdserverpb.Cluster", Methods: []grpc.MethodDesc{unary("MemberList", s.MemberList)}}, nil)
	g.RegisterService(&grpc.ServiceDesc{ServiceName: "etcdserverpb.KV", Methods: []grpc.MethodDesc{unary("Range", s.Range)}}, nil)
}

// unary needs a server that has an interceptor, as every node's does.
func unary[Request, Reply any](name string, answer func(context.Context, *Request) (*Reply, error)) grpc.MethodDesc {
	handle := func(ctx context.Context, req any) (any, error) { return answer(ctx, req.(*Request)) }
	return grpc.MethodDesc{MethodName: name, Handler: func(_ any, ctx context.Context, decode func(any) error, intercept grpc.UnaryServerInterceptor) (any, error) { //nolint:revive // The order is gRPC's.
		req := new(Request)
		if err := decode(req); err != nil {
			return nil, err
		}
		method, _ := grpc.Method(ctx)
		return intercept(ctx, req, &grpc.UnaryServerInfo{FullMethod: method}, handle)
	}}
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
		// PD's own words for this make TiKV's Go client end its whole process, with no message if its log is off.
		return nil, status.Errorf(codes.FailedPrecondition, "this is cluster %d, and the client was opened on another cluster (%d): if this one is meant, open a new client", own, id)
	}
	return &pdpb.ResponseHeader{ClusterId: own}, nil
}

func (s *server) GetMembers(ctx context.Context, req *pdpb.GetMembersRequest) (*pdpb.GetMembersResponse, error) {
	header, err := s.admit(req.GetHeader())
	if err != nil {
		return nil, err
	}
	if s.barred(ctx) {
		return noMembers(header), nil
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

func (s *server) GetGCSafePoint(ctx context.Context, req *pdpb.GetGCSafePointRequest) (*pdpb.GetGCSafePointResponse, error) {
	header, err := s.admit(req.Header)
	if err != nil {
		return nil, err
	}
	horizon, err := s.currentHorizon(ctx)
	return &pdpb.GetGCSafePointResponse{Header: header, SafePoint: uint64(horizon)}, err
}

// clientOf tells clients apart as stores do: by their certificate's name and their host, or else by their connection.
func clientOf(ctx context.Context) shed.Client {
	name, address := node.Caller(ctx).Name, node.Connection(ctx).RemoteAddr().String()
	if host, _, err := net.SplitHostPort(address); err == nil && name != "" {
		address = host
	}
	return shed.Client(address + " " + name)
}

func (s *server) Tso(stream pdpb.PD_TsoServer) error {
	client, next := oracle.ForClient(stream.Context(), clientOf(stream.Context())), s.Oracle.Next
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
		if s.barred(stream.Context()) { // It connected while the stores allowed it, or to an earlier build.
			return s.refuseConnected(stream.Context())
		}
		if req.Count == 0 || req.Count > oracle.MaxCount {
			return status.Errorf(codes.InvalidArgument, "ask for 1 to %d timestamps at a time, not %d", oracle.MaxCount, req.Count)
		}
		if req.DcLocation != "" && req.DcLocation != "global" {
			return status.Errorf(codes.InvalidArgument, "there is one oracle, and none for the location %.64q: use the global scope", req.DcLocation)
		}
		ctx, cancel := context.WithTimeout(client, oracleWait)
		var last timestamp.TS
		if err = s.AwaitColdStart(ctx, coldStartWait); err == nil {
			last, err = next(ctx, req.Count)
		}
		cancel()
		if errors.Is(err, pb.ErrDemoted) {
			return status.Error(codes.FailedPrecondition, err.Error())
		} else if err != nil {
			// Clients look for these words to know that they should ask who leads.
			return status.Error(codes.Unavailable, fmt.Sprint("not leader: ", err))
		}
		s.Demand(int(req.Count))
		ts := &pdpb.Timestamp{Physical: int64(last >> timestamp.LogicalBits), Logical: int64(last.Logical())}
		if err := stream.Send(&pdpb.TsoResponse{Header: header, Count: req.Count, Timestamp: ts}); err != nil {
			return err
		}
	}
}
