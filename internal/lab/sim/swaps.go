package sim

import (
	"slices"
	"time"
)

// RunWithSwaps simulates a seed with churn, in which one store is started again and again from any disk that it has ever had.
// Those are not only older than its last one. A disk that was set aside holds writes that its successor never made.
func RunWithSwaps(seed uint64, logf func(format string, args ...any)) Result {
	w := newStorm(seed, logf)
	return w.play(w.buildChurn, w.directSwaps)
}

func (w *world) directSwaps(a *actor) {
	if w.oneIn(2) {
		w.spawn(func(other *actor) {
			other.harmWith(w.crashOne, w.crashAll, w.pause, w.isolate, w.cutOneWay, w.lossyLink, w.slowDisk, w.handOver, w.depose, w.forget)
		})
	}
	for a.sleep(600 * ms); a.now < 2*stormTime; a.sleep(100 * ms) {
		if m := pick(w, w.machines...); w.mayLoseDisk(m) {
			a.swapDisks(m, 2*stormTime)
		}
	}
	a.heal()
	w.lastAct = true
	a.recovers()
	w.finished = true
}

// swapDisks goes on until the end, or until the store has been caught. Control never hears its count unless a move records it.
func (a *actor) swapDisks(m *machine, end time.Duration) {
	m.unheard++
	defer func() { m.unheard-- }()
	var line, others []*disk // Copies that the present disk descends from, and the rest.
	for id := m.id; m.id == id && a.now < end; {
		line = append(line, m.disk.Crash(0))
		recall := func() {}
		if a.oneIn(2) {
			recall = a.banishAmidAStep()
		}
		if a.sleep(a.upTo(pick(a.world, 30*ms, 300*ms, 1500*ms))); m.id == id && !a.oneIn(3) {
			line, others = a.swap(m, line, others)
			a.sleep(a.upTo(pick(a.world, 30*ms, time.Second)))
		}
		recall()
	}
}

// swap sets a store's disk aside and starts it from another. Its peers have mostly restarted, and so forgotten its count.
func (a *actor) swap(m *machine, line, others []*disk) (newLine, newOthers []*disk) {
	m.crash()
	for _, peer := range a.machines {
		if peer != m && peer.process != nil && !a.oneIn(20) {
			peer.crash()
			a.after(a.upTo(pick(a.world, ms, ms, time.Second)), peer.start)
		}
	}
	id, what := m.id, "swaps: a copy is admitted"
	if line = append(line, m.disk); len(others) > 0 && !a.oneIn(3) {
		what = "swaps: a disk of another line is admitted"
		newLine, newOthers = []*disk{pick(a.world, others...)}, slices.Concat(others, line)
	} else {
		kept := len(line) - 1 - a.rand.IntN(min(len(line)-1, 3))
		newLine, newOthers = line[:kept], slices.Concat(others, line[kept:])
	}
	if m.setBack(newLine[len(newLine)-1].Crash(0)); m.id == id {
		a.note(what, id)
	}
	return newLine, newOthers
}
