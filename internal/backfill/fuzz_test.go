package backfill

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/uplink"
	"github.com/rangefeed/rangefeed/proto/pb"
)

type directory []*pb.RangeState

func (d directory) Ranges(context.Context, span.Span) ([]*pb.RangeState, error) { return d, nil }

func (directory) View() (*uplink.View, <-chan struct{}) {
	return &uplink.View{Stores: map[uint64]*pb.StoreInfo{1: {Id: 1, Address: "store", State: pb.StoreInfo_STATE_ACTIVE}}}, nil
}

// answering returns a client whose one store gives a few answers, and then only empty ones.
func answering(ranges directory, answer []byte) *Client {
	var calls atomic.Int32
	reply := func(_ context.Context, _ string, _, reply any, _ *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption) error {
		if calls.Add(1) > 3 {
			return nil
		}
		return proto.Unmarshal(answer, reply.(proto.Message))
	}
	return New(Config{Directory: ranges, Dial: func(address string, _ ...grpc.DialOption) (*grpc.ClientConn, error) {
		return grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithUnaryInterceptor(reply))
	}})
}

func FuzzNoAnswerOfAStoreOrOfControlCrashesAReader(f *testing.F) {
	encode := func(m proto.Message) []byte {
		b, _ := proto.Marshal(m) // These cannot fail.
		return b
	}
	block, parts := change.Block(nil).Append(change.Change{TS: 5, Key: []byte("k")}), []*pb.HistoryPart{{Start: []byte("c"), End: []byte("d"), After: 3}}
	ranges := encode(&pb.ListRangesResponse{Ranges: []*pb.RangeState{{Range: &pb.Range{End: []byte("m")}, Leader: 1}, {Range: &pb.Range{Start: []byte("m")}, Leader: 1}}})
	f.Add(ranges, encode(&pb.HistoryResponse{Changes: block, Unread: parts}))
	f.Add(ranges, encode(&pb.HistoryResponse{Elsewhere: parts, Unresolved: parts}))
	f.Add(ranges, encode(&pb.PreviousResponse{Outcomes: []pb.PreviousResponse_Outcome{pb.PreviousResponse_OUTCOME_FOUND}, Values: [][]byte{nil}}))
	f.Fuzz(func(t *testing.T, listed, answer []byte) {
		var ranges pb.ListRangesResponse
		if proto.Unmarshal(listed, &ranges) != nil {
			return
		}
		sound := func(b change.Block) error {
			if b.Check() != nil {
				t.Error("a malformed block was passed on")
			}
			return nil
		}
		keys := Keys{Set: span.Only(span.Span{Start: []byte("a"), End: []byte("x")})}
		for _, read := range []func(context.Context, *Client){
			func(ctx context.Context, c *Client) { _ = c.Scan(ctx, keys, 1, 9, sound) },
			func(ctx context.Context, c *Client) { _ = c.Rows(ctx, keys, 9, sound) },
			func(ctx context.Context, c *Client) {
				_, _ = c.Previous(ctx, []change.Record{block.First(), block.First()})
			},
		} {
			synctest.Test(t, func(t *testing.T) {
				c := answering(ranges.Ranges, answer)
				defer c.Close()
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				read(ctx, c)
			})
		}
	})
}
