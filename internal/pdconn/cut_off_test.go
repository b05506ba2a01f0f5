package pdconn

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc"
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
