package streamtest

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/capture/subscriber"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/publisher"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A fleet is many publishers with nothing to catch up on, and one subscriber.
type fleet struct {
	b        *testing.B
	ranges   []*pb.Range // Range i is first led by store i mod the number of stores.
	stores   []*publisher.Core
	sessions []*publisher.Session
	core     *subscriber.Core
	now      uint64
}

func newFleet(b *testing.B, stores, ranges int) *fleet {
	f := &fleet{b: b, core: subscriber.NewCore(span.Span{}, change.Partition{}, 0)}
	source := &store{engine: engine.NewMemory()}
	for s := range stores {
		f.stores = append(f.stores, publisher.NewCore(source, publisher.Limits{}))
		f.sessions = append(f.sessions, f.stores[s].Open(f.core.Connect(pb.NewStreamTarget(1, 0, uint64(s)), time.Time{})))
	}
	bound := func(i int) []byte {
		if i%ranges == 0 {
			return nil
		}
		return fmt.Appendf(nil, "load/%08d", i)
	}
	for i := range ranges {
		f.ranges = append(f.ranges, &pb.Range{Id: uint64(i + 1), Start: bound(i), End: bound(i + 1), Version: 1})
		f.stores[i%stores].Lead(f.ranges[i], 1)
	}
	f.round()
	return f
}

func (f *fleet) take(s int, frame *pb.StreamFrame) {
	_, err := f.core.Check(uint64(s), frame)
	if err != nil {
		f.b.Fatal(err)
	}
	requests, err := f.core.Apply(uint64(s), frame, time.Time{})
	if err != nil {
		f.b.Fatal(err)
	}
	f.sessions[s].Subscribe(requests)
}

func (f *fleet) round() {
	f.now++
	for s, session := range f.sessions {
		for session.Due() {
			f.take(s, session.Next())
		}
		f.stores[s].Watermark(&pb.Watermark{Ts: f.now})
		f.take(s, session.Next())
	}
	if f.core.Checkpoint() != timestamp.TS(f.now) {
		f.b.Fatalf("the checkpoint is %d, want %d", f.core.Checkpoint(), f.now)
	}
}

func BenchmarkWatermarkThroughBothEnds(b *testing.B) {
	for _, stores := range []int{12, 400} {
		b.Run(fmt.Sprintf("150000 ranges on %d stores", stores), func(b *testing.B) {
			f := newFleet(b, stores, 150_000)
			for b.Loop() {
				f.round()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*stores), "ns/watermark")
		})
	}
}

func BenchmarkFailoverOf3000Leaders(b *testing.B) {
	const stores, rack = 400, 8
	f := newFleet(b, stores, 150_000)
	for from, term := 0, uint64(2); b.Loop(); from, term = rack-from, term+1 {
		for i, r := range f.ranges {
			if s := i % stores; s < rack {
				f.stores[from+s].Unlead(r.GetId())
				f.stores[rack-from+s].Lead(r, term)
			}
		}
		f.round()
	}
}

// BenchmarkChange carries 250-byte changes, 30 to a frame as at Harborline's size.
func BenchmarkChange(b *testing.B) {
	const stores, perFrame = 400, 30
	f := newFleet(b, stores, 150_000)
	value := make([]byte, 250)
	var inStore, inCapture time.Duration
	for s := 0; b.Loop(); s = (s + 1) % stores {
		f.now++
		began := time.Now()
		for i := range perFrame {
			r := f.ranges[s+stores*(1+i*12)]
			f.stores[s].Commit(r.GetId(), change.Change{TS: timestamp.TS(f.now), Key: r.GetStart(), Value: value})
		}
		f.stores[s].Watermark(&pb.Watermark{Ts: f.now})
		wire, _ := proto.Marshal(f.sessions[s].Next())
		sent, frame := time.Now(), &pb.StreamFrame{}
		if err := proto.Unmarshal(wire, frame); err != nil {
			b.Fatal(err)
		}
		f.take(s, frame)
		inStore, inCapture = inStore+sent.Sub(began), inCapture+time.Since(sent)
	}
	b.ReportMetric(float64(inStore.Nanoseconds())/float64(b.N*perFrame), "store-ns/change")
	b.ReportMetric(float64(inCapture.Nanoseconds())/float64(b.N*perFrame), "capture-ns/change")
}
