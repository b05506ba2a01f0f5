package roster

import (
	"testing"

	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestADrainingStoreStillDrainsAfterItHasTradedAddresses(t *testing.T) {
	t.Parallel()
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

func TestADrainFollowsItsDirectoryToANewID(t *testing.T) {
	t.Parallel()
	r := &pb.RosterRecord{}
	join(t, r, &pb.JoinRequest{Address: "a", Token: 1}, Known{})
	SetState(r, 1, pb.StoreInfo_STATE_DRAINING)
	join(t, r, &pb.JoinRequest{Address: "a", Token: 2}, Known{})
	SetState(r, 1, pb.StoreInfo_STATE_GONE) // As control does once it holds nothing.
	join(t, r, &pb.JoinRequest{PreviousId: 1, Address: "b", Token: 3}, Known{})
	if fresh, returned := Find(r, 2).State, Find(r, 3).State; fresh != pb.StoreInfo_STATE_ACTIVE || returned != pb.StoreInfo_STATE_DRAINING {
		t.Errorf("the empty directory is %s, and the drained one is %s", fresh, returned)
	}
}

func TestAStoreThatWasUndrainedStaysActive(t *testing.T) {
	t.Parallel()
	r := &pb.RosterRecord{}
	join(t, r, &pb.JoinRequest{Address: "a", Token: 1}, Known{})
	SetState(r, 1, pb.StoreInfo_STATE_DRAINING)
	for i, want := range []pb.StoreInfo_State{pb.StoreInfo_STATE_DRAINING, pb.StoreInfo_STATE_ACTIVE} {
		Lose(r, 1)
		join(t, r, &pb.JoinRequest{StoreId: 1, Address: "a", Token: uint64(2 + i)}, Known{})
		if state := Find(r, 1).State; state != want {
			t.Errorf("the store has returned as %s, not %s", state, want)
		}
		SetState(r, 1, pb.StoreInfo_STATE_ACTIVE)
	}
}
