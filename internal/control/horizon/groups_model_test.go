package horizon

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// The model runs the real Report against workers that follow the clients' rules. Reports and answers are lost, repeated and
// late. Half of the workers report over HTTP, and all of those have chosen one id. Workers join, leave, die and pause,
// and control goes away and its clock leaps. Every slot has a change at every timestamp.

type plantedBug string

const (
	noBug                 plantedBug = ""
	readsOnAfterYield     plantedBug = "a worker goes on reading once it has yielded"
	ignoresLease          plantedBug = "a worker reads although its lease has ended"
	leaseFromAnswer       plantedBug = "a lease runs from the answer, and not from the report"
	keepsOldDone          plantedBug = "a worker reports the checkpoint of its old epoch under the new one"
	reportsUnfinished     plantedBug = "a worker reports what it has been given, and not what it has finished"
	skipsRows             plantedBug = "a worker takes the start of its snapshot for a checkpoint"
	ignoresEpoch          plantedBug = "control takes a report under any epoch"
	dropsEarly            plantedBug = "control drops a worker while its lease may last"
	countsSilence         plantedBug = "control counts a leap of its clock against the workers"
	reusesEpochs          plantedBug = "control's epochs do not rise"
	holdsHighestSlot      plantedBug = "the group's checkpoint is that of its foremost slot"
	neverAsksForAYield    plantedBug = "control never asks a worker to yield"
	trustsChosenIDs       plantedBug = "control takes two reports with one id for one worker's"
	chosenID                         = 1
	modelStep                        = 50 * time.Millisecond
	modelStart                       = timestamp.TS(1 << 50)
	stormSteps, calmSteps            = 1200, 300
)

type modelWorker struct {
	id          uint64
	held        *pb.GroupAssignment
	given, done uint64 // Checkpoints.
	rowsDue     bool
	yielded     bool
	asked       bool
	leaseEnds   time.Duration
	nextReport  time.Duration
	pausedUntil time.Duration
	awaited     int // The report whose answer it waits for.
	leaving     bool
}

type message struct {
	arrives, sent time.Duration
	number        int
	from          *modelWorker
	report        *pb.GroupReport
	answer        *pb.GroupAssignment
}

type model struct {
	bug     plantedBug
	rng     *rand.Rand
	record  *pb.HorizonRecord
	real    time.Duration
	leapt   time.Duration
	calm    bool
	away    time.Duration // Control answers from then on.
	workers []*modelWorker
	network []message
	reports int

	// For each slot: what some program has finished, whether that includes its rows, and the highest epoch that has read it.
	finished [pb.GroupSlots]uint64
	loaded   [pb.GroupSlots]bool
	epoch    [pb.GroupSlots]uint64
	reader   [pb.GroupSlots]*modelWorker
}

func (m *model) now() timestamp.TS { return modelStart.Add(m.real + m.leapt) }

func (m *model) chance(oneIn int) bool { return !m.calm && m.rng.IntN(oneIn) == 0 }

func (m *model) post(msg message) {
	for copies := 1; copies > 0; copies-- {
		if msg.arrives = m.real; m.chance(8) {
			msg.arrives += time.Duration(m.rng.Int64N(int64(6 * time.Second)))
		}
		if !m.chance(12) {
			m.network = append(m.network, msg)
		}
		if m.chance(8) {
			copies++
		}
	}
}

func (m *model) control(msg message) error {
	report, now := proto.CloneOf(msg.report), m.now()
	if m.bug == trustsChosenIDs {
		report.Ticket = 0
	}
	if g := Find(m.record, "g").GetGroup(); g != nil {
		for _, w := range g.Workers {
			if m.bug == ignoresEpoch && w.Id == report.Worker && report.Epoch != 0 {
				report.Epoch = w.Epoch
			} else if m.bug == dropsEarly && now.Sub(timestamp.TS(w.Heard)) > pb.GroupLease*2/3 {
				w.Heard = 0
			}
		}
		if m.bug == countsSilence {
			g.Heard = uint64(now)
		}
	}
	a, err := Report(m.record, &pb.ReportToGroupRequest{Report: report, Owner: 7, Begin: new(uint64(modelStart)), Snapshot: true}, now)
	if errors.Is(err, ErrNoGroup) {
		return nil
	} else if err != nil {
		return err
	}
	h := Find(m.record, "g")
	if a.Yield = a.Yield && m.bug != neverAsksForAYield; m.bug == holdsHighestSlot {
		h.Ts = max(h.Ts, slices.Max(h.Group.Done))
	}
	msg.report, msg.answer = nil, a
	m.post(msg)
	for slot := range m.finished {
		if h.Ts > max(m.finished[slot], uint64(modelStart)) || !h.LacksRows() && !m.loaded[slot] {
			return fmt.Errorf("the group's checkpoint has passed slot %d", slot)
		}
	}
	return nil
}

func (m *model) hear(w *modelWorker, msg message) {
	if msg.number != w.awaited {
		return // Its call has been given up.
	}
	w.awaited, w.asked, w.leaseEnds = 0, msg.answer.Yield, msg.sent+pb.GroupLease
	if m.bug == leaseFromAnswer {
		w.leaseEnds = m.real + pb.GroupLease
	}
	if msg.answer.Epoch != w.held.GetEpoch() {
		w.held, w.yielded, w.rowsDue, w.given = msg.answer, false, msg.answer.Snapshot, 0
		if m.bug != keepsOldDone {
			w.done = 0
		}
		if m.bug == skipsRows {
			w.done = msg.answer.From
		}
	}
}

func (m *model) work(w *modelWorker) error {
	if w.awaited == 0 && m.real >= w.nextReport || m.real >= w.nextReport+4*time.Second {
		m.reports++
		w.awaited, w.nextReport = m.reports, m.real+pb.GroupReportEvery
		report := &pb.GroupReport{Group: "g", Worker: w.id, Epoch: w.held.GetEpoch(), Done: w.done, Yield: w.yielded, Leave: w.leaving}
		if w.id == chosenID {
			report.Ticket = m.rng.Uint64() | 1
		}
		if m.bug == reportsUnfinished {
			report.Done = w.given
		}
		m.post(message{sent: m.real, number: m.reports, from: w, report: report})
	}
	if w.held == nil || w.leaving || m.chance(2) {
		return nil
	}
	if w.given > w.done { // The program finishes what it has in hand, whatever has become of its slots.
		for _, s := range w.held.Slots.Slots {
			if s.Done > max(m.finished[s.Index], uint64(modelStart)) || s.Done != 0 && !m.loaded[s.Index] {
				return fmt.Errorf("slot %d has a gap", s.Index)
			}
			m.finished[s.Index], m.loaded[s.Index] = max(m.finished[s.Index], w.given), true
		}
		w.done = w.given
		return nil
	}
	if w.yielded = w.yielded || w.asked; w.yielded && m.bug != readsOnAfterYield || m.real >= w.leaseEnds && m.bug != ignoresLease {
		return nil
	}
	epoch := w.held.Epoch
	if m.bug == reusesEpochs {
		epoch = 1
	}
	for _, s := range w.held.Slots.Slots {
		if epoch < m.epoch[s.Index] || epoch == m.epoch[s.Index] && m.reader[s.Index] != w {
			return fmt.Errorf("slot %d has a second owner", s.Index)
		}
		m.epoch[s.Index], m.reader[s.Index] = epoch, w
	}
	if w.given = uint64(m.now()); w.rowsDue {
		w.given, w.rowsDue = w.held.From, false
	}
	return nil
}

func (m *model) disturb() {
	if len(m.workers) == 0 || len(m.workers) < 6 && m.chance(60) {
		m.workers = append(m.workers, &modelWorker{id: max(chosenID, m.rng.Uint64()*uint64(m.rng.IntN(2)))})
	}
	switch i := m.rng.IntN(len(m.workers)); {
	case m.chance(250):
		m.workers = slices.Delete(m.workers, i, i+1)
	case m.chance(250):
		m.workers[i].leaving = true
	case m.chance(80):
		m.workers[i].pausedUntil = m.real + time.Duration(m.rng.Int64N(int64(8*time.Second)))
	case m.chance(300):
		m.away = m.real + time.Duration(m.rng.Int64N(int64(5*time.Second)))
	case m.chance(200):
		m.leapt += time.Duration(m.rng.Int64N(int64(10 * time.Second)))
	}
	m.workers = slices.DeleteFunc(m.workers, func(w *modelWorker) bool { return w.leaving && (m.calm || m.chance(10)) })
}

func runModel(bug plantedBug, seed uint64) error {
	m := &model{bug: bug, rng: rand.New(rand.NewPCG(seed, 1)), record: &pb.HorizonRecord{}}
	for step := range stormSteps + calmSteps {
		m.real, m.calm = m.real+modelStep, step >= stormSteps
		m.disturb()
		arrived := m.network
		m.network = nil
		for _, msg := range arrived {
			switch {
			case msg.arrives > m.real || msg.report != nil && m.real < m.away || msg.report == nil && m.real < msg.from.pausedUntil:
				m.network = append(m.network, msg)
			case msg.report == nil:
				m.hear(msg.from, msg)
			default:
				if err := m.control(msg); err != nil {
					return err
				}
			}
		}
		for _, w := range m.workers {
			if m.real >= w.pausedUntil {
				if err := m.work(w); err != nil {
					return err
				}
			}
		}
	}
	for _, w := range m.workers {
		if got, fair := len(w.held.GetSlots().GetSlots()), pb.GroupSlots/len(m.workers); got < fair || got > fair+1 {
			return fmt.Errorf("one of %d workers ends with %d slots", len(m.workers), got)
		}
	}
	if lag := m.now().Sub(timestamp.TS(Find(m.record, "g").GetTs())); lag > 2*time.Second {
		return fmt.Errorf("the group ends %s behind", lag)
	}
	return nil
}

const modelSeeds = 300

func TestAGroupHasNoGapNoSecondOwnerAndEndsEven(t *testing.T) {
	t.Parallel()
	for seed := range uint64(modelSeeds) {
		if err := runModel(noBug, seed); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestTheModelOfAGroupCatchesEachPlantedBug(t *testing.T) {
	t.Parallel()
	for _, bug := range []plantedBug{
		readsOnAfterYield, ignoresLease, leaseFromAnswer, keepsOldDone, reportsUnfinished, skipsRows,
		ignoresEpoch, dropsEarly, countsSilence, reusesEpochs, holdsHighestSlot, neverAsksForAYield, trustsChosenIDs,
	} {
		var err error
		for seed := uint64(0); seed < modelSeeds && err == nil; seed++ {
			if err = runModel(bug, seed); err != nil {
				t.Logf("%s: seed %d: %v", bug, seed, err)
			}
		}
		if err == nil {
			t.Errorf("missed: %s", bug)
		}
	}
}

func TestOneGroupOrWorkerTooManyIsRefusedAndChangesNothing(t *testing.T) {
	t.Parallel()
	r := &pb.HorizonRecord{}
	join := func(name string, id uint64) error {
		before := proto.CloneOf(r)
		a, err := Report(r, &pb.ReportToGroupRequest{Report: &pb.GroupReport{Group: name, Worker: id}, Owner: 7, Begin: new(uint64(modelStart))}, modelStart)
		if err == nil && a.Epoch == 0 {
			err = ErrGroupLimit
		}
		if err != nil && (!errors.Is(err, ErrGroupLimit) || !proto.Equal(r, before)) {
			t.Fatalf("%s was refused with %v, or has changed the record", name, err)
		}
		return err
	}
	admitted := func(try func(i int) error) (n int) {
		for n < 1000 && try(n) == nil {
			n++
		}
		return n
	}
	related := admitted(func(i int) error { return join(fmt.Sprint("team.", i), 1) })
	workers := admitted(func(i int) error { return join("team.0", uint64(i+1)) })
	if others := admitted(func(i int) error { return join(fmt.Sprint(i), 1) }); related != maxFamilyGroups || workers != maxWorkers || related+others != maxGroups {
		t.Errorf("%d related groups, %d workers and %d other groups were admitted", related, workers, others)
	}
}
