package uplink

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/proto/pb"
)

func FuzzNoNoticeSetsTheViewBack(f *testing.F) {
	known := &pb.Notice{
		ClusterId: 1, Horizon: 9, FirstRange: &pb.Range{Id: 1}, Stores: []*pb.StoreInfo{{Id: 1, Version: 5}},
		Captures: &pb.CaptureList{Captures: []*pb.CaptureInfo{{Address: "a"}}},
	}
	seed, err := proto.Marshal(known)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(seed)
	sparing, err := proto.Marshal(&pb.Notice{ClusterId: 1, Horizon: 12, Spared: &pb.Spared{Steps: []*pb.Spared_Step{{Start: []byte("k"), Horizon: new(uint64(3))}}}})
	if err != nil {
		f.Fatal(err)
	}
	f.Add(sparing)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var notice pb.Notice
		if proto.Unmarshal(encoded, &notice) != nil {
			return
		}
		l := &Link{controls: []*control{{}, {}}, view: &View{}, changed: make(chan struct{}), captures: map[*control][]*pb.CaptureInfo{}}
		l.absorb(l.controls[0], proto.CloneOf(known))
		l.absorb(l.controls[1], &notice)
		if v, _ := l.View(); v.Horizons.Top() < 9 || v.Horizons.Bottom() < 9 || v.Stores[1].GetVersion() < 5 && !v.Gone.Has(1) || !proto.Equal(v.FirstRange, known.FirstRange) || len(v.Captures) == 0 {
			t.Fatalf("the view became %+v", v)
		}
	})
}

// Stores pace their timestamps by this count, so checkpoint lag would rise with each replaced disk.
func TestStoresThatHaveLeftDoNotCountTowardsTheSizeOfTheCluster(t *testing.T) {
	view := View{Stores: map[uint64]*pb.StoreInfo{
		1: {Address: "a", State: pb.StoreInfo_STATE_GONE},
		2: {Address: "a", State: pb.StoreInfo_STATE_DISPLACED},
		3: {Address: "a"},
	}}
	if got := view.StoreAddresses(); len(got) != 1 {
		t.Errorf("got %v", got)
	}
}
