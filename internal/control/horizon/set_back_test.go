package horizon

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestHoldIsSetBackOnlyToWhereItStillHolds(t *testing.T) {
	hour := func(n int) timestamp.TS { return timestamp.TS(0).Add(time.Duration(n) * time.Hour) }
	for why, c := range map[string]struct{ horizon, to, want int }{
		"it goes back":          {1, 7, 7},
		"it never goes forward": {1, 9, 8},
		"the history is gone":   {7, 6, 8},
		"it would have lapsed":  {1, 4, 8},
	} {
		r := &pb.HorizonRecord{Horizon: uint64(hour(c.horizon)), Holds: []*pb.Hold{{Name: "n", Ts: uint64(hour(8))}}}
		Policy{MaxHold: 5 * time.Hour}.SetBack(r, "n", hour(c.to), hour(10))
		if got := timestamp.TS(r.Holds[0].Ts); got != hour(c.want) {
			t.Errorf("%s: the hold is at %s, want %s", why, got, hour(c.want))
		}
	}
}
