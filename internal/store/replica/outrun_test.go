package replica

import (
	"testing"
	"time"
)

func TestALeaderCountsTheReplicasThatNeedASnapshot(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	expect := func(when string, want uint32) {
		t.Helper()
		c.run(3 * upkeepInterval)
		for _, peer := range c.nodes[1].host.Stats().Peers {
			if peer.OutrunReplicas != map[uint64]uint32{3: want}[peer.StoreId] {
				t.Fatalf("%s, store %d has %d such replicas", when, peer.StoreId, peer.OutrunReplicas)
			}
		}
	}
	c.put("a")
	expect("while both followers keep up", 0)
	c.isolate(3)
	c.put("b")
	expect("while the log has what one lacks", 0)
	c.nodes[1].host.limits.LogBytes = 1
	c.put("c")
	expect("once the log has been cut", 1)
	c.heal()
	expect("once it has had a snapshot", 0)
}

func TestALostLeaderIsNotOutrunWhileItsSuccessorHasAllThatItLacks(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.put("a")
	c.run(time.Second)
	c.isolate(1)
	successor := c.replace(c.nodes[1], "a")
	c.put("b")
	c.run(3 * upkeepInterval)
	if got := successor.host.upkeep.outrun[1]; got != 0 {
		t.Fatalf("%d replicas count as outrun", got)
	}
	c.heal()
	c.until("it has caught up", func() bool { return c.nodes[1].replica("a").applied == successor.replica("a").applied })
	if c.nodes[1].host.Stats().SnapshotsInstalled > 0 {
		t.Fatal("it did need a snapshot")
	}
}
