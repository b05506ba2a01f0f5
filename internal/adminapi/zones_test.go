package adminapi

import (
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/internal/version"
)

// Stores that were given --zone before control was upgraded say so only once the upgrade is final.
func TestStatusAsksForARestartWithZoneOnlyAfterTheUpgrade(t *testing.T) {
	for at, advice := range map[uint32]string{uint32(version.Recorded): "finalize", uint32(version.Fourth): "restart 2 with --zone"} {
		if got := (&Status{ClusterVersion: at, Unzoned: []uint64{1, 2}}).DescribeUnzoned(); !strings.Contains(got, advice) {
			t.Errorf("at version %d it says %q", at, got)
		}
	}
}
