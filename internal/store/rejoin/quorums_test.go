package rejoin

import (
	"slices"
	"testing"

	"github.com/rangefeed/rangefeed/internal/store/clock"
	"github.com/rangefeed/rangefeed/internal/store/logstore"
	"github.com/rangefeed/rangefeed/internal/store/peers"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// Store 1 may be an old disk. Store 2 tells it of a move from store 3 to store 4, and is then lost. Store 4 is silent, and may have later commits.
func TestALostPeersMoveCountsWhileItHasAQuorum(t *testing.T) {
	ids := []uint64{pb.ReplicaID(1, 1), pb.ReplicaID(1, 2), pb.ReplicaID(1, 3), pb.ReplicaID(2, 4)}
	joint := &pb.Range{Id: 1, Version: 1, ConfVersion: 3, Voters: ids, Outgoing: ids[2:3], Incoming: ids[3:]}
	now := &clock.Clock{}
	tracker := NewTracker(Config{Clock: now, Peers: peers.NewSet(peers.Config{Store: 1, Incarnation: 2, Clock: now})})
	r := Replica{State: &State{}, Range: 1, ID: ids[0], Desc: &pb.Range{Id: 1, Version: 1, ConfVersion: 1, Voters: ids[:3]}, Log: &logstore.Log{Base: 5, BaseTerm: 5}}
	tracker.Hear(r, Answer{From: ids[1], LogEnd: logstore.Position{Term: 6, Index: 9}, ProposedJoint: joint})
	tracker.Hear(r, Answer{From: ids[2], LogEnd: r.Log.End()})

	lost := []uint64{2}
	tracker.Lost = func(store uint64) bool { return slices.Contains(lost, store) }
	if tracker.TryRejoin(r) || !slices.Contains(tracker.Awaited(r), ids[3]) {
		t.Fatal("the replica does not wait for the move's target")
	}
	if lost = append(lost, 4); !tracker.TryRejoin(r) {
		t.Error("the replica waits for a move that can never have a quorum")
	}
}
