package replica

import (
	"slices"

	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// This file is what control and ill luck do to a chain.

// A storeFate is what has become of a store.
type storeFate struct {
	incarnation uint64
	// copies are the disks that control would admit, oldest first. Some may have been set aside for an earlier one.
	copies []diskCopy
	// An old disk has yet to catch up. A lost one is so by control's word, and may return unless it is wiped.
	old, lost, wiped, gone bool
	everOld                bool
}

type diskCopy struct {
	disk               *engine.Memory
	incarnation, count uint64
}

// churn reshapes the ranges, mostly behind the back of some store.
func (c *chain) churn() {
	for range pick(c, 1, 1, 2, 3) {
		c.reshape(pick(c, 0, c.IntN(6)))
		if !c.oneIn(4) {
			c.reconnect()
		}
		c.cutOff(c.someStore())
		c.reshape(pick(c, c.IntN(4), 3+c.IntN(3), 3+c.IntN(9)))
	}
}

// ambush cuts a leader off as it proposes a change, or a few turns later.
func (c *chain) ambush() {
	c.reconnect()
	c.steered, c.proposing = true, func(n *node) {
		if c.oneIn(3) {
			c.proposing = nil
			for range pick(c, 0, c.IntN(4)) {
				c.step()
			}
			c.cutOff(n)
		}
	}
	for left := 200; c.proposing != nil && left > 0; left-- {
		c.stir(1)
	}
	c.proposing = nil
	c.reshape(pick(c, 0, 1, 1, 2, 4))
}

// reshape goes on for a few steps after the ranges have changed so many times, unless that takes too long.
func (c *chain) reshape(changes int) {
	c.steered = true
	for goal, left := c.changes+changes, 300; c.changes < goal && left > 0; left-- {
		c.stir(1)
	}
	c.steered = c.oneIn(2)
	c.stir(c.IntN(8))
}

// someStore prefers the replicas of a range, and among those its leader.
func (c *chain) someStore() *node {
	key := pick(c, c.keys...)
	if n := c.leader(key); n != nil && c.oneIn(3) {
		return n
	} else if c.oneIn(4) {
		return pick(c, c.nodes[1:]...)
	}
	return c.nodes[pb.StoreOf(pick(c, c.applied[key].Replicas()...))]
}

// cutOff loses or delays the frames between a store and all others, or some.
func (c *chain) cutOff(n *node) {
	all, delayed := !c.oneIn(3), c.oneIn(5)
	n.clockStopped, n.diskHeld = c.oneIn(3), c.oneIn(6)
	for _, other := range c.nodes[1:] {
		for _, ends := range [][2]uint64{{n.id, other.id}, {other.id, n.id}} {
			if l := c.link(ends[0], ends[1]); other != n && (all || c.oneIn(2)) {
				c.note("frames from store %d do not reach %d, and are kept: %t", ends[0], ends[1], delayed)
				l.cut, l.held = !delayed, delayed
			}
		}
	}
}

func (c *chain) reconnect() {
	c.note("the network heals")
	c.heal()
	for _, n := range c.nodes[1:] {
		n.clockStopped, n.diskHeld = false, false
	}
}

// stall holds a link or a disk for a few turns.
func (c *chain) stall() {
	n := c.someStore()
	held := pick(c, &n.diskHeld, &c.link(n.id, c.someStore().id).held, &c.link(c.someStore().id, n.id).held)
	*held = true
	c.after(c.IntN(pick(c, 4, 30)), func() { *held = false })
}

func (c *chain) after(steps int, f func()) {
	if steps == 0 {
		c.later = append(c.later, f)
	} else {
		c.later = append(c.later, func() { c.after(steps-1, f) })
	}
}

// flicker cuts the power of all stores within a few turns, and may lose one of them for good.
func (c *chain) flicker() {
	c.steered = false
	votersForget := c.oneIn(2) // And the others remember all, such as that they have been removed.
	for _, i := range c.Perm(len(c.nodes) - 1) {
		if c.oneIn(4) {
			c.stir(1)
		}
		switch n := c.nodes[i+1]; {
		case !votersForget || n.host == nil:
			c.stop(n)
		case slices.Contains(c.applied["a"].Voters, c.applied["a"].ReplicaOn(n.id)):
			c.stopKeeping(n, 0)
		default:
			c.stopKeeping(n, n.disk.Unsynced())
		}
	}
	if n := c.someStore(); c.oneIn(4) && c.spoil(n) {
		c.giveUp(n, true)
	}
}

// strike cuts the power of some stores or all, spoils what disks the fault model allows, and starts some stores again.
// At its worst, it leaves only those that missed a move and the oldest disks that control would admit.
func (c *chain) strike() {
	worst := c.oneIn(2)
	odds := func(choices ...int) func() bool {
		n := pick(c, choices...)
		return func() bool { return worst || c.oneIn(n) }
	}
	stopped, spoiled, away, oldest := odds(1, 1, 2), odds(1, 2, 1000), odds(1, 2, 1000), odds(1, 3)
	ignorant := slices.DeleteFunc(c.running(), func(n *node) bool { return !c.missedAMove(n) || c.oneIn(8) })
	for _, n := range c.running() {
		if stopped() && (!slices.Contains(ignorant, n) || c.oneIn(3)) {
			c.stop(n)
		}
	}
	for _, i := range c.Perm(len(c.nodes) - 1) {
		switch n := c.nodes[i+1]; {
		case slices.Contains(ignorant, n):
			c.boot(n)
		case !spoiled() || !c.spoil(n):
			if !away() {
				c.boot(n)
			}
		case c.oneIn(3):
			c.giveUp(n, c.oneIn(2))
		default:
			c.setBack(n, oldest())
		}
	}
	if worst || !c.oneIn(3) {
		c.reconnect()
	}
	c.steered = c.oneIn(2)
	c.stir(pick(c, c.IntN(10), c.IntN(100), 120, 120))
	for _, n := range c.nodes[1:] {
		if !c.oneIn(4) {
			c.after(c.IntN(100), func() { c.boot(n) })
		}
	}
}

// missedAMove reports whether a store has a replica that is out of date, and so likely to side with an old disk.
func (c *chain) missedAMove(n *node) bool {
	r := n.replica(pick(c, c.keys...))
	return r != nil && !slices.ContainsFunc(c.keys, func(key string) bool { return r.desc.SameEpoch(c.applied[key]) })
}

func (c *chain) stop(n *node) {
	if n.host != nil {
		c.stopKeeping(n, pick(c, 0, n.disk.Unsynced(), c.IntN(n.disk.Unsynced()+1)))
	}
}

func (c *chain) stopKeeping(n *node, groups int) {
	c.note("store %d loses power, and %d unsynced groups", n.id, n.disk.Unsynced()-groups)
	n.losePower(groups)
}

func (c *chain) boot(n *node) {
	fate := c.stores[n.id]
	if n.host != nil || fate.wiped || fate.gone {
		return
	}
	c.note("store %d starts", n.id)
	n.start()
	fate.incarnation, fate.lost = n.host.peers.Self.Incarnation, false
	if c.forgetful {
		for _, p := range n.host.peers.All() {
			p.Synced = 0
		}
	}
}

func (c *chain) setBack(n *node, oldest bool) {
	fate := c.stores[n.id]
	c.stop(n)
	if len(fate.copies) > 0 {
		i := 0
		if !oldest {
			i = pick(c, c.IntN(len(fate.copies)), max(len(fate.copies)-1-c.IntN(5), 0))
		}
		c.note("store %d is set back by %d copies of %d", n.id, len(fate.copies)-1-i, len(fate.copies))
		n.disk, fate.old, fate.everOld = fate.copies[i].disk.Crash(0), true, true
	}
	if c.forgetful {
		c.forgetCounts()
	}
	c.boot(n)
}

// giveUp has control call a store lost. If it is wiped, a new store takes its place.
func (c *chain) giveUp(n *node, wiped bool) {
	c.note("store %d is lost, and wiped: %t", n.id, wiped)
	c.stop(n)
	c.stores[n.id].lost, c.stores[n.id].wiped = true, wiped
	if wiped {
		c.addStore()
	}
}

func (c *chain) addStore() {
	n := &node{rig: c.rig, id: uint64(len(c.nodes)), disk: engine.NewMemory(), mute: true}
	c.nodes, c.stores[n.id] = append(c.nodes, n), &storeFate{}
	c.boot(n)
}

// bad counts the replicas whose disks are old or lost.
func (c *chain) bad(ids []uint64) (count int) {
	for _, id := range ids {
		if fate := c.stores[pb.StoreOf(id)]; fate.old || fate.lost || fate.gone {
			count++
		}
	}
	return count
}

// spoil reports whether each range would keep a quorum of its disks without n's. A learner that may become a voter counts
// as one. A voter that has been replaced does not, but until it has been removed its range may stall without it.
func (c *chain) spoil(n *node) bool {
	if fate := c.stores[n.id]; fate.wiped || fate.gone {
		return false
	}
	second := func(ids []uint64) bool {
		others := slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool { return pb.StoreOf(id) == n.id })
		return len(others) < len(ids) && c.bad(others) > 0
	}
	mayStall := false
	for _, key := range c.keys {
		desc := c.applied[key]
		promising := slices.DeleteFunc(slices.Clone(desc.Learners), desc.Retired)
		if second(desc.OldVoters()) || second(slices.Concat(desc.NewVoters(), promising)) {
			return false
		}
		mayStall = mayStall || second(slices.Concat(desc.OldVoters(), desc.Learners))
	}
	c.mayStall = c.mayStall || mayStall
	return true
}

// tend is what a store's shell and control do for it between turns.
func (c *chain) tend(n *node) {
	fate := c.stores[n.id]
	if n.behind {
		if c.note("store %d is found to be behind", n.id); !fate.everOld {
			c.Fatalf("retired: store %d gives up a disk that was never set back\n%s", n.id, c.state())
		}
		if !fate.old && !c.spoil(n) {
			c.Fatalf("retired: store %d gives up a disk that had caught up, and that a range needs\n%s", n.id, c.state())
		}
		c.giveUp(n, true)
		return
	}
	if last := len(fate.copies) - 1; last < 0 || fate.copies[last].count < n.host.peers.Self.Synced || fate.copies[last].incarnation != fate.incarnation {
		fate.copies = append(fate.copies, diskCopy{n.disk.Crash(0), fate.incarnation, n.host.peers.Self.Synced})
	}
	if fate.old && n.host.peers.Self.WholeSince == fate.incarnation &&
		!slices.ContainsFunc(c.keys, func(key string) bool { return c.applied[key].ReplicaOn(n.id) != 0 && !c.current(n, key) }) {
		c.note("store %d has caught up", n.id)
		fate.old = false
	}
	if c.oneIn(10) {
		c.inform(n)
	}
}

// inform gives a store control's view.
func (c *chain) inform(n *node) {
	lost, gone := map[uint64]bool{}, map[uint64]bool{}
	for _, other := range c.nodes[1:] {
		fate := c.stores[other.id]
		holds := func(key string) bool {
			return c.directory[key].ReplicaOn(other.id)+c.applied[key].ReplicaOn(other.id) != 0
		}
		if fate.wiped && fate.lost && !slices.ContainsFunc(c.keys, holds) {
			c.note("store %d is gone", other.id)
			fate.lost, fate.gone = false, true
		}
		lost[other.id], gone[other.id] = fate.lost, fate.gone
	}
	n.host.SetLostStores(func(store uint64) bool { return lost[store] })
	n.host.SetGoneStores(func(store uint64) bool { return gone[store] })
	for _, start := range n.host.Doubts() {
		if key := max(string(start), c.keys[0]); c.leader(key) != nil {
			n.host.Reconcile(start, c.directory[key])
		}
	}
}

// anyOrder mostly takes a move one step further. It also calls moves off, tries to undo them, splits and merges.
func (c *chain) anyOrder(n *node, key string) *pb.StepRequest {
	desc := n.replica(key).desc
	end := string(desc.End)
	switch {
	case c.oneIn(c.splitOdds) && key != c.keys[0] && key != string(desc.Start):
		return c.splitAt(key)
	case c.oneIn(15) || slices.Contains(desc.Outgoing, desc.ReplicaOn(n.id)):
		return transferTo(pb.StoreOf(pick(c, desc.NewVoters()...)))
	case desc.Joint():
		return &pb.StepRequest{Step: leaveJoint().Step}
	case len(desc.Learners) > 0 && !c.oneIn(8):
		return c.settleLearners(desc)
	case end != "" && n.replica(end) != nil && c.oneIn(c.mergeOdds) && !c.oneIn(4):
		right := n.replica(end)
		if right.leader == nil && right.lead != 0 {
			return transferTo(pb.StoreOf(right.lead))
		}
		return &pb.StepRequest{Step: &pb.StepRequest_Merge{Merge: right.desc}}
	}
	if to := pick(c, c.nodes[1:]...).id; !c.stores[to].wiped && (c.isUp(to) && !c.link(n.id, to).cut || c.oneIn(10)) && len(desc.Learners) < 3 {
		return addLearner(to)
	}
	return nil
}

// settleLearners promotes the learners in the place of some voters, bad ones first, or removes one.
func (c *chain) settleLearners(desc *pb.Range) *pb.StepRequest {
	voters := slices.Clone(desc.Voters)
	c.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	if c.oneIn(2) {
		slices.SortStableFunc(voters, func(a, b uint64) int { return c.bad([]uint64{a}) - c.bad([]uint64{b}) })
	}
	wanted := slices.Concat(desc.Learners, voters)[:len(voters)]
	if learner := pick(c, desc.Learners...); c.bad(wanted) > 1 || c.oneIn(c.quitOdds) || learner < slices.Max(voters) && !c.oneIn(3) {
		return removal(pb.StoreOf(learner))
	}
	var stores []uint64
	for _, id := range wanted {
		stores = append(stores, pb.StoreOf(id))
	}
	return enterJoint(stores...)
}

// give has a leader take an order, and take it again once control has recorded the counts that it asks for.
func (c *chain) give(n *node, key string, req *pb.StepRequest) {
	host, r := n.host, n.replica(key)
	if req == nil || r.step != nil {
		return
	}
	req.Range = r.desc
	host.Step(req, func(response *pb.StepResponse) {
		if response.Refusal != unrecorded {
			return
		}
		c.after(c.IntN(3), func() {
			if slices.ContainsFunc(response.Counts, func(n *pb.Count) bool { return n.Incarnation != c.stores[n.Store].incarnation }) {
				return
			}
			for _, count := range response.Counts {
				fate := c.stores[count.Store]
				fate.copies = slices.DeleteFunc(fate.copies, func(d diskCopy) bool { return d.count < count.Synced || d.incarnation < count.Incarnation })
			}
			if n.host == host {
				host.Step(&pb.StepRequest{Range: req.Range, Step: req.Step, Recorded: true}, func(*pb.StepResponse) {})
			}
		})
	})
	if c.proposing != nil && r.leader != nil && r.leader.adminInFlight {
		c.proposing(n)
	}
}
