package horizon

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
	"github.com/rangefeed/rangefeed/proto/pb"
)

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
