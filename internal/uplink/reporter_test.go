package uplink

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestAWatermarkCoversExactlyTheRangesLedWhenItWasSet(t *testing.T) {
	random, r := rand.New(rand.NewPCG(1, 2)), newReporter()
	box, _ := r.open()
	led, heard := rangeChanges{}, rangeChanges{}
	ledAt, checked := map[uint64]rangeChanges{}, 0
	longKey := bytes.Repeat([]byte{1}, maxReportBytes/4) // So that reports are cut.
	for step := uint64(1); step < 50_000; step++ {
		switch id, action := random.Uint64N(20), random.IntN(100); {
		case action < 45:
			led[id] = &pb.RangeState{Range: &pb.Range{Id: id, Start: longKey}}
			r.SetRange(led[id])
		case action < 80:
			delete(led, id)
			r.DropRange(id)
		case action < 92:
			ledAt[step] = maps.Clone(led)
			r.SetWatermark(&pb.Watermark{Ts: step})
		case action < 93:
			r.close(box)
			box, _ = r.open()
			clear(heard)
		default:
			for _, report := range r.take(box) {
				for _, id := range report.Dropped {
					delete(heard, id)
				}
				for _, state := range report.Ranges {
					heard[state.Range.Id] = state
				}
				if w := report.Watermark; w != nil {
					if checked++; !maps.Equal(heard, ledAt[w.Ts]) {
						t.Fatalf("watermark %d covers %d ranges, and was set for %d", w.Ts, len(heard), len(ledAt[w.Ts]))
					}
				}
			}
			if !maps.Equal(heard, led) {
				t.Fatalf("at step %d control knows of %d ranges, want %d", step, len(heard), len(led))
			}
		}
	}
	if checked == 0 {
		t.Error("no watermark arrived")
	}
}

func TestTheViewNeverGoesBackWhicheverNodeSpeaks(t *testing.T) {
	ahead, behind := &control{}, &control{}
	l := &Link{controls: []*control{ahead, behind}, view: &View{}, changed: make(chan struct{}), captures: map[*control][]*pb.CaptureInfo{}}
	l.absorb(behind, &pb.Notice{ClusterId: 1, Stores: []*pb.StoreInfo{{Id: 1, Version: 1}}})
	l.absorb(ahead, &pb.Notice{ClusterId: 1, Horizon: 9, Stores: []*pb.StoreInfo{{Id: 2, Version: 5}}, Gone: &pb.GoneStores{Last: 3, Except: []uint64{2}}})
	_, changed := l.View()
	l.absorb(behind, &pb.Notice{ClusterId: 1, Horizon: 3, Stores: []*pb.StoreInfo{{Id: 1, Version: 4}, {Id: 2, Version: 3}}, Gone: &pb.GoneStores{Last: 3, Except: []uint64{1, 2}}})
	if view, same := l.View(); view.Horizons.Top() != 9 || view.Horizons.Bottom() != 9 || !view.Gone.Has(1) || len(view.Stores) != 1 || view.Stores[2].Version != 5 || same != changed {
		t.Errorf("the view is %+v", view)
	}
}

func FuzzMemory(f *testing.F) {
	f.Add(encodeMemory(&pb.Memory{ClusterId: 7, Revision: 8, Timestamp: 1 << 60}), uint16(3))
	f.Add([]byte{}, uint16(0))
	f.Fuzz(func(t *testing.T, data []byte, bit uint16) {
		known, err := decodeMemory(data)
		if err != nil {
			return
		}
		if again, err := decodeMemory(encodeMemory(known)); err != nil || !proto.Equal(known, again) {
			t.Errorf("%v came back as %v, %v", known, again, err)
		}
		// A flipped bit must never read as a memory of more than was heard.
		data = bytes.Clone(data)
		data[int(bit/8)%len(data)] ^= 1 << (bit % 8)
		if _, err := decodeMemory(data); !errors.Is(err, errDamaged) {
			t.Errorf("a flipped bit gave %v", err)
		}
	})
}
