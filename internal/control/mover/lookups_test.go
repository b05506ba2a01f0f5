package mover

import (
	"testing"

	"github.com/rangefeed/rangefeed/internal/control/directory"
	"github.com/rangefeed/rangefeed/internal/control/live"
	"github.com/rangefeed/rangefeed/internal/control/placement"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// If the pass held the directory's lock, the report would never return.
func TestReportsAndLookUpsGoOnDuringAPassOfThePlanner(t *testing.T) {
	t.Parallel()
	state := live.New()
	m := New(Config{Live: state, Stores: func() []placement.Store { return nil }})
	m.plan(func(_ *placement.Planner, d *directory.Directory) {
		state.Learn(0, []*pb.RangeState{{Range: &pb.Range{Id: 1, Version: 1}}})
		if state.Locate([]byte("k")) == nil || d.Len() != 0 {
			t.Error("the look-up missed the report, or the planner's directory changed during its pass")
		}
	})
	m.plan(func(_ *placement.Planner, d *directory.Directory) {
		if d.Len() != 1 {
			t.Error("the next pass does not know of the report")
		}
	})
}
