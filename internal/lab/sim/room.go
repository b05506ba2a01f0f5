package sim

import (
	"time"

	"github.com/rangefeed/rangefeed/internal/store/engine"
)

// RunWithFullDisks simulates a seed in which disks also run out of room, so that followers drop entries and are offered snapshots.
func RunWithFullDisks(seed uint64, logf func(format string, args ...any)) Result {
	w := newStorm(seed, logf)
	return w.play(func() {
		w.drawLimits()
		w.ambushOdds, w.stormEnd = pick(w, 0, 25), 2*stormTime
		w.assemble(pick(w, 4, 5))
		w.spawn(w.harmForever)
		w.spawn(w.fillDisksForever)
	}, w.direct)
}

func (w *world) fillDisksForever(a *actor) {
	const reserve = 100_000
	measure := func(m *machine, room engine.Room, space engine.Space) {
		if p := m.process; p != nil {
			p.do(func() {
				p.host.SetRoom(room)
				p.host.SetSpace(space, p.host.AppliedBytes())
			})
		}
	}
	for a.sleep(500 * ms); !w.healed; a.sleep(w.upTo(time.Second)) {
		for range pick(w, 1, 1, 2, 3) {
			m, room, free := pick(w, w.machines...), engine.Spent, pick[uint64](w, 0, 7_000, 45_000, 59_000)
			if w.oneIn(2) {
				room, free = engine.Full, 62_000
			}
			w.note("full disks", m.id, free)
			measure(m, room, engine.Space{Free: free, Reserve: reserve})
		}
		for until := w.now + w.upTo(pick(w, time.Second, 8*time.Second)); w.now < until && !w.healed; {
			a.sleep(10 * ms)
		}
		for _, m := range w.machines {
			measure(m, engine.Ample, engine.Space{})
		}
	}
}
