package horizon

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestAConsumerThatWasLeftBehindByForceHoldsNoHistory(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "A consumer that `gc --force` has left behind stops all collection") {
		return
	}
	p := Policy{Retention: 4 * time.Hour, MaxHold: 72 * time.Hour}
	r := &pb.HorizonRecord{Holds: []*pb.Hold{{Name: "stalled", Ts: uint64(hour(100))}}}
	if err := Raise(r, hour(105), hour(110)); err != nil {
		t.Fatal(err)
	}
	if p.Advance(r, Moment{Founded: hour(90), Resolved: hour(150), Now: hour(150)}); r.Horizon != uint64(hour(146)) {
		t.Errorf("at hour 150 the horizon is at %d, and not at hour 146, for a consumer that can never resume", r.Horizon)
	}
}

func TestAHoldFromTimestampZeroKeepsAYoungClustersHistory(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "A named consumer that starts from timestamp 0 holds nothing") {
		return
	}
	p := Policy{Retention: 4 * time.Hour, MaxHold: 72 * time.Hour}
	r := &pb.HorizonRecord{Holds: []*pb.Hold{{Name: "billing", Provisional: true}}}
	if p.Advance(r, Moment{Founded: hour(1000), Resolved: hour(1005), Now: hour(1005)}); r.Horizon != 0 {
		t.Errorf("the cluster is five hours old, and the horizon has passed the consumer, to %d", r.Horizon)
	}
}
