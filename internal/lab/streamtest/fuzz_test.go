package streamtest

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/history"
	"github.com/rangefeed/rangefeed/internal/store/publisher"
	"github.com/rangefeed/rangefeed/internal/store/scan"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func seed(f *testing.F, messages ...proto.Message) {
	for _, m := range messages {
		b, err := proto.Marshal(m)
		if err != nil {
			f.Fatal(err)
		}
		f.Add(b)
	}
}

func smallRig(t *testing.T) *rig {
	r := newRig(t, 1, publisher.Limits{StepBytes: 100, Slice: time.Millisecond})
	r.split("b", "m")
	r.fill(2, "a", "c", "x")
	r.watermarks()
	return r
}

func FuzzAFrameNeverCrashesTheSubscriberOrLowersItsCheckpoint(f *testing.F) {
	seed(f,
		&pb.StreamFrame{Changes: change.Block(nil).Append(change.Change{TS: 1, Key: []byte("a")})},
		&pb.StreamFrame{Events: []*pb.StreamEvent{
			{Kind: pb.StreamEvent_KIND_SPLIT, RangeId: 9, OtherId: 2, Start: []byte("e"), End: []byte("c"), Version: 9},
			{Kind: pb.StreamEvent_KIND_MERGED, RangeId: 2, OtherId: 3, Version: 10, Generation: 2},
			{Kind: pb.StreamEvent_KIND_TOO_OLD, RangeId: 2, Generation: 2, Ts: 5},
		}},
		&pb.StreamFrame{Watermark: &pb.Watermark{Ts: 3, Laggards: []*pb.Laggard{{Start: []byte("c"), End: []byte("d")}}}})
	f.Fuzz(func(t *testing.T, b []byte) {
		frame := &pb.StreamFrame{}
		if proto.Unmarshal(b, frame) != nil {
			return
		}
		r := smallRig(t)
		c := r.capture(shard{span: span.Span{Start: []byte("a"), End: []byte("y")}}, 0)
		r.catchUp(c)
		before := c.core.Checkpoint()
		frame.Sequence = c.wires[0].session.Next().GetSequence()
		if _, err := c.core.Check(1, frame); err == nil {
			_, _ = c.core.Apply(1, frame, c.clock)
		}
		if c.core.Summary(2, c.clock); c.core.Checkpoint() < before {
			t.Fatalf("the checkpoint fell from %d to %d", before, c.core.Checkpoint())
		}
	})
}

func FuzzARequestNeverCrashesThePublisher(f *testing.F) {
	seed(f,
		&pb.StreamRequest{Subscribe: []*pb.StreamSubscribe{{Generation: 1}, {Start: []byte("b"), From: 1 << 63}}},
		&pb.StreamRequest{Hello: &pb.StreamHello{Start: []byte("x"), End: []byte("c"), Partition: 5, Partitions: 2}, Subscribe: []*pb.StreamSubscribe{{}}})
	f.Fuzz(func(t *testing.T, b []byte) {
		req := &pb.StreamRequest{}
		if proto.Unmarshal(b, req) != nil {
			return
		}
		r := smallRig(t)
		session := r.stores[0].core.Open(req.GetHello())
		session.Subscribe(req.GetSubscribe())
		r.split("d")
		r.merge("a")
		r.put("c")
		for r.settle(); session.Pending(); r.settle() {
			if err := change.Block(session.Next().GetChanges()).Check(); err != nil {
				t.Fatal(err)
			}
		}
		session.Close()
	})
}

func FuzzARequestNeverCrashesHistory(f *testing.F) {
	seed(f,
		&pb.HistoryRequest{Kind: pb.HistoryRequest_KIND_CHANGES, Until: 1 << 20, MaxBytes: 1, Parts: []*pb.HistoryPart{{After: 1 << 63}, {Start: []byte("z"), End: []byte("a")}}},
		&pb.HistoryRequest{Kind: pb.HistoryRequest_KIND_ROWS, Parts: []*pb.HistoryPart{{}}},
		&pb.PreviousRequest{Keys: [][]byte{{}, []byte("a")}, Timestamps: []uint64{1, 1 << 20}})
	f.Fuzz(func(t *testing.T, b []byte) {
		s := history.NewServer(smallRig(t).stores[0].core, func(f func()) { f() }, history.Config{Cluster: 1, Store: 1, Budget: scan.NewBudget()})
		if req := (&pb.HistoryRequest{}); proto.Unmarshal(b, req) == nil {
			req.Target = pb.NewStreamTarget(1, 0, 1)
			if resp, err := s.Read(t.Context(), req); err == nil && change.Block(resp.GetChanges()).Check() != nil {
				t.Fatal("a malformed block was sent")
			}
		}
		if req := (&pb.PreviousRequest{}); proto.Unmarshal(b, req) == nil {
			req.Target = pb.NewStreamTarget(1, 0, 1)
			_, _ = s.Previous(t.Context(), req)
		}
	})
}
