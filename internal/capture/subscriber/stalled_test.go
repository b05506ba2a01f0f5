package subscriber

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A hangingStore sends one frame on each stream, and more only once it is mended.
type hangingStore struct {
	pb.UnimplementedPublisherServer
	mended atomic.Bool
}

func (h *hangingStore) Stream(stream pb.Publisher_StreamServer) error {
	for sequence := uint64(1); ; sequence++ {
		if err := stream.Send(&pb.StreamFrame{Sequence: sequence}); err != nil {
			return err
		}
		for wait := true; wait; wait = !h.mended.Load() {
			if !sleep.For(stream.Context(), 10*time.Millisecond) {
				return nil
			}
		}
	}
}

func TestAStoreWhoseStreamsAllHangAfterTheirFirstFrameIsNotHeard(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server, store := grpc.NewServer(), &hangingStore{}
	pb.RegisterPublisherServer(server, store)
	s := New(Config{Log: slog.New(slog.DiscardHandler), Dial: func(address string, opts ...grpc.DialOption) (*grpc.ClientConn, error) {
		return rpc.Dial(address, nil, opts...)
	}})
	f := &follower{Subscriber: s, target: pb.NewStreamTarget(1, 1, 1), done: make(chan struct{})}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var wg sync.WaitGroup
	defer func() { cancel(); server.Stop(); wg.Wait() }()
	wg.Go(func() { _ = server.Serve(listener) })
	wg.Go(func() { f.run(ctx, listener.Addr().String(), nil, func(err error) { t.Error(err) }) })
	await := func(what string, done func() bool) {
		for !done() {
			if !sleep.For(ctx, 5*time.Millisecond) {
				t.Fatal("gave up waiting until", what)
			}
		}
	}

	await("a second stream has brought its frame", func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.core.counts.connections > 1 && s.core.streams[1] != nil && s.core.streams[1].sequence > 0
	})
	if len(s.Heard()) > 0 {
		t.Error("the store counts as heard, so it would keep its leaders")
	}
	store.mended.Store(true)
	await("the store is heard again", func() bool { return len(s.Heard()) > 0 })
}
