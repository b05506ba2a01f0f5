package live

import (
	"cmp"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// A damaged store gives up its data on that word. Each stream begins with a greeting that has no stats.
func TestAStoreIsNotTakenForSoundUntilItHasSaidSo(t *testing.T) {
	s := New()
	roster := &pb.RosterRecord{Stores: []*pb.RosterRecord_Entry{{Info: &pb.StoreInfo{Id: 1, State: pb.StoreInfo_STATE_ACTIVE}}}}
	for _, damaged := range []bool{false, true} {
		stream, err := s.Open(1, 1)
		if err != nil {
			t.Fatal(err)
		}
		for _, stats := range []*pb.StoreStats{nil, {Damaged: damaged}, {Damaged: damaged, CheckedSince: 6}, {Damaged: damaged, CheckedSince: 7}} {
			if err := stream.Apply(&pb.Report{Stats: stats}); err != nil {
				t.Fatal(err)
			}
			if store, sound := s.Stores(roster)[0], s.Check(1, 7); !store.Up || sound != (stats.GetCheckedSince() == 7 && !damaged) {
				t.Errorf("with the stats %v, it is up: %t, and sound: %t", stats, store.Up, sound)
			}
		}
	}
}

// Each join reads one, and there is one for every disk that the cluster has ever had.
func TestOneStoresCounterIsReadWithoutCopyingTheOthers(t *testing.T) {
	const disks = 18_000
	s := New()
	for id := uint64(1); id <= disks; id++ {
		stream, err := s.Open(id, 1)
		if err != nil {
			t.Fatal(err)
		}
		if err := stream.Apply(&pb.Report{Stats: &pb.StoreStats{Counter: 10 * id}}); err != nil {
			t.Fatal(err)
		}
		stream.Close()
	}
	for id, want := range map[uint64]uint64{0: 0, 1: 10, disks: 10 * disks, disks + 1: 0} {
		var got uint64
		if allocations := testing.AllocsPerRun(100, func() { got = s.Counter(id) }); got != want || allocations > 0 {
			t.Errorf("store %d has counted %d writes, but %d were read, with %v allocations", id, want, got, allocations)
		}
	}
}

// quorumHeard has store 1, which leads, and store 2 give their counts and those opinions. Store 3 gives none.
func quorumHeard(t *testing.T, ofLeader, ofFollower *pb.PeerStats) (heard, uncounted bool) {
	s, began := New(), time.Now()
	led := &pb.Range{Id: 1, Version: 1, Voters: []uint64{pb.ReplicaID(1, 1), pb.ReplicaID(1, 2), pb.ReplicaID(1, 3)}}
	for id, report := range map[uint64]*pb.Report{
		1: {Stats: &pb.StoreStats{Counter: 1, Peers: []*pb.PeerStats{cmp.Or(ofLeader, &pb.PeerStats{StoreId: 3})}}, Ranges: []*pb.RangeState{{Range: led, Term: 1}}},
		2: {Stats: &pb.StoreStats{Counter: 1, Peers: []*pb.PeerStats{cmp.Or(ofFollower, &pb.PeerStats{StoreId: 3})}}},
	} {
		stream, err := s.Open(id, 1)
		if err == nil {
			err = stream.Apply(report)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	since, uncounted := s.QuorumsHeard()
	return !since.Before(began), uncounted
}

func TestNoQuorumIsHeardWithoutAVoterThatItsLeaderNeeds(t *testing.T) {
	for name, tc := range map[string]struct {
		ofLeader, ofFollower *pb.PeerStats
		heard, uncounted     bool
	}{
		"nobody needs it":                {heard: true},
		"the leader needs the other":     {ofLeader: &pb.PeerStats{StoreId: 2, Needed: true}, heard: true},
		"it is needed for another range": {ofFollower: &pb.PeerStats{StoreId: 3, Needed: true}, heard: true},
		"it has died":                    {ofLeader: &pb.PeerStats{StoreId: 3, Suspected: true}, heard: true},
		"it has died beside a full one":  {ofLeader: &pb.PeerStats{StoreId: 3, Suspected: true, Needed: true}, heard: true, uncounted: true},
		"the leader needs it":            {ofLeader: &pb.PeerStats{StoreId: 3, Needed: true}},
	} {
		if heard, uncounted := quorumHeard(t, tc.ofLeader, tc.ofFollower); heard != tc.heard || uncounted != tc.uncounted {
			t.Errorf("%s, and a quorum counts as heard: %t, with uncounted writes: %t", name, heard, uncounted)
		}
	}
}
