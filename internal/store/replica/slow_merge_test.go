package replica

import (
	"testing"
	"time"
)

// syncAfter lets every disk end the sync that it has under way after d, and no other.
func (c *rig) syncAfter(d time.Duration) {
	c.run(d)
	c.holdDisks(false)
	c.turn()
	c.holdDisks(true)
}

func TestRangesMergeThoughEveryDiskIsSlow(t *testing.T) {
	t.Parallel()
	for _, sync := range []time.Duration{50 * time.Millisecond, 120 * time.Millisecond, 300 * time.Millisecond} {
		c := newRig(t, 3)
		c.split("m")
		c.holdDisks(true)
		c.begin("a", c.mergeWith("z"))
		for range 12 {
			c.syncAfter(sync)
		}
		if n := c.nodes[1]; n.replica("a") != n.replica("z") {
			t.Errorf("with syncs of %s, the ranges have not merged", sync)
		}
	}
}

func TestAStalledReplicaKeepsARangeFrozenOnlyBriefly(t *testing.T) {
	t.Parallel()
	for firstSync, limit := range map[time.Duration]time.Duration{0: mergeTime, 800 * time.Millisecond: maxMergeTime} {
		c := newRig(t, 3)
		c.split("m")
		c.holdDisks(true)
		c.begin("a", c.mergeWith("z"))
		c.run(firstSync)
		c.nodes[1].diskHeld, c.nodes[2].diskHeld = false, false
		right := c.nodes[1].replica("z")
		c.until("the right range is frozen", func() bool { return right.frozen })
		if c.run(limit + 2*TickInterval); right.frozen {
			t.Errorf("after a first sync of %s, the range is frozen for more than %s", firstSync, limit)
		}
	}
}
