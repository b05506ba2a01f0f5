package pdconn

import (
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc"

	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestALateRefusalFromADemotedClusterDoesNotOutlastTheDemotion(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	pdpb.RegisterPDServer(server, &member{oracle: new(atomic.Int64), clock: new(atomic.Int64)})
	go func() { _ = server.Serve(l) }()
	defer server.Stop()
	c, err := Open(t.Context(), []string{l.Addr().String()}, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	c.hearOfDemotion(pb.ErrDemoted)
	for began := time.Now(); ; time.Sleep(time.Millisecond) {
		if _, err := c.Timestamp(t.Context()); err == nil {
			return
		} else if !errors.Is(err, pb.ErrDemoted) || time.Since(began) > time.Minute {
			t.Fatal(err)
		}
	}
}
