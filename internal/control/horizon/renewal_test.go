package horizon

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestAHoldAgesOnlyWhileItsKeysChange(t *testing.T) {
	p := Policy{Retention: time.Hour, MaxHold: 72 * time.Hour}
	for _, c := range []struct {
		why                 string
		changeEvery, lapses int
	}{{"quiet keys", 1000, 0}, {"busy keys", 1, 173}, {"keys that change daily", 24, 193}} {
		r, lapsed := &pb.HorizonRecord{}, 0
		_, _, _ = Ack(r, "loop", hour(100))
		for now := 101; now < 400 && lapsed == 0; now++ {
			p.Renew(r, "loop", hour(now-(now-100)%c.changeEvery), hour(now), hour(now))
			_, _, _ = Ack(r, "loop", hour(100))
			if p.Advance(r, Moment{Resolved: hour(now), Now: hour(now)}); r.Horizon > uint64(hour(100)) {
				lapsed = now
			}
		}
		if at := Find(r, "loop").Ts; lapsed != c.lapses || at != uint64(hour(100)) {
			t.Errorf("the hold of %s is at %d, and has lapsed in hour %d, want %d", c.why, at, lapsed, c.lapses)
		}
	}
}

func TestOnlyAnActSinceTheLastDisasterEndsTheDoubtAboutAName(t *testing.T) {
	r, first, second := &pb.HorizonRecord{}, Doubt(hour(5)), Doubt(hour(9))
	_, _, _ = Ack(r, "old", hour(1))
	Delete(r, "gone")
	first.End(r, "new")
	if !first.IsNew(r, "new") || first.IsNew(r, "gone") || second.IsNew(r, "new") {
		t.Error("a name counts as new without a deletion since the disaster, or not with one")
	}
	first.End(r, pb.RecoveryHold)
	for i := range maxDeletedNames {
		first.End(r, hour(i).String())
	}
	if !first.IsNew(r, "any") || second.IsNew(r, "any") || !first.Covers(r, Find(r, "old")) {
		t.Error("the word that all consumers are back must last until the next disaster, and say nothing of a name that exists")
	}
	if first.End(r, "old"); first.Covers(r, Find(r, "old")) || !second.Covers(r, Find(r, "old")) {
		t.Error("an acknowledgement must end the doubt of its own disaster, and of no later one")
	}
}

func TestARestoredSinkHoldsAllKeysUntilItNamesItsOwn(t *testing.T) {
	r := &pb.HorizonRecord{}
	Inherit(r, &pb.ArchiveOrigin{Ts: uint64(hour(90)), Consumers: []*pb.Hold{
		{Name: "sink", Owner: pb.SinkOwner, Ts: uint64(hour(89)), Expires: uint64(hour(160)), Keys: heldTables("a")},
	}}, false)
	if (Policy{MaxHold: 72 * time.Hour}).Advance(r, Moment{Resolved: hour(120), Now: hour(120)}); Of(r).Top() != hour(90) {
		t.Errorf("a table that is newer than the backup has history only from %s", Of(r).Top())
	}
}

func TestASwitchoverPassesOnALapsedNameThatHoldsNothing(t *testing.T) {
	r := &pb.HorizonRecord{}
	Inherit(r, &pb.ArchiveOrigin{Ts: uint64(hour(90)), Consumers: []*pb.Hold{{Name: "mirror", Ts: uint64(hour(80))}}}, true)
	Policy{MaxHold: 72 * time.Hour}.Advance(r, Moment{Resolved: hour(100), Now: hour(100)})
	if h := Find(r, "mirror"); h == nil || h.Ts > uint64(hour(80)) || Of(r).Bottom() != hour(100) {
		t.Errorf("the record is %v", r)
	}
}
