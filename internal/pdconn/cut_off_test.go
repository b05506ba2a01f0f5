package pdconn

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// A directory answers every look-up at once, as a node that is cut off does too. Its range's id is its own index.
type directory struct{ *member }

func (d directory) GetRegion(context.Context, *pdpb.GetRegionRequest) (*pdpb.GetRegionResponse, error) {
	return &pdpb.GetRegionResponse{Region: &metapb.Region{Id: uint64(d.index)}}, nil
}

func TestLookUpsLeaveANodeThatIsCutOffThoughItAnswersThem(t *testing.T) {
	t.Parallel()
	var oracle, clock atomic.Int64
	var addrs []string
	for i := range int64(2) {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		server := grpc.NewServer()
		pdpb.RegisterPDServer(server, directory{&member{index: i, oracle: &oracle, clock: &clock}})
		go func() { _ = server.Serve(l) }()
		defer server.Stop()
		addrs = append(addrs, l.Addr().String())
	}
	c, err := Open(t.Context(), addrs, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()

	oracle.Store(1)
	for range 20 { // On a busy machine the oracle can be late, and the other node is then asked too.
		var found pdpb.GetRegionResponse
		if _, err := c.Timestamp(t.Context()); err != nil {
			t.Fatal(err)
		}
		if c.Invoke(t.Context(), "/pdpb.PD/GetRegion", &pdpb.GetRegionRequest{}, &found) == nil && found.GetRegion().GetId() == 1 {
			return
		}
	}
	t.Error("every look-up went to the node that has lost its quorum")
}

// A forwarder is a node that grants what it may forward, and nothing else.
type forwarder struct{ *member }

func (f forwarder) Tso(stream pdpb.PD_TsoServer) error {
	if len(metadata.ValueFromIncomingContext(stream.Context(), pb.OracleOnlyHeader)) > 0 {
		return status.Error(codes.Unavailable, "not leader")
	}
	return f.member.Tso(stream)
}

func TestAClientThatCannotReachTheOracleHasItsRequestsForwarded(t *testing.T) {
	t.Parallel()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	pdpb.RegisterPDServer(server, forwarder{&member{oracle: new(atomic.Int64), clock: new(atomic.Int64)}})
	go func() { _ = server.Serve(l) }()
	defer server.Stop()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	c, err := Open(ctx, []string{"127.0.0.1:1", l.Addr().String()}, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for range 2 * time.Minute / forwardAfter { // Only the first may wait that long.
		if _, err := c.Timestamp(ctx); err != nil {
			t.Fatal(err)
		}
	}
}
