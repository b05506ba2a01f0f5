package horizon

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestAHoldThatWasPassedByForceHoldsNothing(t *testing.T) {
	p := Policy{Retention: 4 * time.Hour, MaxHold: 72 * time.Hour}
	r := &pb.HorizonRecord{Horizon: uint64(hour(102)), Holds: []*pb.Hold{{Name: "passed", Ts: uint64(hour(101))}}}
	if p.Advance(r, Moment{Resolved: hour(110), Now: hour(110)}); r.Horizon != uint64(hour(106)) {
		t.Errorf("the horizon is %d, and does not follow the retention", r.Horizon)
	}
	r.Holds = append(r.Holds, &pb.Hold{Name: "present", Ts: r.Horizon})
	if p.Advance(r, Moment{Resolved: hour(120), Now: hour(120)}); r.Horizon != uint64(hour(106)) {
		t.Errorf("the horizon is %d, past a hold that was exactly at it", r.Horizon)
	}
}
