package control_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/control"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// Control has restarted while the second range has no leader, so nobody but a follower can tell of it.
func TestRangesThatOnlyFollowersKnowAreShown(t *testing.T) {
	f := start(t, 1, 3, control.Config{})
	f.world.NeverReport(2)
	f.splitUnrecorded()
	f.restartControl(func() {})
	f.Nodes[0].Status() // It waits until the node serves.
	first := must(f.admin.Ranges(bounded(t), nil, []byte{0}))(t)[0]
	unled := &pb.Range{Id: 2, Start: first.End, Version: 2}
	for _, store := range first.Voters {
		unled.Voters = append(unled.Voters, pb.ReplicaID(1, store))
	}
	f.stores[0].SetStats(&pb.StoreStats{Leaderless: []*pb.Range{unled}})
	f.await(func(s *client.ClusterStatus) error {
		if s.Ready || len(s.Stores) != 3 || slices.ContainsFunc(s.Stores, func(store client.StoreStatus) bool { return store.Replicas != 2 }) {
			return fmt.Errorf("the status is %+v", s)
		}
		return nil
	})
	if all := must(f.admin.Ranges(bounded(t), nil, nil))(t); len(all) != 2 || all[1].Leader != 0 || !slices.Equal(all[1].Voters, first.Voters) {
		t.Errorf("the ranges are %+v", all)
	}
}
