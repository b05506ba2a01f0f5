package pdconn

import (
	"context"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A member is a control node that is silent if it comes before the oracle, and a follower if after.
type member struct {
	pdpb.UnimplementedPDServer
	index         int64
	oracle, clock *atomic.Int64
	all           []*pdpb.Member
}

func (m *member) hang(ctx context.Context) error {
	if m.index < m.oracle.Load() {
		<-ctx.Done()
	}
	return ctx.Err()
}

func (m *member) GetMembers(ctx context.Context, _ *pdpb.GetMembersRequest) (*pdpb.GetMembersResponse, error) {
	header := &pdpb.ResponseHeader{ClusterId: uint64(100 + m.index)}
	if m.index > m.oracle.Load() {
		header.Error = &pdpb.Error{Message: "ask another"}
	}
	return &pdpb.GetMembersResponse{Header: header, Members: m.all}, m.hang(ctx)
}

func (m *member) Tso(stream pdpb.PD_TsoServer) error {
	for {
		r, err := stream.Recv()
		if err != nil || m.hang(stream.Context()) != nil || m.index != m.oracle.Load() {
			return status.Error(codes.Unavailable, "not leader")
		}
		_ = stream.Send(&pdpb.TsoResponse{Count: r.GetCount(), Timestamp: &pdpb.Timestamp{Logical: m.clock.Add(int64(r.GetCount()))}})
	}
}

func TestCallsFollowTheOraclePastSilentNodesToOnesNotListed(t *testing.T) {
	var oracle, clock atomic.Int64
	var addrs []string
	all := []*pdpb.Member{{}, {}, {}}
	for i := range int64(3) {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		server := grpc.NewServer()
		pdpb.RegisterPDServer(server, &member{index: i, oracle: &oracle, clock: &clock, all: all})
		all[i].ClientUrls = []string{"http://" + l.Addr().String()}
		go func() { _ = server.Serve(l) }()
		defer server.Stop()
		addrs = append(addrs, l.Addr().String())
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	c, err := Open(ctx, addrs[:1], nil)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()

	var seen sync.Map
	for i := range int64(3) {
		oracle.Store(i)
		var members pdpb.GetMembersResponse
		if err := c.Invoke(ctx, "/pdpb.PD/GetMembers", &pdpb.GetMembersRequest{}, &members); err != nil || members.GetHeader().GetClusterId() != uint64(100+i) {
			t.Fatalf("with oracle %d: %v, %v", i, &members, err)
		}
		var wg sync.WaitGroup
		for range 200 {
			wg.Go(func() {
				before := timestamp.TS(clock.Load())
				ts, err := c.Timestamp(ctx)
				if _, twice := seen.LoadOrStore(ts, true); err != nil || twice || ts <= before || ts > timestamp.TS(clock.Load()) {
					t.Errorf("got %d (twice: %t) after %d: %v", ts, twice, before, err)
				}
			})
		}
		wg.Wait()
	}
}

func TestOpenSaysWhereItFoundNobody(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if _, err := Open(ctx, []string{"127.0.0.1:1"}, nil); err == nil || !strings.Contains(err.Error(), "127.0.0.1:1") {
		t.Errorf("got %v", err)
	}
}

func TestOpenDoesNotWaitWithTheWrongRole(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(any, grpc.ServerStream) error { return status.Error(codes.PermissionDenied, "a monitor") }))
	go func() { _ = server.Serve(l) }()
	defer server.Stop()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	if _, err := Open(ctx, []string{l.Addr().String()}, nil); status.Code(err) != codes.PermissionDenied || ctx.Err() != nil {
		t.Errorf("got %v, with the context's error %v", err, ctx.Err())
	}
}
