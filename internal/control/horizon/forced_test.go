package horizon

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestAConsumerThatHasReadOnCanAcknowledgeAfterForceHasPassedItsHold(t *testing.T) {
	p := Policy{Retention: 4 * time.Hour, MaxHold: 72 * time.Hour}
	r := &pb.HorizonRecord{Horizon: uint64(hour(102)), Holds: []*pb.Hold{{Name: "passed", Ts: uint64(hour(101))}}}
	p.Advance(r, Moment{Resolved: hour(110), Now: hour(110)})
	if _, ok, err := Ack(r, "passed", hour(102)); !ok || err != nil {
		t.Fatalf("the horizon has gone on to %d, where nobody forced it: %v", r.Horizon, err)
	}
	if p.Advance(r, Moment{Resolved: hour(120), Now: hour(120)}); r.Horizon != uint64(hour(102)) {
		t.Errorf("the horizon is %d, past a hold that was exactly at it", r.Horizon)
	}
}
