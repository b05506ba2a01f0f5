package live

import (
	"math"
	"testing"

	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestASizeThatHasWrappedRoundCountsAsUnknown(t *testing.T) {
	t.Parallel()
	s := New()
	send := open(t, s, 1)
	for reported, want := range map[uint64]uint64{1 << 50: 1 << 50, math.MaxUint64 - 1<<30: 0} {
		send(0, &pb.Report{Stats: &pb.StoreStats{DiskUsedBytes: reported, DiskRoomBytes: 1 << 50, ShortOfRoom: true}})
		if got := s.Stats(1); got.DiskUsedBytes != want || got.DiskRoomBytes != want || !got.ShortOfRoom {
			t.Errorf("a size of %d gives %v", reported, got)
		}
	}
}
