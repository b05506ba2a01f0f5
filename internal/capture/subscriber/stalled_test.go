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
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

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

// follow returns a Subscriber that follows one store until the test ends.
func follow(t *testing.T, store pb.PublisherServer) (s *Subscriber, await func(what string, done func() bool)) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	pb.RegisterPublisherServer(server, store)
	s = New(Config{Log: slog.New(slog.DiscardHandler), Dial: func(address string, opts ...grpc.DialOption) (*grpc.ClientConn, error) {
		return rpc.Dial(address, nil, opts...)
	}})
	f := &follower{Subscriber: s, target: pb.NewStreamTarget(1, 1, 1), done: make(chan struct{})}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var wg sync.WaitGroup
	t.Cleanup(func() { cancel(); server.Stop(); wg.Wait() })
	wg.Go(func() { _ = server.Serve(listener) })
	wg.Go(func() { f.run(ctx, listener.Addr().String(), nil, func(err error) { t.Error(err) }) })
	return s, func(what string, done func() bool) {
		for !done() {
			if !sleep.For(ctx, 5*time.Millisecond) {
				t.Fatal("gave up waiting until", what)
			}
		}
	}
}

func TestAStoreWhoseStreamsAllHangAfterTheirFirstFrameIsNotHeard(t *testing.T) {
	t.Parallel()
	store := &hangingStore{}
	s, await := follow(t, store)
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

// An idleStore leads nothing, so its frames are small. Its first stream breaks, and large packets pass only once it is mended.
type idleStore struct {
	pb.UnimplementedPublisherServer
	broke, mended atomic.Bool
	frames        atomic.Int64
}

func (s *idleStore) Stream(stream pb.Publisher_StreamServer) error {
	for sequence := uint64(1); sleep.For(stream.Context(), 10*time.Millisecond); sequence++ {
		if err := stream.Send(&pb.StreamFrame{Sequence: sequence}); err != nil {
			return err
		}
		if !s.broke.Swap(true) {
			return status.Error(codes.Unavailable, "the connection timed out")
		}
		s.frames.Add(1)
	}
	return nil
}

func (s *idleStore) Echo(ctx context.Context, p *pb.Padding) (*pb.Padding, error) {
	const jumboPacketBytes = 9000
	for len(p.Filler) > jumboPacketBytes && !s.mended.Load() {
		if !sleep.For(ctx, 10*time.Millisecond) {
			return nil, ctx.Err()
		}
	}
	return p, nil
}

func TestAStoreWhoseStreamHasFailedIsNotHeardUntilLargePacketsPass(t *testing.T) {
	t.Parallel()
	store := &idleStore{}
	s, await := follow(t, store)
	await("its stream has worked for two seconds", func() bool { return store.frames.Load() > 200 })
	if len(s.Heard()) > 0 {
		t.Error("the store counts as heard, so it would be given leaders, and feeds would wait again")
	}
	store.mended.Store(true)
	await("the store is heard again", func() bool { return len(s.Heard()) > 0 })
}

// An earlierStore is an idleStore that refuses to echo.
type earlierStore struct {
	idleStore
	refusal codes.Code
}

func (s *earlierStore) Echo(context.Context, *pb.Padding) (*pb.Padding, error) {
	return nil, status.Error(s.refusal, "this build has no such call")
}

func TestAStoreOfAnEarlierBuildIsHeardAgainAfterItsStreamHasFailed(t *testing.T) {
	t.Parallel()
	for name, refusal := range map[string]codes.Code{"plaintext": codes.Unimplemented, "certificates": codes.PermissionDenied} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store := &earlierStore{refusal: refusal}
			s, await := follow(t, store)
			await("the store is heard on its second stream", func() bool { return store.frames.Load() > 0 && len(s.Heard()) > 0 })
		})
	}
}
