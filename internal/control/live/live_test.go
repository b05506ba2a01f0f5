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
