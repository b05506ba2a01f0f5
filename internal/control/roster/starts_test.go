package roster

import (
	"strings"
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
	if ForgetDisks(r, 100); recorded(4) {
		t.Error("a store of the history that was given up can shut out an old disk")
	}
}

func TestOnlyDisksFromTheGivenMomentAreAcceptedAsOld(t *testing.T) {
	for _, gone := range []bool{false, true} {
		r := &pb.RosterRecord{}
		join(t, r, &pb.JoinRequest{Address: "a", Token: 1}, Known{})
		join(t, r, &pb.JoinRequest{StoreId: 1, Address: "a", LastIncarnation: 1, Token: 2}, Known{})
		if gone {
			SetState(r, 1, pb.StoreInfo_STATE_GONE)
		}
		ForgetDisks(r, 100)
		Recall(r)
		disk := func(start, written uint64) *pb.JoinRequest {
			return &pb.JoinRequest{StoreId: 1, Address: "a", LastIncarnation: start, DiskMemory: &pb.Memory{Timestamp: written}, Token: written}
		}
		if got, err := Join(r, disk(2, 101), Known{}); err == nil {
			t.Fatalf("a later disk got %v", got)
		}
		accepted := join(t, r, disk(1, 100), Known{})
		if again := join(t, r, disk(accepted.Incarnation, 200), Known{}); accepted.Wipe+again.Wipe != "" {
			t.Errorf("the old disk got %v, and at its next start %v", accepted, again)
		}
	}
}

func TestTheAdviceAfterAMomentThatWasTooEarlyAdmitsEveryStore(t *testing.T) {
	const early, copied, present = 90, 100, 300
	r := &pb.RosterRecord{}
	join(t, r, &pb.JoinRequest{Address: "a", Token: 1}, Known{})
	join(t, r, &pb.JoinRequest{Address: "b", Token: 2}, Known{})
	disk := func(store, start, written uint64) *pb.JoinRequest {
		return &pb.JoinRequest{StoreId: store, Address: Find(r, store).Address, LastIncarnation: start, DiskMemory: &pb.Memory{Timestamp: written}, Token: written}
	}
	ForgetDisks(r, early)
	admitted := join(t, r, disk(1, 1, early), Known{})
	if _, err := Join(r, disk(2, 1, copied), Known{}); err == nil || !strings.Contains(err.Error(), "with the present for both times") {
		t.Fatalf("the store that stopped last is told: %v", err)
	}
	ForgetDisks(r, present)
	for _, req := range []*pb.JoinRequest{disk(1, admitted.Incarnation, present-1), disk(2, 1, copied)} {
		if got := join(t, r, req, Known{}); got.Wipe != "" {
			t.Error(got.Wipe)
		}
	}
}
