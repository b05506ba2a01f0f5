package quorum

import (
	"testing"

	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// These nodes are never told their timelines, so like those of the earlier release they save none in their identities.
func TestADiskWhoseIdentityHasNoHistoryShowsTheOneInItsDatabase(t *testing.T) {
	t.Parallel()
	nodes := startThree(t)
	backup := timeline.Chain{}.Begin(1, 10)
	givenUp, restored := backup.Begin(2, 20).Raise(0, 30), backup.Begin(3, 20).Raise(0, 30)
	check(t, NewRecord[*pb.OracleRecord](nodes[0].Quorum, OracleRecord).Update(bounded(t), func(r *pb.OracleRecord) error {
		r.Timelines = givenUp
		return nil
	}))
	check(t, nodes[0].Sync(bounded(t)))
	nodes[0].stop()
	nodes[0].start()
	if shown := nodes[0].hello().History; shown.Current() != givenUp.Current() || !shown.PartedFrom(restored) {
		t.Errorf("the disk shows the history %v", shown)
	}
}
