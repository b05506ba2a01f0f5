package node

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestTheLookUpsOfNodesLeaveCoresAndMemoryForOtherCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const excess = 100
		l, finish := newLookUps(), make(chan struct{})
		var begun, refused atomic.Int64
		var all sync.WaitGroup
		call := func(method string) {
			_, err := l.inTurn(t.Context(), nil, &grpc.UnaryServerInfo{FullMethod: method}, func(context.Context, any) (any, error) {
				begun.Add(1)
				return <-finish, nil
			})
			if status.Code(err) == codes.Unavailable {
				refused.Add(1)
			}
		}
		expect := func(when string, want int) {
			if synctest.Wait(); begun.Load() != int64(want) || refused.Load() != excess {
				t.Errorf("%s, %d calls have begun and %d were refused, want %d and %d", when, begun.Load(), refused.Load(), want, excess)
			}
		}
		for range maxLookUps + excess {
			all.Go(func() { call(pb.Control_LocateKeys_FullMethodName) })
		}
		half := max(runtime.GOMAXPROCS(0)/2, 1)
		expect("in a flood", half)
		all.Go(func() { call(pb.Control_GetHorizon_FullMethodName) })
		expect("with another call", half+1)
		close(finish)
		all.Wait()
		expect("in the end", maxLookUps+1)
	})
}
