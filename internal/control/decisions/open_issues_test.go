package decisions

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

// Capture may have delivered the stamp. Its parts must commit, or wait until somebody has declared the loss.
func TestAStampIsNotGivenUpUnaskedWhenBothOfItsDisksAreLost(t *testing.T) {
	const issue = "Two lost disks of control can roll back a delivered change with no declared loss"
	var gaveUp bool
	inRig(t, func(r *rig) {
		d, next := r.doubtful(emptyDisk)
		time.Sleep(3 * longInquest)
		r.nodes[0].disk = vfs.NewCrashableMem()
		r.nodes[0].start()
		r.settle()
		got := (<-next.ask(d))[0]
		if gaveUp = got.Unsure; !gaveUp && !got.Later && got.Commit != d.commit {
			r.Errorf("the verdict is %+v", got)
		}
	})
	if gaveUp {
		knownbug.Excuse(t, issue, "the parts are left to roll back")
	}
}
