package roster

import (
	"fmt"
	"testing"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// withStore3Away returns a roster of three stores, and store 1's request to part from the third.
func withStore3Away(t *testing.T) (*pb.RosterRecord, *pb.PartRequest) {
	r := &pb.RosterRecord{}
	for token := range uint64(3) {
		join(t, r, &pb.JoinRequest{Address: fmt.Sprint(token + 1), Token: token + 1}, Known{})
	}
	BeginAbsence(r, 3)
	return r, &pb.PartRequest{Store: 1, Incarnation: 1, Synced: 10, Absent: map[uint64]uint64{3: 1}}
}

func restartStore(t *testing.T, r *pb.RosterRecord, id, counter uint64) *pb.JoinResponse {
	return join(t, r, &pb.JoinRequest{StoreId: id, Address: fmt.Sprint(id), Counter: counter, Token: 100 + r.Version}, Known{})
}

func TestAPartingRefusesOlderDisksAndOutlastsRestarts(t *testing.T) {
	r, req := withStore3Away(t)
	Part(r, req)
	Part(r, req)
	if restartStore(t, r, 1, 9).Wipe == "" {
		t.Error("a disk from before the parting was admitted")
	}
	for range 3 {
		if got := restartStore(t, r, 1, 10).Partings; len(got) != 1 || got[0].Peer != 3 {
			t.Fatalf("a start got %v", got)
		}
	}
}

func TestAPartingEndsWithItsAbsenceAndALateCopyDoesNotReviveIt(t *testing.T) {
	for name, end := range map[string]func(*pb.RosterRecord){
		"the peer joins":         func(r *pb.RosterRecord) { restartStore(t, r, 3, 0) },
		"another store hears it": func(r *pb.RosterRecord) { Part(r, &pb.PartRequest{Store: 2, Heard: map[uint64]uint64{3: 1}}) },
		"control starts cold":    VoidPartings,
	} {
		r, req := withStore3Away(t)
		Part(r, req)
		end(r)
		BeginAbsence(r, 3)
		if Part(r, req); len(r.Partings) > 0 {
			t.Errorf("after %s, control has %v", name, r.Partings)
		}
	}
}

// The later process was not told of the parting, and so listens to the peer.
func TestAPartingThatComesAfterTheNextStartIsIgnored(t *testing.T) {
	r, req := withStore3Away(t)
	req.Stopping = true
	restartStore(t, r, 1, 10)
	if Part(r, req); len(r.Partings) > 0 {
		t.Errorf("control has %v", r.Partings)
	}
}

func TestAColdStartVoidsAPartingFromEveryPeer(t *testing.T) {
	r, req := withStore3Away(t)
	req.Stopping = true
	Part(r, req)
	if VoidPartings(r); len(r.Partings) > 0 {
		t.Errorf("control has %v", r.Partings)
	}
}

func TestNobodyIsCalledAwayWhileOverAThirdAreDown(t *testing.T) {
	if !MayBeginAbsences(1, 3) || !MayBeginAbsences(133, 400) || MayBeginAbsences(134, 400) {
		t.Error("the limit is not a third")
	}
}
