package sim

import (
	"bytes"
	"cmp"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/lab/history"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A plot is several faults in just the order that would expose a certain kind of
// bug. Chance would take millions of seeds to line them up.

// plotForever adds one kind of plot to the storm.
func (w *world) plotForever(a *actor) {
	plot := pick(w, a.raiseTheDead, a.raceTheHorizon, a.deafenALeader, a.outliveALeader)
	for a.sleep(500*ms + w.upTo(2*time.Second)); !w.healed; a.sleep(w.upTo(2 * time.Second)) {
		plot()
	}
}

// A cast is a range, the machine that leads it, and those of its other voters in any order.
type cast struct {
	key       []byte
	r         *pb.Range
	leader    *machine
	followers []*machine
}

// cast returns nil unless it has picked a range whose voters are all running.
func (w *world) cast() *cast {
	c := &cast{key: pick(w, w.keys...)}
	state := w.control.locate(c.key)
	c.r = state.Range
	for _, i := range w.rand.Perm(len(c.r.Voters)) {
		switch p := w.running(pb.StoreOf(c.r.Voters[i])); {
		case p == nil:
			return nil
		case p.store == state.Leader:
			c.leader = p.machine
		default:
			c.followers = append(c.followers, p.machine)
		}
	}
	if c.leader == nil {
		return nil
	}
	return c
}

// silenceInto loses the frames on their way to m. Its other calls still work.
func (w *world) silenceInto(m *machine) (undo func()) {
	add := func(n int) {
		for _, other := range w.machines {
			w.net.links[other.index][m.index].stalls += n
		}
	}
	add(1)
	return func() { add(-1) }
}

// raiseTheDead has a leader deposed without its noticing, while stores and clients still ask it things.
func (a *actor) raiseTheDead() {
	c := a.cast()
	if c == nil {
		return
	}
	a.note("plots: a leader is deposed unawares", c.leader.id)
	c.leader.drift = -1
	undo := a.silenceInto(c.leader)
	for range 2 {
		a.clients++
		a.spawn(func(b *actor) {
			b.sleep(time.Second)
			b.transact(pick(a.world, "vanishes after primary", "stale commit"))
			a.clients--
		})
	}
	a.sleep(time.Second + a.upTo(time.Second))
	undo()
	c.leader.drift = 0
}

// outliveALeader has a leader raise a primary above its commit timestamp, and sends that to
// a successor which has had no fence of its own since.
func (a *actor) outliveALeader() {
	c := a.cast()
	if c == nil {
		return
	}
	t := a.begin("plain", c.key)
	t.dawdle = func() {
		if a.healed {
			return
		}
		a.note("plots: a commit outlives its leader", c.leader.id)
		for _, m := range a.machines {
			if m != c.leader {
				a.after(time.Second, a.cutFromOracle(m))
			}
		}
		a.sleep(200 * ms)
		switch state := a.control.locate(c.key); a.rand.IntN(4) {
		case 0:
			a.order(state, transfer(c.followers[0].id))
		case 1:
			a.after(time.Second, a.crashOne(c.leader))
		case 2:
			a.after(time.Second, a.cutFromOracle(c.leader))
			a.crashAll(nil)
		default:
			c.leader.drift = -1
			a.after(1500*ms, a.silenceInto(c.leader))
			a.after(1500*ms, func() { c.leader.drift = 0 })
		}
	}
	a.clients++
	t.run()
	a.clients--
}

// deafenALeader lets it talk on for a while after its followers have given up on it.
func (a *actor) deafenALeader() {
	c := a.cast()
	if c == nil {
		return
	}
	a.note("plots: a leader goes deaf and dies", c.leader.id)
	c.leader.drift = -0.6
	undos := []func(){a.silenceInto(c.leader), a.cut(c.followers[0].index, c.followers[1].index), a.cut(c.followers[1].index, c.followers[0].index)}
	a.sleep(time.Second + a.upTo(500*ms))
	c.leader.drift = 0
	for _, undo := range undos {
		undo()
	}
	if !a.healed {
		a.harm(pick(a.world, a.crashOne, a.loseDisk), c.leader)
	}
}

// raceTheHorizon collects garbage between the steps of a replay's scans.
func (a *actor) raceTheHorizon() {
	c := pick(a.world, a.captures...)
	if c.sealed < a.control.horizon() {
		return
	}
	a.note("plots: the horizon overtakes a replay", c.index)
	a.slowScans = a.upTo(100 * ms)
	c.hangUp(history.Broken)
	c.restart(max(c.sealed.Add(-4*time.Second), a.control.horizon()))
	a.sleep(50*ms + a.upTo(100*ms))
	a.collect(nil)
	for _, m := range a.machines {
		if p := m.process; p != nil {
			p.do(p.chores)
		}
	}
	a.sleep(300 * ms)
	a.slowScans = 0
}

// The plots below lose a disk at the very edge of the fault model, where one more fault
// would excuse a lost commit. So they are encores, played on a cluster that has recovered.

// loseALeadersLastSync sets its disk back just after a commit that only one follower has.
func (a *actor) loseALeadersLastSync() {
	c := a.cast()
	if c == nil {
		return
	}
	m := c.leader
	heal := a.cut(m.index, c.followers[0].index)
	var old *engine.Memory
	m.process.beforeSync = func() { old = m.disk.Crash(0) }
	a.sleep(a.upTo(100 * ms))
	wait(a, 300*ms, func(reply func(bool)) {
		m.process.afterCommit = func() {
			if old != nil {
				a.note("plots: a leader loses its last sync", m.id)
				m.setBack(old)
				reply(true)
			}
		}
	})
	m.process.beforeSync, m.process.afterCommit = nil, nil
	heal()
	a.hamper(c.followers[1], c.followers[0])
}

// loseAFollowersLastSyncs sets its disk back while every witness restarts too.
func (a *actor) loseAFollowersLastSyncs() {
	c := a.cast()
	if c == nil {
		return
	}
	m, other := c.followers[0], c.followers[1]
	old, heal := m.disk.Crash(0), func() {}
	if !a.oneIn(4) {
		heal = a.cut(c.leader.index, other.index)
	}
	a.sleep(a.upTo(200 * ms))
	heal()
	a.note("plots: every witness restarts", m.id)
	for _, witness := range a.machines {
		witness.crash()
	}
	for _, witness := range a.machines {
		if witness != m {
			witness.start()
		}
	}
	m.setBack(old)
	a.hamper(c.leader, other)
}

// hamper gives rival every chance to be elected before witness, which stays within the old disk's reach.
func (a *actor) hamper(witness, rival *machine) {
	witness.slowDisk = 400 * ms
	to, from := a.cut(witness.index, rival.index), a.cut(rival.index, witness.index)
	a.sleep(time.Second)
	witness.slowDisk = 0
	to()
	from()
}

// sleepThroughASplit has one follower acknowledge a split and the other miss it. Both
// then need snapshots of the parent, or the first is removed from it. The leader's
// disk is lost before the new range has sent any snapshot.
func (a *actor) sleepThroughASplit() {
	c := a.cast()
	if c == nil || bytes.Equal(c.key, c.r.Start) {
		return
	}
	outrun := func() {
		for range 4 {
			call[kvrpcpb.BatchRollbackResponse](a, c.r.Start, txn.Rollback(&kvrpcpb.BatchRollbackRequest{StartVersion: a.timestamp(), Keys: [][]byte{c.r.Start}}))
		}
		a.sleep(30 * ms)
	}
	healSecond := a.cut(c.leader.index, c.followers[1].index)
	outrun()
	a.control.rangeIDs++
	a.withheld = a.control.rangeIDs
	split := &pb.StepRequest{Range: c.r, Step: &pb.StepRequest_Split{Split: &pb.Split{Keys: [][]byte{c.key}, RangeIds: []uint64{a.withheld}}}}
	p := c.leader.process
	p.do(func() { p.host.Step(split, func(*pb.StepResponse) {}) })
	a.sleep(ms)
	healFirst := a.cut(c.leader.index, c.followers[0].index)
	healSecond()
	outrun()
	if a.oneIn(2) {
		a.moveAway(c.r.Start, c.followers[0].id)
	}
	healFirst()
	a.sleep(150 * ms)
	a.note("plots: a follower sleeps through a split", c.leader.id)
	c.leader.wipe()
	a.withheld = 0
}

// moveAway tries to take the range of key off a store, while others order steps too.
func (a *actor) moveAway(key []byte, store uint64) {
	for range 10 {
		state := a.control.locate(key)
		switch r := state.Range; {
		case r.ReplicaOn(store) == 0:
			return
		case len(r.Voters) > 3:
			a.order(state, remove(r.ReplicaOn(store)))
		default:
			a.order(state, cmp.Or(a.repair(state), addLearner(pick(a.world, a.machines...).id)))
		}
	}
}
