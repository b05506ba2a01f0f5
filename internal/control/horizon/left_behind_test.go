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

func TestAHoldThatForceHasPassedCountsForItsGrace(t *testing.T) {
	t.Parallel()
	// Timestamps skip the ten hours after the force, which are no part of the grace.
	policy := Policy{Retention: time.Minute, MaxHold: 72 * time.Hour, Leaps: Leaps{}.Add(hour(113), 10*time.Hour)}
	record := &pb.HorizonRecord{Holds: []*pb.Hold{{Name: "gone", Ts: uint64(hour(100))}, {Name: "hourly", Ts: uint64(hour(101))}}}
	if err := Raise(record, hour(102), hour(103)); err != nil {
		t.Fatal(err)
	}
	if shown := timestamp.TS(policy.List(record, "gone")[0].Expires); shown != hour(113).Add(Grace) {
		t.Errorf("the hold is shown to lapse %s after the force", shown.Sub(hour(103)))
	}
	policy.Advance(record, Moment{Resolved: hour(114), Now: hour(114)})
	if _, ok, err := Ack(record, "hourly", hour(103)); !ok || err != nil {
		t.Fatalf("the horizon has gone on to %d within the grace: %v", record.Horizon, err)
	}
	if policy.Advance(record, Moment{Resolved: hour(120), Now: hour(120)}); record.Horizon != uint64(hour(103)) {
		t.Errorf("the horizon is %d, and not at the one consumer that has read on", record.Horizon)
	}
}

func TestOnlyARefusalOfWhereItsConsumerHasReadToEndsTheGraceOfAHold(t *testing.T) {
	t.Parallel()
	policy := Policy{Retention: time.Minute, MaxHold: 72 * time.Hour}
	for name, c := range map[string]struct {
		restarted, position, horizon timestamp.TS
	}{
		"from its name":            {0, hour(100), hour(104).Add(-time.Minute)},
		"from further on":          {0, hour(101), hour(104).Add(-time.Minute)},
		"from before its hold":     {0, hour(99), hour(102)},
		"from the horizon":         {0, hour(102), hour(102)},
		"while it takes a new one": {hour(103), hour(100), hour(103)},
	} {
		record := &pb.HorizonRecord{Holds: []*pb.Hold{{Name: "c", Ts: uint64(hour(100)), Restarted: uint64(c.restarted)}}}
		if err := Raise(record, hour(102), hour(103)); err != nil {
			t.Fatal(err)
		}
		policy.LeaveBehind(record, "c", c.position, hour(103))
		if policy.Advance(record, Moment{Resolved: hour(104), Now: hour(104)}); timestamp.TS(record.Horizon) != c.horizon {
			t.Errorf("after a feed %s, the horizon is %d, want %d", name, record.Horizon, c.horizon)
		}
	}
}

func TestCollectionGoesOnAtOnceAfterForceHasPassedAConsumerThatIsGone(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "After `gc --force` has passed a consumer that stays away, collection waits for 90 minutes", "an hour of history is kept") {
		return
	}
	policy := Policy{Retention: time.Minute, MaxHold: 72 * time.Hour}
	record := &pb.HorizonRecord{Holds: []*pb.Hold{{Name: "gone", Ts: uint64(hour(100))}}}
	if err := Raise(record, hour(102), hour(102)); err != nil {
		t.Fatal(err)
	}
	if policy.Advance(record, Moment{Resolved: hour(103), Now: hour(103)}); record.Horizon == uint64(hour(102)) {
		t.Error("an hour of history is kept for a consumer that cannot resume, and the retention is a minute")
	}
}

func TestALongerMaxHoldDoesNotReviveAHoldThatTheHorizonHasPassed(t *testing.T) {
	t.Parallel()
	policy := Policy{Retention: time.Hour, MaxHold: 2 * time.Hour}
	record := &pb.HorizonRecord{Holds: []*pb.Hold{{Name: "gone", Ts: uint64(hour(100))}, {Name: "late", Ts: uint64(hour(103))}}}
	policy.Advance(record, Moment{Resolved: hour(102), Now: hour(106)})
	policy.MaxHold = 100 * time.Hour
	if policy.Advance(record, Moment{Resolved: hour(107), Now: hour(107)}); record.Horizon != uint64(hour(103)) {
		t.Errorf("the horizon is %d, and not at the one consumer that can still resume", record.Horizon)
	}
}
