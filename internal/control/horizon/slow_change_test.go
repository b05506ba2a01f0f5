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

func TestOneOutageOfManyWorkersDoesNotSlowTheNextTakeover(t *testing.T) {
	r, now := &pb.HorizonRecord{}, hour(100)
	epochs := map[uint64]uint64{}
	report := func(seconds int, workers ...uint64) {
		for until := now.Add(time.Duration(seconds) * time.Second); now < until; now = now.Add(pb.GroupReportEvery) {
			for _, id := range workers {
				req := &pb.ReportToGroupRequest{Report: &pb.GroupReport{Group: "eta", Worker: id, Epoch: epochs[id]}, Owner: 7, Begin: new(uint64(hour(100)))}
				NoteReturn(r, req)
				a, _ := Report(r, req, now)
				epochs[id] = a.Epoch
			}
		}
	}
	report(2, 1, 2, 3, 4, 5)
	report(8, 1)
	report(2, 1, 2, 3, 4, 5)
	report(5, 1, 2, 3, 4)
	if workers := Find(r, "eta").Group.Workers; len(workers) != 4 {
		t.Errorf("five seconds after one has died, the group has %d workers", len(workers))
	}
}
