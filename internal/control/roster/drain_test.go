package roster

import (
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestADrainingStoreStillDrainsAfterItHasTradedAddresses(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "A draining store becomes active again if another has used its address") {
		return
	}
	r := &pb.RosterRecord{}
	join(t, r, &pb.JoinRequest{Address: "a", Token: 1}, Known{})
	join(t, r, &pb.JoinRequest{Address: "b", Token: 2}, Known{})
	SetState(r, 1, pb.StoreInfo_STATE_DRAINING)
	join(t, r, &pb.JoinRequest{StoreId: 2, Address: "a", Token: 3}, Known{})
	join(t, r, &pb.JoinRequest{StoreId: 1, Address: "b", Token: 4}, Known{})
	if state := Find(r, 1).State; state != pb.StoreInfo_STATE_DRAINING {
		t.Errorf("nobody has undrained the store, and it is %s", state)
	}
}
