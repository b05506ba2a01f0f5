package horizon

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestAConsumerThatWasLeftBehindHoldsNoHistory(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "A consumer that `gc --force` has left behind still stops the collection of garbage") {
		return
	}
	policy, record := Policy{Retention: 4 * time.Hour, MaxHold: 72 * time.Hour}, &pb.HorizonRecord{}
	acknowledged := timestamp.At(time.Unix(1e9, 0))
	if _, ok, err := Ack(record, "old", acknowledged); !ok || err != nil {
		t.Fatalf("the acknowledgement was refused: %v", err)
	}
	forced := acknowledged.Add(time.Hour)
	if err := Raise(record, forced, forced); err != nil {
		t.Fatal(err)
	}
	now := forced.Add(24 * time.Hour)
	policy.Advance(record, Moment{Founded: acknowledged, Resolved: now, Now: now})
	if kept := now.Sub(timestamp.TS(record.Horizon)); kept > policy.Retention {
		t.Errorf("%s of history are kept for a consumer that cannot resume, and the retention is %s", kept, policy.Retention)
	}
}
