package control_test

import (
	"fmt"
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
