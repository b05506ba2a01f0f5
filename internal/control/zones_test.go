package control_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/control"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// That is what control knows after an upgrade in which the stores went first, with --zone.
func TestZonesThatControlIgnoredAtTheJoinAreRecordedFromTheReports(t *testing.T) {
	f := start(t, 1, 6, control.Config{})
	check(t, f.admin.Split(bounded(t), keys(20)...))
	for i, store := range f.stores {
		store.SetStats(&pb.StoreStats{Zone: fmt.Sprint("z", i/2)})
	}
	f.await(func(s *client.ClusterStatus) error {
		if len(s.Zones) != 3 || len(s.Unzoned) > 0 || !s.Ready {
			return fmt.Errorf("the ranges are not in three zones: %+v", s)
		}
		return nil
	})
}

func TestAZonesLossIsNotSurvivedOnStoresThatAreFullDamagedOrOutOfTouch(t *testing.T) {
	f := start(t, 1, 3, control.Config{})
	report := func(last *pb.StoreStats) {
		for i, stats := range []*pb.StoreStats{{}, {}, last} {
			stats.Zone = fmt.Sprint("z", i)
			f.stores[i].SetStats(stats)
		}
	}
	// The lone control node has no zone, which is a risk of its own.
	awaitRiskToRanges := func(want string) {
		f.await(func(s *client.ClusterStatus) error {
			if len(s.Zones) != 3 || (len(s.Zones[0].Risks) == 1) != (want == "") || !strings.Contains(s.Zones[0].Risks[0], want) {
				return fmt.Errorf("the zones are %+v, want a risk with %q", s.Zones, want)
			}
			return nil
		})
	}
	report(&pb.StoreStats{})
	awaitRiskToRanges("")
	var second uint64
	for _, store := range must(f.admin.Status(bounded(t)))(t).Stores {
		if store.Zone == "z1" {
			second = store.ID
		}
	}
	for want, stats := range map[string]*pb.StoreStats{
		"are full": {Full: true}, "is damaged": {Damaged: true}, "is not heard by": {Peers: []*pb.PeerStats{{StoreId: second, Suspected: true}}},
	} {
		report(stats)
		awaitRiskToRanges(want)
		report(&pb.StoreStats{})
		awaitRiskToRanges("")
	}
}
