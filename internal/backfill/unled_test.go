package backfill

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestALookupWaitsForASilentStoreOnlyUntilItsRangeIsUnled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		frozen := func(ctx context.Context, _ string, _, _ any, _ *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption) error {
			<-ctx.Done()
			return ctx.Err()
		}
		c := New(Config{Directory: directory{{Range: &pb.Range{}, Leader: 1}}, Dial: func(address string, _ ...grpc.DialOption) (*grpc.ClientConn, error) {
			return grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithUnaryInterceptor(frozen))
		}})
		defer c.Close()
		const noticedAfter = 700 * time.Millisecond
		began := time.Now()
		ctx := WithUnled(t.Context(), func([]byte) bool { return time.Since(began) >= noticedAfter })
		ctx = WithIdle(ctx, func(func() error) error { return context.Canceled })
		_, err := c.Previous(ctx, []change.Record{change.Block{}.Append(change.Change{TS: 5, Key: []byte("k")}).First()})
		if partial, ok := errors.AsType[*UnansweredError](err); !ok || len(partial.Missing) != 1 || time.Since(began) != noticedAfter {
			t.Errorf("it ended after %s, with %v", time.Since(began), err)
		}
	})
}
