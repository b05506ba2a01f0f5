package horizon

import (
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A consumer group is a hold with slots. The hold's timestamp is that of the slot which is furthest behind.
//
//   - A slot has one owner at most. It becomes free only when that yields, leaves or is dropped.
//   - An epoch is told to one worker only, even if several have the same id.
//   - A report counts only under its worker's present epoch.
//   - An epoch is above every earlier one of the group, and of any group that had its name before.
//   - A worker is dropped only well after its lease has ended.

const (
	// The limits keep the record within one write of etcd. Workers beyond the number of slots stand by.
	maxGroups, maxFamilyGroups, maxWorkers = 128, 32, 80

	// A report that asks for nothing is recorded only every recordEvery.
	recordEvery = 500 * time.Millisecond
	// A longer time than maxCountedSilence in which no worker was heard counts as a moment, since control may have been away, or its clock
	// have leapt. Shorter leaps cannot be told from time, and leases hold as long as those add up to no more than this within one lease.
	maxCountedSilence = time.Second
	dropAfter         = pb.GroupLease + recordEvery + maxCountedSilence

	// A group is stuck while its checkpoint stays within stuckWithin, since each owner may get a little nearer to the change that stops them all.
	stuckWithin = time.Second
	// Each further worker that comes back to a stuck group multiplies its patience, up to the time that a worker has for one event.
	patienceFactor, maxPatience = 4, 5 * time.Minute
)

// ErrNoGroup refuses a report for a name that does not exist.
var ErrNoGroup = errors.New("no such group")

var errAckOfGroup = fmt.Errorf("%w: it is a consumer group's, and one worker's checkpoint says nothing of the other workers' keys; "+
	"acknowledge through the worker, or to skip changes, delete the group and start its workers with if_new set to a timestamp", pb.ErrNameTaken)

// ErrGroupLimit is wrapped by the refusal of one group too many.
var ErrGroupLimit = errors.New("over the limit")

// Report applies a worker's report, and returns its assignment, which has no epoch if the group is full. Joining a group that is below the horizon gives a *timestamp.TooOldError.
func Report(r *pb.HorizonRecord, req *pb.ReportToGroupRequest, now timestamp.TS) (*pb.GroupAssignment, error) {
	if req.Report.CrewSize > 0 {
		return reportToCrew(r, req.Report, now)
	}
	h, err := admitWorker(r, req)
	if err != nil {
		return nil, err
	}
	return group{h, h.Group}.report(req.Report, now), nil
}

func (g group) report(report *pb.GroupReport, now timestamp.TS) *pb.GroupAssignment {
	w := g.find(report)
	// Any other report is late, or the answer to the last was lost. It still shows that the worker lives, since its answer renews the lease.
	current := w != nil && w.Epoch == report.Epoch
	leaves, yields := w != nil && report.Leave, current && report.Yield
	if w == nil && (report.Leave || len(g.Workers) >= maxWorkers && now.Sub(timestamp.TS(g.Heard)) < recordEvery) ||
		w != nil && !leaves && !yields && now.Sub(timestamp.TS(w.Heard)) < recordEvery {
		return g.assignment(w, report.KeyPart)
	}
	g.passTime(w, now)
	if current {
		g.noteDone(w, report.Done)
	}
	switch {
	case leaves:
		g.Workers, w = slices.DeleteFunc(g.Workers, func(other *worker) bool { return other == w }), nil
	case w == nil && len(g.Workers) >= maxWorkers:
		// It asks again. The others may have died, as when all are restarted, so time has had to pass.
	case w == nil:
		w = &worker{Id: report.Worker, Ticket: report.Ticket, Heard: uint64(now), WantsAll: report.WantsAll && report.CrewSize > 0}
		g.Workers = append(g.Workers, w)
		g.reassign(w, report, now)
	case yields:
		g.reassign(w, report, now)
	}
	return g.assignment(w, report.KeyPart)
}

// LeasesEnd returns when the last lease that any group or crew has given is sure to be over.
func LeasesEnd(r *pb.HorizonRecord) timestamp.TS {
	var heard uint64
	note := func(g *pb.GroupRecord) {
		if len(g.GetWorkers()) > 0 {
			heard = max(heard, g.Heard)
		}
	}
	for _, h := range r.Holds {
		note(h.Group)
	}
	for _, c := range r.Crews {
		note(c.Group)
	}
	return timestamp.TS(heard).Add(recordEvery + pb.GroupLease)
}

// admitWorker returns the group's hold, which it creates or makes a group's if need be.
func admitWorker(r *pb.HorizonRecord, req *pb.ReportToGroupRequest) (*pb.Hold, error) {
	name := req.Report.Group
	h := Find(r, name)
	if h == nil && (req.Begin == nil || req.Report.Epoch != 0 || req.Report.Leave) {
		return nil, ErrNoGroup
	}
	if err := h.Admit(req.Owner); err != nil {
		return nil, err
	}
	keys := h.GetKeys()
	if req.Report.Epoch == 0 { // A worker that is under way may have read on beyond a horizon that was forced.
		keys = keysAfter(r, h, cmp.Or(req.Keys, keys), true)
		if at, whole := *cmp.Or(tsOf(h), req.Begin), wholeFrom(r, keys); at < whole {
			return nil, &timestamp.TooOldError{TS: timestamp.TS(at), Horizon: timestamp.TS(whole)}
		}
	}
	if h.GetGroup() != nil {
		h.Keys = keys
		return h, nil
	}
	if err := roomForGroup(r, name); err != nil {
		return nil, err
	}
	if h == nil {
		h = &pb.Hold{Name: name, Ts: req.GetBegin(), Keys: keys}
		if req.Snapshot {
			h.PartialThrough = h.Ts
		}
		if _, _, err := place(r, h); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrGroupLimit, err)
		}
	}
	h.Owner, h.Keys, h.Provisional, h.Group = req.Owner, keys, false, &pb.GroupRecord{Done: make([]uint64, pb.GroupSlots)}
	return h, nil
}

func tsOf(h *pb.Hold) *uint64 {
	if h == nil {
		return nil
	}
	return &h.Ts
}

func roomForGroup(r *pb.HorizonRecord, name string) error {
	family, _, _ := strings.Cut(name, ".")
	all, related := 0, 0
	for _, h := range r.Holds {
		if h.Group != nil {
			if all++; strings.HasPrefix(h.Name, family+".") {
				related++
			}
		}
	}
	if all >= maxGroups || related >= maxFamilyGroups {
		return fmt.Errorf("%w: a cluster has at most %d groups, of which %d may share the part of the name before a dot; delete one with `rangefeed consumer delete`",
			ErrGroupLimit, maxGroups, maxFamilyGroups)
	}
	return nil
}

type worker = pb.GroupRecord_Worker

type group struct {
	hold *pb.Hold
	*pb.GroupRecord
}

// find returns the worker that has made a report. An id alone proves that only if there are no tickets, since another may have chosen it too.
func (g group) find(report *pb.GroupReport) *worker {
	for _, w := range g.Workers {
		if w.Id == report.Worker && (w.Ticket == report.Ticket || report.Epoch != 0 && (report.Epoch == w.Epoch || report.Epoch == w.LastEpoch)) {
			return w
		}
	}
	return nil
}

// passTime notes that heard, unless it is nil, is alive, and drops the workers that have long been silent.
func (g group) passTime(heard *worker, now timestamp.TS) {
	var excused time.Duration
	if silence := now.Sub(timestamp.TS(g.Heard)); silence > maxCountedSilence {
		excused = silence - pb.GroupReportEvery
	}
	g.Heard = max(g.Heard, uint64(now))
	g.Workers = slices.DeleteFunc(g.Workers, func(w *worker) bool {
		if w.Heard = uint64(timestamp.TS(w.Heard).Add(excused)); w == heard {
			w.Heard = max(w.Heard, uint64(now))
		}
		return now.Sub(timestamp.TS(w.Heard)) > g.patience()
	})
}

// NoteReturn comes before Report. A worker that comes back after it was dropped had not died. If that keeps happening while the group gets no
// further, some change keeps each owner from reporting, as a handler does that holds Python's lock. It would go round the workers for ever.
func NoteReturn(r *pb.HorizonRecord, req *pb.ReportToGroupRequest) {
	report := req.Report
	h := Find(r, report.Group)
	if h.GetGroup() == nil || h.Admit(req.Owner) != nil || report.CrewSize > 0 || report.Epoch == 0 || report.Leave {
		return
	}
	if g := (group{h, h.Group}); g.find(report) == nil && report.Epoch > g.ReturnedIn && len(g.Workers) < maxWorkers {
		if !g.isStuck() {
			g.StuckAt, g.Returns = h.Ts, 0
		}
		g.Returns, g.ReturnedIn = g.Returns+1, g.Epoch
	}
}

func (g group) isStuck() bool {
	return g.Returns > 0 && timestamp.TS(g.hold.Ts).Sub(timestamp.TS(g.StuckAt)) <= stuckWithin
}

// patience returns how long a worker may be silent.
func (g group) patience() time.Duration {
	patience := dropAfter
	for n := g.Returns; n > 1 && g.isStuck() && patience < maxPatience; n-- {
		patience *= patienceFactor
	}
	return min(patience, maxPatience)
}

// doneOf returns 0 for a slot that has yet to get its rows.
func (g group) doneOf(slot int) uint64 {
	if g.Done[slot] == 0 && g.hold.LacksRows() {
		return 0
	}
	return max(g.Done[slot], g.hold.Ts)
}

func (g group) noteDone(w *worker, done uint64) {
	lowest := uint64(timestamp.Max)
	for slot := range g.Done {
		if w.Slots>>slot&1 != 0 && done >= g.hold.Ts {
			g.Done[slot] = max(g.Done[slot], done)
		}
		lowest = min(lowest, g.doneOf(slot))
	}
	if lowest != 0 {
		g.hold.Ts, g.hold.PartialThrough = lowest, 0
	}
}

// share returns how many slots w should have. Any that are left over go to the workers that joined first, which mostly have them already.
func (g group) share(w *worker) int {
	if i := slices.IndexFunc(g.Workers, (*worker).GetWantsAll); i >= 0 && g.Workers[i] == w {
		return len(g.Done)
	} else if i >= 0 {
		return 0
	}
	share := len(g.Done) / len(g.Workers)
	if slices.Index(g.Workers, w) < len(g.Done)%len(g.Workers) {
		share++
	}
	return share
}

// due returns the slots that w would have if it yielded now.
func (g group) due(w *worker) uint64 {
	free := ^uint64(0) >> (pb.GroupSlots - len(g.Done))
	for _, other := range g.Workers {
		free &^= other.Slots
	}
	slots, share := w.Slots, g.share(w)
	for bits.OnesCount64(slots) > share {
		slots &= slots - 1
	}
	for ; bits.OnesCount64(slots) < share && free != 0; free &= free - 1 {
		slots |= free & -free
	}
	return slots
}

func (g group) reassign(w *worker, report *pb.GroupReport, now timestamp.TS) {
	g.Epoch = max(g.Epoch+1, uint64(now))
	w.Slots, w.Epoch, w.LastEpoch = g.due(w), g.Epoch, report.Epoch
}

func (g group) assignment(w *worker, part *pb.KeyPart) *pb.GroupAssignment {
	a := &pb.GroupAssignment{Slots: &pb.FeedSlots{KeyPart: part}}
	if w == nil {
		return a
	}
	a.Epoch, a.Yield = w.Epoch, g.due(w) != w.Slots
	for slot := range g.Done {
		if w.Slots>>slot&1 != 0 {
			done := g.doneOf(slot)
			a.Slots.Slots = append(a.Slots.Slots, &pb.FeedSlots_Slot{Index: uint32(slot), Done: done})
			if from := max(done, g.hold.Ts); len(a.Slots.Slots) == 1 || from < a.From {
				a.From = from
			}
			a.Snapshot = a.Snapshot || done == 0 && g.hold.LacksRows()
		}
	}
	return a
}
