package streamtest

import (
	"context"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/internal/store/publisher"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A slowLookups takes a while over each answer, as one of megabytes does, and counts those that it has at once.
type slowLookups struct {
	pb.UnimplementedHistoryServer
	mu         sync.Mutex
	open, most int
}

func (s *slowLookups) count(n int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.open += n
	s.most = max(s.most, s.open)
}

func (s *slowLookups) Previous(context.Context, *pb.PreviousRequest) (*pb.PreviousResponse, error) {
	s.count(1)
	defer s.count(-1)
	time.Sleep(50 * time.Millisecond)
	return &pb.PreviousResponse{Outcomes: []pb.PreviousResponse_Outcome{pb.PreviousResponse_OUTCOME_FOUND}, Values: [][]byte{[]byte("old")}}, nil
}

func TestManyReadersOfOnePreviousValueAskItsStoreAFewAtATime(t *testing.T) {
	t.Parallel()
	n, store := newNetwork(t, 1, publisher.Limits{}), &slowLookups{}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer(rpc.ServerOptions()...)
	pb.RegisterHistoryServer(server, store)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	c := backfill.New(backfill.Config{Directory: n, CallTimeout: time.Minute, Dial: func(_ string, opts ...grpc.DialOption) (*grpc.ClientConn, error) {
		return dial(listener.Addr().String(), opts...)
	}})
	defer c.Close()
	var readers sync.WaitGroup
	for range 200 {
		readers.Go(func() {
			got, err := c.Previous(n.ctx, slices.Collect(change.Block(nil).Append(change.Change{TS: 5, Key: []byte("a")}).Records()))
			if err != nil || string(got[0]) != "old" {
				t.Errorf("got %q, %v", got, err)
			}
		})
	}
	if readers.Wait(); store.most > 16 {
		t.Errorf("the store had %d answers at once", store.most)
	}
}
