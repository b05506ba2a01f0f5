package replica

import (
	"testing"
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
