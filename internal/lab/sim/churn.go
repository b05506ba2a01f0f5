package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/control/directory"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// Churn is a kind of run that spends all of its time on replication. Its ranges are reshaped much more often,
// its control forgets, and its storm ends at the edge of the fault model.
type churn struct {
	// directory is the real one, which a restart of control empties. It is nil in a run of another kind.
	directory *directory.Directory
	// lingerOdds is how seldom a step is taken at random, though the last move is unfinished.
	lingerOdds int
}

// RunWithChurn simulates one seed of that kind.
func RunWithChurn(seed uint64, logf func(format string, args ...any)) Result {
	w := newStorm(seed, logf)
	return w.play(w.buildChurn, w.directChurn)
}

func (w *world) buildChurn() {
	w.drawLimits()
	w.churn = churn{directory: directory.New(), lingerOdds: pick(w, 2, 4, 10)}
	w.pace = pace{stepGap: pick(w, 10*ms, 30*ms, 100*ms), maxRanges: 9, crowds: []int{pick(w, 1, 1, 4)}}
	w.ambushOdds = pick(w, 0, 0, 4, 15, 40, 100)
	w.assemble(pick(w, 3, 4, 4, 5, 6, 7))
	w.spawn(w.reshapeForever)
}

func (w *world) directChurn(a *actor) {
	defer func() { w.finished = true }()
	if w.oneIn(2) {
		a.exile()
	} else {
		a.churnAndLoseADisk()
	}
	a.heal()
	for w.oneIn(2) {
		encore := pick(w, (*actor).hideAnOldDisk, (*actor).cutThePowerWithAnOldDisk, (*actor).failLongAfterRestarts, (*actor).restartAfterARepair)
		if !a.playEncore(encore) {
			return
		}
	}
	w.lastAct = true
	a.recovers()
}

// churnAndLoseADisk is a storm of the faults that replication feels. One disk is lost when it ends.
func (a *actor) churnAndLoseADisk() {
	w, length := a.world, stormTime
	w.spawn(func(other *actor) {
		other.harmWith(w.crashOne, w.crashOne, w.crashAll, w.pause, w.isolate, w.isolate, w.cutOneWay, w.slowLink, w.lossyLink, w.slowDisk,
			w.delayInbound, w.wrongClock, w.collect, w.handOver, w.loseDisk, w.evacuate, w.silenceInto, w.depose, w.forget)
	})
	if w.oneIn(4) {
		length = longStormTime
		w.spawn(w.banish)
	}
	if w.oneIn(3) {
		w.spawn(w.plotForever)
	}
	if a.sleep(length); w.oneIn(2) {
		w.cutThePower()
	}
	if m := pick(w, w.machines...); w.mayLoseDisk(m) {
		w.note("churn: a storm ends with a lost disk", m.id)
		m.wipe()
	}
}

// exile cuts a store off amid a step, and keeps it away while the others reshape. Then the power
// fails, and a disk is lost or set back.
func (a *actor) exile() {
	a.sleep(600*ms + a.upTo(time.Second))
	victim := pick(a.world, a.machines...)
	old, setBack := victim.disk.Crash(0), a.oneIn(2)
	victim.unheard++
	recall := func() {}
	for range pick(a.world, 1, 1, 2) {
		recall()
		recall = a.banishAmidAStep()
		a.sleep(a.upTo(pick(a.world, time.Second, 3*time.Second)))
	}
	if !a.oneIn(4) {
		a.cutThePower()
	}
	a.lostStore = victim.id
	if victim.unheard--; setBack {
		a.note("churn: an exile meets an old disk", victim.id)
		victim.setBack(old)
	} else {
		a.note("churn: an exile meets a lost disk", victim.id)
		victim.wipe()
	}
	recall()
}

// banishAmidAStep orders a step, and isolates one of the range's stores a moment later.
func (a *actor) banishAmidAStep() (recall func()) {
	all := a.control.ranges()
	i := a.rand.IntN(len(all))
	state := all[i]
	leader := a.running(state.Leader)
	if leader == nil {
		return func() {}
	}
	exile := leader.machine
	if p := a.running(pb.StoreOf(pick(a.world, state.Range.Replicas()...))); p != nil && a.oneIn(2) {
		exile = p.machine
	}
	req := a.repair(state)
	if req == nil || a.oneIn(2) {
		req = a.anyStep(all, i)
	}
	if req.Range = state.Range; a.oneIn(2) {
		a.confide(leader.machine, exile)
	}
	leader.do(func() { leader.step(req, func(*pb.StepResponse) {}) })
	a.sleep(a.upTo(pick(a.world, ms/10, 4*ms, 30*ms)))
	rejoin := a.isolate(exile)
	if a.sleep(20 * ms); a.oneIn(2) {
		exile.crash()
	}
	return func() {
		rejoin()
		exile.start()
	}
}

// confide lets only one store have a leader's next entries. Perhaps not even the leader keeps them.
func (w *world) confide(leader, confidant *machine) {
	for _, other := range w.machines {
		if other != confidant && other != leader {
			w.after(pick(w, 30*ms, 600*ms), w.cut(leader.index, other.index))
		}
	}
	if leader != confidant && w.oneIn(2) {
		leader.slowDisk = 100 * ms
		w.after(20*ms, func() {
			leader.slowDisk = 0
			leader.restart()
		})
	}
}

// cutThePowerWithAnOldDisk restarts every store, one of them from a recent copy.
func (a *actor) cutThePowerWithAnOldDisk() {
	m := pick(a.world, a.machines...)
	others := slices.DeleteFunc(slices.Clone(a.machines), func(other *machine) bool { return other == m })
	a.rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	meet := a.part(others[:a.rand.IntN(2)], others[1:])
	a.sleep(a.upTo(300 * ms))
	old := m.disk.Crash(0)
	a.sleep(a.upTo(pick(a.world, 50*ms, 200*ms, 480*ms)))
	meet()
	a.note("churn: a power cut with an old disk", m.id)
	a.cutThePower()
	if m.setBack(old); a.oneIn(2) {
		a.hamper(others[0], others[1])
	}
}

// failLongAfterRestarts restarts stores, in turn or together, and lets the ranges change for a while. One failure must not stop the feed then.
func (a *actor) failLongAfterRestarts() {
	if a.oneIn(2) {
		a.cutThePower()
	} else {
		for _, m := range a.machines {
			m.restart()
			a.sleep(a.upTo(time.Second))
		}
	}
	a.sleep(4*time.Second + a.upTo(time.Second))
	m := pick(a.world, a.machines...)
	a.note("churn: a failure long after restarts", m.id)
	m.crash()
	a.goesOn("the checkpoint advances without one store")
	m.start()
}

// restartAfterARepair has a store's replicas replaced while nobody calls its disk lost. Restarts must not wait for it then.
func (a *actor) restartAfterARepair() {
	if len(a.machines) <= directory.Replicas {
		return
	}
	dead := pick(a.world, a.machines...)
	dead.crash()
	a.control.gone[dead.id] = true
	defer dead.wipe()
	a.sleep(a.upTo(2 * time.Second))
	a.stirring = false
	if !a.reach("a dead store is replaced", func() string { return unless(a.control.replaced(dead.id), "some range has store %d", dead.id) }) {
		return
	}
	a.note("churn: restarts after a repair", dead.id)
	a.forget(nil)
	for _, m := range a.machines {
		if m != dead && !a.oneIn(3) {
			m.restart()
		}
	}
	a.goesOn("the checkpoint advances after a repair and restarts")
}

func (a *actor) goesOn(what string) {
	a.stirring = false
	a.reach(what, a.checkpointsPass(a.control.timestamp()))
}

func (w *world) cutThePower() {
	w.crashAll(nil)
	w.forget(nil)
}

// forget restarts control, whose directory then has only what is led now.
func (w *world) forget(*machine) func() {
	w.note("churn: control forgets")
	w.directory = directory.New()
	for _, state := range w.control.known {
		if p := w.running(state.Leader); p != nil {
			if _, led := p.led[state.Range.Id]; led {
				w.directory.Report(state, epoch)
			}
		}
	}
	return nil
}

// lingeringStep leaves a range in the middle of a move more often than anyStep.
func (w *world) lingeringStep(all []*pb.RangeState, i int) *pb.StepRequest {
	if r := all[i].Range; !r.Joint() && len(r.Learners) < 3 && w.oneIn(5) {
		return addLearner(pick(w, w.machines...).id)
	}
	return w.anyStep(all, i)
}

// askTheDirectory settles a host's doubts as the real store does.
func (p *process) askTheDirectory() {
	w, gone := p.w, maps.Clone(p.w.control.removed)
	p.host.SetGoneStores(func(store uint64) bool { return gone[store] })
	for _, key := range p.host.Doubts() {
		if r := w.directory.Locate(key); r != nil && r.QuorumOn(func(store uint64) bool { return w.running(store) != nil }) {
			p.host.Reconcile(key, r.Range)
		}
	}
}
