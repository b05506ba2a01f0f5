package roster

import (
	"testing"

	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestAStartIsRecordedOnlyUntilAnotherFollowsIt(t *testing.T) {
	r := &pb.RosterRecord{}
	join(t, r, &pb.JoinRequest{Address: "a", Token: 1}, Known{})
	fromStart := func(last, token uint64) *pb.JoinResponse {
		return join(t, r, &pb.JoinRequest{StoreId: 1, Address: "a", LastIncarnation: last, Token: token}, Known{})
	}
	recorded := func(start uint64) bool { return RecordStarts(r, map[uint64]uint64{1: start})[1] == start }
	fromStart(1, 2)
	if fromStart(1, 3).Wipe != "" || recorded(2) || !recorded(3) {
		t.Fatalf("a start that another has followed counts, or the latest does not: %v", r)
	}
	if fromStart(2, 4).Wipe == "" || fromStart(3, 5).Wipe != "" || !recorded(3) {
		t.Fatalf("a start that is on record has not kept out the disks before it, or has been forgotten: %v", r)
	}
}
