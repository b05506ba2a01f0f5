package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/store/peers"
)

// Each store in turn is far behind the others. When they took that for a broken link, 400 of them passed on 120,000 leaders.
func TestStoresKeepTheirLeadersWhileTheOracleIsSlowForThemAll(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.manyRanges(10)
	c.run(time.Second)
	for _, n := range c.running() {
		n.fenceless = true
	}
	for range 5 {
		for _, n := range c.running() {
			c.run(fencelessAfter + 2*TickInterval)
			n.host.Fence(c.now())
		}
	}
	for _, n := range c.running() {
		if got := n.host.Stats().Handovers; got > 0 {
			t.Errorf("store %d has handed over %d ranges", n.id, got)
		}
	}
}

func TestAnEvacuationPrefersThePeerThatAnswersMuchSooner(t *testing.T) {
	t.Parallel()
	c := &judged{rig: newRig(t, 3)}
	keys := c.manyRanges(10)
	c.run(time.Second)
	if c.stall(160*time.Millisecond, 2); c.nodes[1].host.peers.Get(2).Slow() {
		t.Fatal("store 2 is slow already, so nothing is tested")
	}
	c.nodes[1].host.Evacuate()
	if c.run(5 * TickInterval); slices.ContainsFunc(keys, func(key string) bool { return !c.nodes[3].leads(key) }) {
		t.Errorf("the quick peer leads %d ranges", c.nodes[3].host.Stats().Leaders)
	}
}

// Each fence then makes the last echo of a stuttering peer look seconds old. On 400 stores that began 4,000 elections a second.
func TestRareFencesDoNotPutAPeerOutOfReach(t *testing.T) {
	t.Parallel()
	c := &judged{rig: newRig(t, 3)}
	c.manyRanges(10)
	for _, n := range c.running() {
		n.fenceless = true
	}
	slow, before := false, c.campaigns()
	for range 5 {
		for range 8 {
			c.link(1, 2).held, c.link(1, 3).held = true, true
			c.rig.run(300 * time.Millisecond)
			c.heal()
			c.rig.run(2 * TickInterval)
		}
		c.link(1, 2).held, c.link(1, 3).held = true, true
		fence := c.now()
		for _, n := range c.running() {
			n.host.Fence(fence)
		}
		c.rig.run(2 * TickInterval)
		slow = slow || c.nodes[2].host.peers.Get(1).Slow()
		c.heal()
		c.rig.run(2 * TickInterval)
	}
	if campaigns := c.campaigns() - before; !slow || campaigns > 0 {
		t.Errorf("there were %d campaigns, and store 1 was slow: %t", campaigns, slow)
	}
}

func (c *rig) campaigns() (n uint64) {
	for _, node := range c.running() {
		n += node.host.Stats().Campaigns
	}
	return n
}

func TestElectionsForStallsHaveABudgetAndADeathIsStillNoticed(t *testing.T) {
	t.Parallel()
	const stalls = 20
	c := &judged{rig: newRig(t, 3)}
	c.run(time.Second)
	changes := 0
	for range stalls {
		leader := c.leader("k")
		c.stall(peers.SuspectAfter+250*time.Millisecond, leader.id)
		if c.rig.run(250 * time.Millisecond); c.leader("k") != leader && leader.host.Stats().Handovers == 0 {
			changes++
		}
	}
	if changes < 2 || changes > stalls/2 {
		t.Errorf("%d stalls of the leader have led to %d elections", stalls, changes)
	}
	dead := c.leader("k")
	c.isolate(dead.id)
	if took := c.timeToReplace(dead, "k"); took > peers.WaryAfter+rankStep+2*TickInterval {
		t.Errorf("a dead leader was replaced after %s", took)
	}
}
