package horizon

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestARecoverySnapshotIsHeldThoughAnEarlierOneHasLapsed(t *testing.T) {
	hour := func(n int) timestamp.TS {
		return timestamp.At(time.Unix(1_800_000_000, 0)).Add(time.Duration(n) * time.Hour)
	}
	p := Policy{Retention: time.Hour, MaxHold: 24 * time.Hour}
	r := &pb.HorizonRecord{Horizon: uint64(hour(1)), Holds: []*pb.Hold{{Name: "search", Ts: uint64(hour(0))}}}
	for _, start := range []int{2, 25} {
		if _, ok, err := Start(r, "search", hour(start), &pb.Claim{Owner: 7}); !ok || err != nil {
			t.Fatal(ok, err)
		}
	}
	for _, step := range [][2]int{{26, 2}, {30, 25}, {50, 49}} {
		now, want := hour(step[0]), hour(step[1])
		if p.Advance(r, Moment{Resolved: now, Now: now}); timestamp.TS(r.Horizon) != want {
			t.Fatalf("at %s the horizon is %d, want %s", now, r.Horizon, want)
		}
	}
}
