package backup

import (
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// checkRecovered judges a backup at 20 of a cluster that has recovered some ranges at 30.
func checkRecovered(d *pb.Demotion) error {
	before := timeline.Chain{}.Begin(1, 10).Raise(25, 30)
	now := before.Begin(2, 30).Raise(40, 50)
	return checkDurable(&pb.ArchiveOrigin{Ts: 20, Timelines: now}, now, &pb.Lineage{Demotion: d, Losses: []*pb.Loss{{Until: 30, OfRanges: true}}})
}

func TestABackupIsToBeRunAgainOnlyIfItWouldThenFollowTheRecovery(t *testing.T) {
	for demotion, want := range map[*pb.Demotion]string{nil: "run the backup again", {Final: 35}: "run the backup again", {Final: 20}: "demote --undo"} {
		if err := checkRecovered(demotion); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("with the demotion %v, got %v, want %q", demotion, err, want)
		}
	}
}

func TestADemotedClusterCanBeBackedUpAfterARecovery(t *testing.T) {
	if knownbug.Expected(t, "A demoted cluster cannot be backed up after `recover ranges`", "recovered since this cluster was demoted") {
		return
	}
	if err := checkRecovered(&pb.Demotion{Final: 20}); err != nil {
		t.Error(err)
	}
}
