package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/control/salvage"
	"github.com/rangefeed/rangefeed/internal/lab/history"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// RunRecovery loses two or three disks at once in the middle of a storm, and then does what `rangefeed recover ranges` does.
// The recovery may be cut short anywhere and run again, and stores may crash or lose their disks in the middle of it.
//
// The history checker allows no loss, so it judges only the goals here. The audit still holds every watermark to its word.
// Beyond that, only the keys of a gap may lose a version, and the feed after the recovery must have every commit.
func RunRecovery(seed uint64, logf func(format string, args ...any)) Result {
	w := newStorm(seed, logf)
	w.losesData = true
	return w.play(func() {
		w.drawLimits()
		w.ambushOdds = pick(w, 0, 25)
		w.assemble(pick(w, 4, 5, 6))
		w.spawn(func(a *actor) {
			a.harmWith(w.crashOne, w.pause, w.isolate, w.isolate, w.cutOneWay, w.slowDisk, w.delayInbound, w.collect, w.handOver)
		})
	}, w.directRecovery)
}

func (w *world) directRecovery(a *actor) {
	defer func() { w.finished = true }()
	a.sleep(500*ms + w.upTo(time.Second))
	order, reconnect := w.rand.Perm(len(w.machines)), func() {}
	if w.oneIn(2) { // A survivor misses splits, merges and moves.
		reconnect = w.isolate(w.machines[order[len(order)-1]])
	}
	a.sleep(w.upTo(3 * time.Second))
	for _, i := range order[:pick(w, 2, 2, 3)] {
		w.note("wiped disks", w.machines[i].id)
		w.machines[i].wipe()
	}
	reconnect()
	a.heal()
	for again := true; again; {
		var plan salvage.Plan
		if !a.reach("two surveys agree", func() string { return a.survey(&plan) }) {
			return
		}
		again = a.carryOut(plan) || a.findsMoreGaps()
	}
	from := w.lostUntil
	for _, c := range w.captures {
		c.restart(from)
	}
	if a.playEncore(func(a *actor) { a.sleep(500 * ms) }) && a.recovers() {
		w.auditRecovery(from)
	}
}

// survey makes a plan, and says what keeps that from being carried out.
func (a *actor) survey(last *salvage.Plan) string {
	a.sleep(500 * ms)
	var stores []uint64
	var replicas []*pb.HeldReplica
	for _, m := range a.machines {
		stores = append(stores, m.id)
		m.process.do(func() { replicas = append(replicas, m.process.host.ListReplicas()...) })
	}
	plan := salvage.Find(stores, replicas)
	settled := plan.Equal(*last) && last.Obstacle == nil
	if *last = plan; plan.Obstacle != nil {
		a.note("recovery: plans that had to wait", plan.Obstacle)
		return plan.Obstacle.Error()
	}
	return unless(settled, "the plan keeps changing")
}

// carryOut reports whether an operator would have to run the recovery again.
func (a *actor) carryOut(plan salvage.Plan) (again bool) {
	var stores []salvage.Store
	for _, m := range a.machines {
		stores = append(stores, salvage.Store{ID: m.id})
	}
	a.lostUntil = a.control.timestamp()
	for _, gap := range plan.Gaps {
		a.forgiveLoss(gap)
	}
	destroy, create := plan.Orders(stores, a.control.rangeIDs+1, 0)
	a.control.rangeIDs += uint64(len(plan.Gaps))
	a.count("recovery: outdated replicas", len(plan.Outdated))
	for _, orders := range []salvage.Orders{destroy, create} {
		for _, store := range slices.Sorted(maps.Keys(orders)) {
			for _, order := range orders[store] {
				p := a.running(store)
				a.log("store %d replaces %v", store, order)
				var refusal error
				p.do(func() { refusal = p.host.Replace(order) })
				if a.sleep(a.upTo(2 * ms)); refusal != nil || a.interrupt(p.machine) {
					return true
				}
				p.do(func() { must(p.host.Replace(order)) }) // Control repeats a call whose answer was lost.
			}
		}
	}
	return false
}

// findsMoreGaps looks again if the ranges do not serve soon, as the command does. A leader may have had yet to miss its peers.
func (a *actor) findsMoreGaps() bool {
	for since, deadline := a.control.timestamp(), a.now+10*time.Second; a.now < deadline; a.sleep(100 * ms) {
		if a.control.frontier.Checkpoint() >= since {
			return false
		}
	}
	var plan salvage.Plan
	a.survey(&plan)
	a.note("recovery: second looks", len(plan.Gaps))
	return len(plan.Gaps) > 0
}

// interrupt sometimes ends a recovery just after a machine has carried out an order.
func (a *actor) interrupt(m *machine) bool {
	if !a.oneIn(8) {
		return false
	}
	a.note("recovery: interruptions", m.id)
	pick(a.world, func() {}, m.restart, m.wipe)()
	return true
}

// forgiveLoss strikes from the ledgers the versions that a gap's source lacks.
func (w *world) forgiveLoss(gap salvage.Gap) {
	switch {
	case gap.Source == nil:
		w.note("recovery: gaps without a copy", gap.Span)
	case gap.Equal(gap.Source.Range.Span()):
		w.note("recovery: gaps from a whole replica", gap.Span)
	default:
		w.note("recovery: gaps from part of a replica", gap.Span)
	}
	for i, key := range w.allKeys {
		if !gap.Contains(key) {
			continue
		}
		var kept []timestamp.TS
		if gap.Source != nil {
			kept = w.running(pb.StoreOf(gap.Source.Id)).versionsOf(key)
		}
		before := len(w.ledgers[i].versions)
		w.ledgers[i].versions = slices.DeleteFunc(w.ledgers[i].versions, func(ts timestamp.TS) bool { return !slices.Contains(kept, ts) })
		w.count("recovery: versions lost", before-len(w.ledgers[i].versions))
	}
}

// versionsOf returns those above the horizon, in order.
func (p *process) versionsOf(key []byte) (versions []timestamp.TS) {
	view, _ := p.host.View()
	defer view.Close()
	must(mvcc.Changes(view, span.Key(key), p.w.control.horizon(), timestamp.Max, func(c change.Change) bool {
		versions = append(versions, c.TS)
		return true
	}))
	slices.Sort(versions)
	return versions
}

// auditRecovery holds the stores against the ledgers, and the feeds since a timestamp against both.
func (w *world) auditRecovery(from timestamp.TS) {
	above := func(floor timestamp.TS, versions []timestamp.TS) []timestamp.TS {
		return slices.DeleteFunc(slices.Sorted(slices.Values(versions)), func(ts timestamp.TS) bool { return ts <= floor })
	}
	for i, key := range w.allKeys {
		want := above(w.control.horizon(), w.ledgers[i].versions)
		if held := w.running(w.control.locate(key).Leader).versionsOf(key); !slices.Equal(held, want) {
			object("a recovery is false: %q has the versions %v, and should have %v", key, held, want)
		}
		for _, c := range w.captures {
			var sent []timestamp.TS
			for _, e := range c.conn.Events {
				if e.Type != history.Checkpoint && e.Key == history.Key(key) {
					sent = append(sent, timestamp.TS(e.TS))
				}
			}
			if !slices.Equal(sent, above(from, want)) {
				object("a feed is false: since the recovery it has sent %q at %v, and should have at %v", key, sent, above(from, want))
			}
		}
	}
}
