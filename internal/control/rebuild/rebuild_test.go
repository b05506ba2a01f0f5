package rebuild

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/internal/control/roster"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// offers are those of stores 1 and 2. Store 3 is gone, and store 4 is missing.
func offers() (list []*pb.StoreOffer) {
	for id := uint64(1); id <= 2; id++ {
		list = append(list, &pb.StoreOffer{
			Join: &pb.JoinRequest{
				StoreId: id, ClusterId: 7, Address: fmt.Sprint("store:", id), Counter: 10, LastIncarnation: 1,
				DiskMemory: &pb.Memory{ClusterId: 7, Timeline: 2, Mark: 200 + id, Settled: 150 + id},
				Memory:     &pb.Memory{ClusterId: 7, Timeline: 2, Mark: 300 + id, Settled: 250 + id, Revision: 90 + id, Horizon: 40, StoreId: id, Synced: 9},
			},
			Notes: &pb.ClusterNotes{
				Timelines: timeline.Chain{}.Begin(1, 10).Raise(50, 100).Begin(2, 100), Lineage: &pb.Lineage{Losses: []*pb.Loss{{Id: "earlier"}}},
				Stores: []uint64{1, 2, 4}, LastStore: 4,
			},
			Record: &pb.StoreRecord{Horizon: 40 + id, Peers: []*pb.PeerProcess{{Store: 3 - id, Incarnation: 5, Synced: 10}, {Store: 3}}},
		})
	}
	return list
}

func TestTheRecordsGoOnFromAllThatTheStoresHaveHeard(t *testing.T) {
	p, err := From(offers())
	if err != nil {
		t.Fatal(err)
	}
	if p.Heard != 302 || p.Revision != 92 || p.Horizon != 42 || p.LostFrom != 151 || p.Timelines.Settled() != 252 || len(p.Timelines) != 2 || len(p.Lineage.Losses) != 1 {
		t.Errorf("the plan is %+v", p)
	}
	if r := p.Roster; !slices.Equal(p.Missing, []uint64{4}) || roster.LastID(r) != 4 || !roster.Find(r, 3).Gone() || !roster.Find(r, 4).Lost || roster.Find(r, 1).Incarnation != 5 {
		t.Errorf("%v are missing, and the roster is %v", p.Missing, r)
	}
}

func TestStoresThatHaveNoNotesStillNameTheirPeers(t *testing.T) {
	list := offers()
	list[0].Notes, list[1].Notes = nil, nil
	if p, err := From(list); err != nil || !slices.Equal(p.Missing, []uint64{3}) || p.Timelines.Current() != 2 {
		t.Errorf("got %+v, %v", p, err)
	}
}

func TestDirectoriesThatDoNotBelongTogetherAreRefused(t *testing.T) {
	for why, spoil := range map[string]func(*pb.JoinRequest){
		"different clusters":  func(j *pb.JoinRequest) { j.ClusterId = 8 },
		"or histories":        func(j *pb.JoinRequest) { j.DiskMemory.Timeline = 1 },
		"delete that file":    func(j *pb.JoinRequest) { j.Memory.ClusterId = 8 },
		"later than its data": func(j *pb.JoinRequest) { j.Memory.StoreId, j.Memory.Synced = 1, 11 },
		"its latest data":     func(j *pb.JoinRequest) { j.Memory.StoreId, j.Memory.Synced = 5, 1 },
		"copies of one store": func(j *pb.JoinRequest) { j.StoreId = 2 },
		"from a later moment": func(j *pb.JoinRequest) { j.Counter = 9 },
	} {
		list := offers()
		spoil(list[0].Join)
		if _, err := From(list); err == nil || !strings.Contains(err.Error(), why) {
			t.Errorf("got %v, want %q", err, why)
		}
	}
}

func TestAStoreGoesOnFromTheLastStartThatAnyDiskKnowsOf(t *testing.T) {
	for _, c := range []struct{ own, seenByPeer, want uint64 }{{7, 5, 8}, {1, 5, 6}, {0, 0, 2}} {
		list := offers()
		list[0].Join.LastIncarnation, list[0].Join.Token, list[1].Record.Peers[0].Incarnation = c.own, 1, c.seenByPeer
		p, err := From(list)
		if err != nil {
			t.Fatal(err)
		}
		if got, err := roster.Join(p.Roster, list[0].Join, roster.Known{}); err != nil || got.Incarnation != c.want || !roster.Find(p.Roster, 1).Reachable() {
			t.Errorf("%+v: got %v, %v", c, got, err)
		}
	}
}

// The earlier release saved no notes, and kept what a store had heard only beside its data.
func TestALaterDiskOfTheEarlierReleaseIsRefusedUntilEitherStoreIsStopped(t *testing.T) {
	list := offers()
	later := list[1]
	later.Notes, later.Join.DiskMemory, later.Record.Peers[0].Synced = nil, &pb.Memory{Timestamp: 400}, 11
	if _, err := From(list); err == nil || !strings.Contains(err.Error(), "stop the one that you can do without") {
		t.Fatalf("got %v", err)
	}
	for i, kept := range list {
		if p, err := From([]*pb.StoreOffer{kept}); err != nil || !slices.Contains(p.Missing, list[1-i].Join.StoreId) {
			t.Errorf("store %d alone gives %+v, %v", kept.Join.StoreId, p, err)
		}
	}
}
