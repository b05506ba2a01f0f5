package streamtest

import (
	"context"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/internal/store/publisher"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A hungStore takes calls, and answers nothing but pings.
type hungStore struct {
	pb.UnimplementedHistoryServer
	givenUp func()
}

func (h hungStore) Read(ctx context.Context, _ *pb.HistoryRequest) (*pb.HistoryResponse, error) {
	<-ctx.Done()
	h.givenUp()
	return nil, ctx.Err()
}

// After three failures a read bears a longer silence than lies between two pings. Here it does so from the start.
func TestPingsDoNotHideAHungStoreFromARead(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, publisher.Limits{})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, givenUp := context.WithCancel(n.ctx)
	defer givenUp()
	server := grpc.NewServer(append(rpc.ServerOptions(), grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Second}))...)
	pb.RegisterHistoryServer(server, hungStore{givenUp: givenUp})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	c := backfill.New(backfill.Config{Directory: n, Dial: func(_ string, opts ...grpc.DialOption) (*grpc.ClientConn, error) {
		return dial(listener.Addr().String(), opts...)
	}})
	defer c.Close()
	if _, err := c.Sum(ctx, backfill.Keys{}, 0, 1); err == nil || n.ctx.Err() != nil {
		t.Errorf("the read has waited a minute for one call to a hung store, and ended with %v", err)
	}
}
