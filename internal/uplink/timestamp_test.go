package uplink

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestControlNodesThatAreDownAreAskedForATimestampOnceInEachHedgeDelay(t *testing.T) {
	var tries atomic.Int64
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	refuse := func(_ context.Context, _ *grpc.StreamDesc, _ *grpc.ClientConn, method string, _ grpc.Streamer, _ ...grpc.CallOption) (grpc.ClientStream, error) {
		if method == pb.Control_Timestamps_FullMethodName && tries.Add(1) == 1 {
			time.AfterFunc(10*timestampHedge, cancel)
		}
		return nil, errors.New("connection refused")
	}
	l, err := New(Config{
		Addresses: []string{"a", "b", "c"}, Log: slog.New(slog.DiscardHandler),
		Dial: func(address string, _ ...grpc.DialOption) (*grpc.ClientConn, error) {
			return rpc.Dial(address, nil, grpc.WithStreamInterceptor(refuse)) // No call gets as far as connecting.
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { _ = l.Run(ctx) })
	began := time.Now()
	if ts, err := l.Timestamp(ctx); err == nil {
		t.Fatalf("got the timestamp %s", ts)
	}
	if most := 3 * int64(1+time.Since(began)/timestampHedge); tries.Load() == 0 || tries.Load() > most {
		t.Errorf("%d tries in %s, want 1 to %d", tries.Load(), time.Since(began), most)
	}
}
