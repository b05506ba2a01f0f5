package replica

import (
	"slices"
	"testing"
	"time"
)

// stall makes the next tick of some stores come late.
func (c *rig) stall(d time.Duration, stores ...uint64) {
	for _, store := range stores {
		c.nodes[store].host.Tick(d)
	}
	c.run(TickInterval)
}

// delay lets time pass while all that a store is sent arrives only at the end.
func (c *rig) delay(store uint64, d time.Duration) {
	for _, n := range c.running() {
		c.link(n.id, store).held = true
	}
	c.run(d)
	c.heal()
	c.turn()
}

func TestOnlyAStoreThatKeepsLosingTimeWhileItsPeersDoNotHandsOver(t *testing.T) {
	for name, s := range map[string]struct {
		trouble   func(c *rig)
		handsOver bool
	}{
		"one stall":     {func(c *rig) { c.stall(200*time.Millisecond, 1) }, false},
		"a long outage": {func(c *rig) { c.stall(time.Minute, 1) }, false},
		"rare stalls": {func(c *rig) {
			for range 5 {
				c.stall(150*time.Millisecond, 1)
				c.run(2 * time.Second)
			}
		}, false},
		"stalls of every store": {func(c *rig) {
			for range 10 {
				c.stall(150*time.Millisecond, 1, 2, 3)
			}
		}, false},
		"the loss of the oracle by all, one after another": {func(c *rig) {
			for _, n := range c.running() {
				n.fenceless = true
				c.run(200 * time.Millisecond)
			}
			c.run(10 * time.Second)
		}, false},
		"being late for a new oracle": {func(c *rig) {
			c.nodes[1].fenceless, c.oracle = true, c.oracle.Add(time.Minute)
			c.run(900 * time.Millisecond)
			c.nodes[1].fenceless = false
		}, false},
		"the loss of the oracle by it alone": {func(c *rig) {
			c.nodes[1].fenceless = true
			c.run(3 * time.Second)
		}, true},
		"a stutter": {func(c *rig) {
			for range 3 {
				c.stall(150*time.Millisecond, 1)
				c.run(500 * time.Millisecond)
			}
		}, true},
		"a slow link": {func(c *rig) {
			for range 6 {
				c.delay(1, 200*time.Millisecond)
			}
		}, true},
	} {
		c := newRig(t, 3)
		keys, n := c.manyRanges(10), c.nodes[1]
		s.trouble(c)
		c.run(5 * TickInterval)
		if stats := n.host.Stats(); (stats.Leaders == 0) != s.handsOver || (stats.Handovers > 0) != s.handsOver {
			t.Errorf("after %s it leads %d ranges, and has handed over %d", name, stats.Leaders, stats.Handovers)
		}
		if slices.ContainsFunc(keys, func(key string) bool { return c.leader(key) == nil }) {
			t.Errorf("after %s a range has no leader", name)
		}
	}
}

func TestAnAilingStoreIsGivenNoLeadUntilItIsWell(t *testing.T) {
	c := newRig(t, 3)
	response := c.begin("k", transferTo(1))
	for c.stall(400*time.Millisecond, 2); c.nodes[2].host.now < 5*time.Second; c.stall(stallAfter, 2) {
		if *response != nil {
			response = c.begin("k", transferTo(2))
		}
		if c.nodes[1].replica("k").leader == nil {
			t.Fatal("the lead was passed to a store that stalls")
		}
	}
	c.run(stepTime)
	c.lead("k", 2)
	if c.run(time.Second); !c.nodes[2].leads("k") {
		t.Fatal("it did not keep the lead")
	}
}

func TestAnAilingStoreLeavesElectionsToOthersButNotForEver(t *testing.T) {
	c := newRig(t, 3)
	n := c.nodes[3]
	c.run(2 * tailLife)
	c.stall(500*time.Millisecond, 3)
	n.host.forgetLeader(n.replica("k"), 0)
	if c.run(yieldTime / 2); n.host.Stats().Campaigns > 0 {
		t.Fatal("it campaigned, though the others are well")
	}
	c.until("it campaigns", func() bool { return n.host.Stats().Campaigns > 0 })
}

func TestATransferDoesNotWaitForAcknowledgements(t *testing.T) {
	c := newRig(t, 3)
	c.link(2, 1).held, c.link(3, 1).held = true, true
	c.nodes[1].submit(c.client().prewrite("k"))
	c.settle()
	c.begin("k", transferTo(2))
	if c.settle(); !c.nodes[2].leads("k") || len(c.nodes[2].replica("k").table.Holders()) != 1 {
		t.Fatal("the successor has not taken over, with the write that was in flight")
	}
}

func TestALeapOfTheOraclesClockDoesNotProlongAFailedTransfer(t *testing.T) {
	c := newRig(t, 3)
	c.link(2, 1).held = true
	c.run(TickInterval)
	c.oracle = c.oracle.Add(time.Hour)
	c.run(TickInterval)
	c.heal()
	c.settle()
	c.link(1, 2).cut = true
	c.begin("k", transferTo(2))
	c.run(transferTime + maxRoundTrip)
	c.put("k")
}
