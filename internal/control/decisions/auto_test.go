package decisions

import (
	"testing"

	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestTheModeFollowsTheStoresWithoutGoingToAndFro(t *testing.T) {
	const off, shadow, on = pb.DecisionLog_MODE_OFF, pb.DecisionLog_MODE_SHADOW, pb.DecisionLog_MODE_ON
	for _, c := range []struct {
		was             pb.DecisionLog_Mode
		stores          int
		chosen, filling bool
		want            pb.DecisionLog_Mode
	}{
		{was: off, stores: 31, want: off}, {was: off, stores: 32, want: on}, {was: on, stores: 24, want: on}, {was: on, stores: 23, want: off},
		{was: shadow, stores: 400, want: on}, {was: on, stores: 400, filling: true, want: off},
		{was: off, stores: 400, chosen: true, want: off}, {was: shadow, stores: 400, chosen: true, want: shadow}, {was: on, stores: 3, chosen: true, want: on},
	} {
		r := &pb.OracleRecord{DecisionLog: &pb.DecisionLog{Mode: c.was}, DecisionLogChosen: c.chosen, Lineage: &pb.Lineage{Filling: c.filling}}
		if got := AutoMode(r, c.stores); got != c.want {
			t.Errorf("%+v: the mode is %s", c, got)
		}
	}
}
