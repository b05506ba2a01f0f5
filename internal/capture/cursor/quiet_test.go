package cursor

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/internal/uplink"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// oneRange is a directory with one store, which leads all keys.
type oneRange struct{}

func (oneRange) Ranges(context.Context, span.Span) ([]*pb.RangeState, error) {
	return []*pb.RangeState{{Range: &pb.Range{Id: 1}, Leader: 1}}, nil
}

func (oneRange) View() (*uplink.View, <-chan struct{}) {
	return &uplink.View{Stores: map[uint64]*pb.StoreInfo{1: {Id: 1, Address: "store", State: pb.StoreInfo_STATE_ACTIVE}}}, nil
}

// The store's first hundred answers have no change. Either it is working through a lot of old data, or the range is not resolved.
func TestAScanOfQuietKeysKeepsItsTurnOnlyWhileTheStoresWorkOnIt(t *testing.T) {
	const answers, patience, replayBytes = 100, 200 * time.Millisecond, 1 << 20
	for _, resolved := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			calls := 0
			store := func(_ context.Context, _ string, req, reply any, _ *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption) error {
				time.Sleep(patience)
				switch calls++; {
				case calls > answers:
				case resolved:
					reply.(*pb.HistoryResponse).Unread = req.(*pb.HistoryRequest).Parts
				default:
					reply.(*pb.HistoryResponse).Unresolved = req.(*pb.HistoryRequest).Parts
				}
				return nil
			}
			stores := backfill.New(backfill.Config{Directory: oneRange{}, Dial: func(address string, _ ...grpc.DialOption) (*grpc.ClientConn, error) {
				return grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithUnaryInterceptor(store))
			}})
			defer stores.Close()
			s := &Source{cfg: Config{Subscription: &world{}, History: stores, ReplayBytes: replayBytes, ReplayPatience: patience}, replayMemory: turns{free: replayBytes}}
			sl := s.fetch(query{keys: backfill.Keys{Set: span.Prefixes([]byte("quiet/"))}, after: change.Position{TS: 1}, through: change.Position{TS: 9}, maxBytes: 1 << 10})
			synctest.Wait()
			var other sync.WaitGroup
			other.Go(func() { s.replayMemory.take(t.Context(), replayBytes, standing{}) })
			<-sl.ready
			if resolved && sl.err != nil || !resolved && !errors.Is(sl.err, errYielded) {
				t.Errorf("with resolved=%t, the scan ends after %d answers with %v", resolved, calls, sl.err)
			}
			sl.close()
			other.Wait()
		})
	}
}

// queuedScans are stores that have a long queue, so that a scan which is given up loses its place.
type queuedScans struct {
	*world
	wait time.Duration
}

func (q queuedScans) Scan(ctx context.Context, keys backfill.Keys, from, until timestamp.TS, emit func(change.Block) error) error {
	if !sleep.For(ctx, q.wait) {
		return ctx.Err()
	}
	return q.world.Scan(ctx, keys, from, until, emit)
}

func TestACrowdOfReplaysGoesOnThoughEachScanWaitsLongInTheStores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 4<<10)
		from := w.now
		w.traffic(500, 0, 1, 2, 3)
		wait := 5 * scanPatience * w.source.cfg.ReplayPatience
		w.source.cfg.History = queuedScans{w, wait}
		ctx, cancel := context.WithTimeout(t.Context(), 100*wait)
		defer cancel()
		var readers sync.WaitGroup
		for range 2 * scanShare {
			r := w.read(Request{From: from})
			readers.Go(func() {
				if _, err := r.Next(ctx); err != nil {
					t.Errorf("a reader has got nothing: %v", err)
				}
			})
		}
		readers.Wait()
	})
}
