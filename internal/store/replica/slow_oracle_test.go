package replica

import (
	"slices"
	"testing"
	"time"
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
