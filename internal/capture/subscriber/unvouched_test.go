package subscriber

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// The join is blind past such a move, since a two-phase commit above it may be missing with no guard to show for it.
func TestEachMoveThatNoGuardCoversIsUnvouched(t *testing.T) {
	t.Parallel()
	c := NewCore(span.Span{}, change.Partition{}, 10)
	c.Connect(&pb.StreamTarget{Store: 1}, time.Now())
	step := func(what string, f *pb.StreamFrame, frontier, unvouched timestamp.TS) []*pb.StreamSubscribe {
		requests, err := c.Apply(1, f, time.Now())
		if err != nil || c.Checkpoint() != frontier || c.Unvouched() != unvouched {
			t.Fatalf("after %s, the frontier is %d and %d is unvouched, want %d and %d: %v", what, c.Checkpoint(), c.Unvouched(), frontier, unvouched, err)
		}
		return requests
	}
	gained := &pb.StreamEvent{Kind: pb.StreamEvent_KIND_GAINED, RangeId: 1, Version: 1, Term: 1}
	generation := step("the start", &pb.StreamFrame{Events: []*pb.StreamEvent{gained}}, 10, 10)[0].Generation
	news := func(kind pb.StreamEvent_Kind, ts uint64) *pb.StreamFrame {
		return &pb.StreamFrame{Events: []*pb.StreamEvent{{Kind: kind, RangeId: 1, Generation: generation, Ts: ts}}}
	}
	step("a slice", news(pb.StreamEvent_KIND_PROGRESS, 20), 20, 20)
	step("the catch-up", news(pb.StreamEvent_KIND_LIVE, 30), 30, 20)
	step("a watermark", &pb.StreamFrame{Watermark: &pb.Watermark{Ts: 40}}, 40, 20)
	step("a watermark beyond a guard", &pb.StreamFrame{Watermark: &pb.Watermark{Ts: 50}, Unguarded: 50}, 50, 50)
}
