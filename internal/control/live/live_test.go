package live

import (
	"testing"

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
