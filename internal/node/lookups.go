package node

import (
	"context"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// maxLookUps may be running or waiting. A store has one open, and repeats it if that is refused.
const maxLookUps = 1024

// Nodes' connections take no turns, since timestamps and heartbeats are on them. But a fault sends every
// store to control at once, each for thousands of keys. So those look-ups have half of the cores, and wait for them.
type lookUps struct {
	running *semaphore.Weighted
	open    atomic.Int64
}

func newLookUps() *lookUps {
	return &lookUps{running: semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0)/2, 1)))}
}

func (l *lookUps) inTurn(ctx context.Context, req any, info *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
	if info.FullMethod != pb.Control_LocateKeys_FullMethodName && info.FullMethod != pb.Control_ListRanges_FullMethodName {
		return next(ctx, req)
	}
	defer l.open.Add(-1)
	if l.open.Add(1) > maxLookUps {
		return nil, status.Error(codes.Unavailable, "this control node has too many look-ups waiting: try again")
	}
	if err := l.running.Acquire(ctx, 1); err != nil {
		return nil, status.FromContextError(err).Err()
	}
	defer l.running.Release(1)
	runtime.Gosched() // Whatever else is runnable goes first.
	return next(ctx, req)
}
