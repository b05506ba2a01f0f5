package horizon

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// The owner of slot 0 reports nothing while it handles one change, and is done with that only if it still has its epoch afterwards.
func TestAGroupGetsPastAChangeThatSilencesEachOwner(t *testing.T) {
	type member struct {
		report    *pb.GroupReport
		busyUntil timestamp.TS
	}
	for _, takes := range []time.Duration{8 * time.Second, 4 * time.Minute} {
		r, began := &pb.HorizonRecord{}, hour(100)
		slow, turns, handledIn := began.Add(10*time.Second), 0, uint64(0)
		var members []*member
		for id := range uint64(3) {
			members = append(members, &member{report: &pb.GroupReport{Group: "eta", Worker: 1 + id}})
		}
		now := began
		for ; Find(r, "eta").GetTs() <= uint64(slow.Add(2*stuckWithin)); now = now.Add(pb.GroupReportEvery) {
			if turns > 12 {
				t.Fatalf("a change that takes %s has been handled %d times", takes, turns)
			}
			for _, m := range members {
				if now < m.busyUntil {
					continue
				}
				req := &pb.ReportToGroupRequest{Report: m.report, Owner: 7, Begin: new(uint64(began))}
				NoteReturn(r, req)
				a, err := Report(r, req, now)
				if err != nil {
					t.Fatal(err)
				}
				m.report.Epoch, m.report.Yield, m.report.Done = a.Epoch, a.Yield, uint64(now)
				if slots := a.Slots.Slots; len(slots) > 0 && slots[0].Index == 0 && slots[0].Done < uint64(slow) && now >= slow && handledIn != a.Epoch {
					m.report.Yield, m.report.Done, m.busyUntil, handledIn = false, 0, now.Add(takes), a.Epoch
					turns++
				}
			}
		}
		if h := Find(r, "eta"); (group{h, h.Group}).patience() != dropAfter {
			t.Errorf("after a change that takes %s, the group stays slow to drop a worker", takes)
		}
	}
}
