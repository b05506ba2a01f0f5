package roster

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// join also checks that a second copy of the request changes nothing.
func join(t *testing.T, r *pb.RosterRecord, req *pb.JoinRequest, known Known) *pb.JoinResponse {
	t.Helper()
	resp, err := Join(r, req, known)
	once := proto.CloneOf(r)
	if again, _ := Join(r, req, known); err != nil || !proto.Equal(resp, again) || !proto.Equal(r, once) {
		t.Fatalf("joining twice gave %v, then %v (%v)", resp, again, err)
	}
	return resp
}

func TestAnOldDiskRejoinsUnderANewIDAndTheOldOneNeverReturnsOnceItIsGone(t *testing.T) {
	r := &pb.RosterRecord{}
	join(t, r, &pb.JoinRequest{Address: "a", Token: 1}, Known{})
	if got := join(t, r, &pb.JoinRequest{StoreId: 1, Address: "a", Counter: 10, Token: 2}, Known{}); got.Incarnation != 2 {
		t.Fatalf("a restart got %v", got)
	}
	for _, c := range [][2]uint64{{9, 0}, {19, 20}} {
		if got := join(t, r, &pb.JoinRequest{StoreId: 1, Address: "a", Counter: c[0], Token: 3}, Known{Counter: c[1]}); got.Wipe == "" || Find(r, 1).Gone() {
			t.Fatalf("an old disk got %v, and its entry is %v", got, Find(r, 1))
		}
	}
	if got := join(t, r, &pb.JoinRequest{PreviousId: 1, Address: "a", Token: 4}, Known{}); got.StoreId != 2 || Find(r, 1).Reachable() || !Find(r, 1).Lost {
		t.Fatalf("after the wipe it got %v, and the old entry is %v", got, Find(r, 1))
	}
	if SetState(r, 1, pb.StoreInfo_STATE_GONE); Find(r, 1).Lost {
		t.Fatal("a replica that is out of date would not wait for it")
	}
	if got := join(t, r, &pb.JoinRequest{StoreId: 1, Address: "b", Counter: 99, Token: 5}, Known{}); got.Wipe == "" {
		t.Errorf("a gone id got %v", got)
	}
	if _, err := Join(r, &pb.JoinRequest{StoreId: 3}, Known{}); err == nil {
		t.Error("an id that was never given was admitted")
	}
}

func TestTheLatestDiskMayReturnAfterAnOldOneWasRefused(t *testing.T) {
	r := &pb.RosterRecord{}
	join(t, r, &pb.JoinRequest{Address: "a", Counter: 10, Token: 1}, Known{})
	if join(t, r, &pb.JoinRequest{PreviousId: 1, Address: "b", Token: 2}, Known{}); Find(r, 1).Reachable() {
		t.Errorf("the replicas of %v will not be replaced", Find(r, 1))
	}
	if got := join(t, r, &pb.JoinRequest{StoreId: 1, Address: "a", Counter: 9, Token: 3}, Known{}); got.Wipe == "" {
		t.Errorf("the old disk got %v", got)
	}
	if got := join(t, r, &pb.JoinRequest{StoreId: 1, Address: "a", Counter: 10, Token: 4}, Known{}); got.Wipe != "" || !Find(r, 1).Reachable() || Find(r, 1).Lost {
		t.Errorf("the latest disk got %v", got)
	}
}

func TestAStoreWhoseAddressWasTakenKeepsItsData(t *testing.T) {
	r := &pb.RosterRecord{}
	join(t, r, &pb.JoinRequest{Address: "a", Token: 1}, Known{})
	version := r.Version
	join(t, r, &pb.JoinRequest{Address: "a", Token: 2}, Known{})
	if Find(r, 1).Reachable() || len(Since(r, version)) != 2 {
		t.Fatalf("two stores share an address: %v", r)
	}
	if got := join(t, r, &pb.JoinRequest{StoreId: 1, Address: "b", Token: 3}, Known{}); got.Wipe != "" || !Find(r, 1).Reachable() {
		t.Errorf("on another address it got %v", got)
	}
}

func TestOnlyAnEmptyDiskMakesTheStoreAtItsAddressLost(t *testing.T) {
	r := &pb.RosterRecord{}
	join(t, r, &pb.JoinRequest{Address: "a", Token: 1}, Known{})
	join(t, r, &pb.JoinRequest{Address: "b", Token: 2}, Known{})
	if join(t, r, &pb.JoinRequest{StoreId: 1, Address: "b", Token: 3}, Known{}); Find(r, 2).Reachable() || Find(r, 2).Lost {
		t.Fatalf("after two stores have begun to swap addresses, the second is %v", Find(r, 2))
	}
	if join(t, r, &pb.JoinRequest{Address: "b", Token: 4}, Known{}); !Find(r, 1).Lost {
		t.Errorf("after its directory was wiped, the first is %v", Find(r, 1))
	}
}

func TestACopyOfALiveStoreDoesNotRetireIt(t *testing.T) {
	r := &pb.RosterRecord{}
	join(t, r, &pb.JoinRequest{Address: "a", Token: 1}, Known{})
	if join(t, r, &pb.JoinRequest{PreviousId: 1, Address: "b", Token: 2}, Known{PreviousUp: true}); !Find(r, 1).Reachable() {
		t.Errorf("the original is %v", Find(r, 1))
	}
}

func TestCountersNeverFall(t *testing.T) {
	r := &pb.CountersRecord{}
	RaiseCounters(r, map[uint64]uint64{3: 9})
	RaiseCounters(r, map[uint64]uint64{1: 2, 3: 4})
	if got := [4]uint64{Counter(r, 1), Counter(r, 2), Counter(r, 3), Counter(r, 4)}; got != [4]uint64{2, 0, 9, 0} {
		t.Errorf("got %v", got)
	}
}
