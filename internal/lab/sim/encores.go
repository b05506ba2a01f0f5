package sim

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// These plots lose a disk at the very edge of the fault model, where one more fault
// would excuse a lost commit. So they are encores, played on a cluster that has recovered.

// loseALeadersLastSync sets its disk back just after a commit that only one follower has.
func (a *actor) loseALeadersLastSync() {
	c := a.cast()
	if c == nil {
		return
	}
	if a.oneIn(2) { // A store that has stalled would rather not be elected.
		resume := a.pause(c.followers[1])
		a.sleep(120*ms + a.upTo(60*ms))
		resume()
	}
	m := c.leader
	heal := a.cut(m.index, c.followers[0].index)
	var old *disk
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
	witness.slowDisk = pick(a.world, 400*ms, 400*ms, 4*time.Second) // The last outlasts a witness that does not stand.
	to, from := a.cut(witness.index, rival.index), a.cut(rival.index, witness.index)
	a.sleep(600*ms + witness.slowDisk)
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
			a.rollBackNothing(c.r.Start)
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
		case len(r.Learners) > 0 && !r.Joint() && slices.Contains(r.Voters, r.ReplicaOn(store)):
			staying := slices.DeleteFunc(r.Replicas(), func(id uint64) bool { return pb.StoreOf(id) == store })
			a.order(state, enterJoint(staying[:3]))
		default:
			a.order(state, cmp.Or(a.repair(state), addLearner(pick(a.world, a.machines...).id)))
		}
	}
}
