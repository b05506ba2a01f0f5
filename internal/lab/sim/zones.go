package sim

import (
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/history"
)

// RunWithLostZones has faults that each take a whole zone, which here is one of the three racks. After the
// storm one more strikes and stays, and the checkpoint must go on without that zone.
func RunWithLostZones(seed uint64, logf func(format string, args ...any)) Result {
	w := newStorm(seed, logf)
	return w.play(w.buildZones, w.direct)
}

func (w *world) buildZones() {
	w.drawLimits()
	w.encore, w.stormEnd = (*actor).loseAZone, stormTime
	if stores := pick(w, 0, 100); stores > 0 {
		w.startBeats(stores)
	}
	w.assemble(2 * racks)
	w.spawn(func(a *actor) { a.harmWith(append(w.zoneFaults(), w.crashOne, w.stopOracle)...) })
}

// zoneFaults each strike the zone of the machine that they are given.
func (w *world) zoneFaults() []func(*machine) (undo func()) {
	cut := func(out, in bool) func(*machine) func() {
		return func(m *machine) func() {
			m.blind++ // A call of the oracle needs both directions.
			undos := []func(){func() { m.blind-- }}
			for _, other := range w.outsideZoneOf(m) {
				if out {
					undos = append(undos, w.cut(m.index, other))
				}
				if in {
					undos = append(undos, w.cut(other, m.index))
				}
			}
			return undoAll(undos)
		}
	}
	slow := func(m *machine) func() {
		set := func(delay time.Duration) {
			for _, other := range w.outsideZoneOf(m) {
				w.net.links[m.index][other].slow, w.net.links[other][m.index].slow = delay, delay
			}
		}
		set(150 * ms)
		return func() { set(0) }
	}
	return []func(*machine) func(){
		w.toZone("killed", w.crashOne), w.toZone("frozen", w.pause), w.toZone("slow", slow),
		w.toZone("cut off", cut(true, true)), w.toZone("unheard", cut(true, false)), w.toZone("deaf", cut(false, true)),
	}
}

func (w *world) toZone(name string, fault func(*machine) func()) func(*machine) func() {
	return func(m *machine) func() {
		w.note("zones: "+name, m.index%racks)
		var undos []func()
		for i := m.index % racks; i < len(w.machines); i += racks {
			if undo := fault(w.machines[i]); undo != nil {
				undos = append(undos, undo)
			}
		}
		return undoAll(undos)
	}
}

// outsideZoneOf returns the network's nodes that are in other zones, which all capture nodes are.
func (w *world) outsideZoneOf(m *machine) (nodes []int) {
	for i := range len(w.machines) + len(w.captures) {
		if i >= len(w.machines) || i%racks != m.index%racks {
			nodes = append(nodes, i)
		}
	}
	return nodes
}

func undoAll(undos []func()) func() {
	return func() {
		for _, undo := range undos {
			undo()
		}
	}
}

func (a *actor) loseAZone() {
	a.steered, a.calm = true, true
	defer func() { a.steered, a.calm = false, false }()
	if !a.spreadOverRacks() {
		return
	}
	defer pick(a.world, a.zoneFaults()...)(pick(a.world, a.machines...))()
	passed := a.checkpointsPass(a.control.timestamp())
	a.sleep(rackLossTime)
	a.history.Goals = append(a.history.Goals, history.Goal{What: "the checkpoint advances without a zone", Missed: passed()})
}
