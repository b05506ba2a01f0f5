package control_test

import (
	"fmt"
	"testing"

	"github.com/rangefeed/rangefeed/internal/control"
	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// splitUnrecorded makes range 2 as control would have done after its disks were copied.
// The stores fail the test if they are asked to use that id again.
func (f *fixture) splitUnrecorded() {
	ctx := bounded(f.t)
	first := must(f.stores[0].Link.Locate(ctx, []byte("m")))(f.t)[0]
	split := &pb.Split{Keys: [][]byte{[]byte("m")}, RangeIds: []uint64{2}, Pin: true}
	for _, s := range f.stores {
		if len(must(s.Step(ctx, &pb.StepRequest{Range: first.Range, Step: &pb.StepRequest_Split{Split: split}}))(f.t).Ranges) == 2 {
			return
		}
	}
	f.t.Fatal("no store has split the range")
}

func (f *fixture) awaitRanges(n int) {
	controltest.Eventually(f.t, func() error {
		if s := f.Nodes[0].Status(); s.Ranges != n {
			return fmt.Errorf("the status is %+v", s)
		}
		return nil
	})
}

func TestOldDisksOfControlGiveNoRangeTheIDOfAnother(t *testing.T) {
	f := start(t, 1, 3, control.Config{})
	f.splitUnrecorded()
	f.awaitRanges(2)
	check(t, f.admin.Split(bounded(t), []byte("d")))
	f.awaitRanges(3)
}

func TestOldDisksOfControlGiveNoRangeTheIDOfOneThatIsAway(t *testing.T) {
	f := start(t, 1, 3, control.Config{})
	f.world.NeverReport(2)
	f.splitUnrecorded()
	f.restartControl(func() {}) // Old disks come only with a start.
	f.Nodes[0].Status()         // It waits until the node serves.
	check(t, f.admin.Split(bounded(t), []byte("d")))
}
