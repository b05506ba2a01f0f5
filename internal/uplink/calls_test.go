package uplink

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestALookUpGoesToFurtherNodesLaterInALargeCluster(t *testing.T) {
	for stores, want := range map[int]time.Duration{3: 50 * time.Millisecond, 400: 500 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			l := &Link{controls: []*control{{}, {}, {}}, view: &View{Stores: map[uint64]*pb.StoreInfo{}}}
			l.preferred.Store(l.controls[0])
			for id := range uint64(stores) {
				l.view.Stores[id] = &pb.StoreInfo{}
			}
			var asked atomic.Int64
			firstIsSilent := func(_ pb.ControlClient, ctx context.Context, _ *int, _ ...grpc.CallOption) (*int, error) {
				if asked.Add(1) == 1 {
					<-ctx.Done()
				}
				return new(int), ctx.Err()
			}
			began := time.Now()
			if _, err := lookUp(t.Context(), l, firstIsSilent, nil); err != nil || time.Since(began) != want {
				t.Errorf("among %d stores, it returned %v after %s, want %s", stores, err, time.Since(began), want)
			}
		})
	}
}
