package history

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/scan"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/internal/uplink"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A metered store counts the bytes of the values that are taken from its engine.
type metered struct {
	*store
	taken atomic.Int64
}

type meteredView struct {
	engine.View
	taken *atomic.Int64
}

type meteredIterator struct {
	engine.Iterator
	taken *atomic.Int64
}

func (m *metered) View() (engine.View, timestamp.TS) {
	return meteredView{m.engine.View(), &m.taken}, 0
}

func (v meteredView) Iter(b engine.Bounds) engine.Iterator {
	return meteredIterator{v.View.Iter(b), v.taken}
}

func (it meteredIterator) Value() []byte {
	value := it.Iterator.Value()
	it.taken.Add(int64(len(value)))
	return value
}

// A directory says that store 1 leads every range.
type directory struct{ *store }

func (d directory) Ranges(context.Context, span.Span) (states []*pb.RangeState, _ error) {
	for r := range d.Led(span.Span{}) {
		states = append(states, &pb.RangeState{Range: &pb.Range{Start: r.Span.Start, End: r.Span.End}, Leader: 1})
	}
	return states, nil
}

func (directory) View() (*uplink.View, <-chan struct{}) {
	return &uplink.View{ClusterID: 1, Stores: map[uint64]*pb.StoreInfo{1: {Id: 1, Address: "store", State: pb.StoreInfo_STATE_ACTIVE}}}, nil
}

// replay reads every range with capture's own client, and returns the sum of the changes and their bytes.
func (m *metered) replay(callBytes int) (sum change.Sum, bytes int64) {
	server := NewServer(m, func(f func()) { f() }, Config{Cluster: 1, Store: 1, Budget: scan.NewBudget()})
	call := func(ctx context.Context, _ string, req, reply any, _ *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption) error {
		resp, err := server.Read(ctx, req.(*pb.HistoryRequest))
		proto.Merge(reply.(proto.Message), resp)
		return err
	}
	c := backfill.New(backfill.Config{Directory: directory{m.store}, CallBytes: callBytes, CallTimeout: time.Minute,
		Dial: func(address string, _ ...grpc.DialOption) (*grpc.ClientConn, error) {
			return grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithUnaryInterceptor(call))
		}})
	defer c.Close()
	var prefixes [][]byte
	for r := range m.Led(span.Span{}) {
		prefixes = append(prefixes, r.Span.Start)
	}
	m.must(c.Scan(m.t.Context(), backfill.Keys{Set: span.Prefixes(prefixes...)}, 0, 10, func(b change.Block) error {
		for r := range b.Records() {
			sum.Add(r)
		}
		bytes += int64(len(b))
		return nil
	}))
	return sum, bytes
}

// A step takes the value after its last one too, so ranges of several large values are read about twice.
func TestAReplayOfLargeValuesReadsLittleMoreThanItReturns(t *testing.T) {
	const ranges, callBytes = 64, 64 << 10
	for _, c := range []struct {
		rows       int
		valueBytes []int // Of the ranges in turn.
		most       float64
	}{
		{1, []int{2 * callBytes}, 1.5}, {1, []int{callBytes / 2}, 1.5}, {1, []int{2 * callBytes, 10}, 2},
		{4, []int{2 * callBytes}, 2.5}, {4, []int{callBytes / 3}, 2.5},
	} {
		t.Run(fmt.Sprint(c.rows, c.valueBytes), func(t *testing.T) {
			m := &metered{store: newStore(t, ranges)}
			for i := range ranges * c.rows {
				m.write(i/c.rows, i%c.rows, 10, make([]byte, c.valueBytes[i/c.rows%len(c.valueBytes)]))
			}
			m.engine.Commit()
			sum, returned := m.replay(callBytes)
			times := float64(m.taken.Load()) / float64(returned)
			t.Logf("the store read %.1f times what it returned", times)
			if sum.Count != uint64(ranges*c.rows) || times > c.most {
				t.Errorf("got %d changes, for which the store read %.1f times their size", sum.Count, times)
			}
		})
	}
}
