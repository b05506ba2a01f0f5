package replica

import (
	"testing"
	"time"
)

// Store 2 missed the split, so its replica of the new range is empty, and takes nothing until store 3 has spoken.
func TestAStoreSaysWhomItsEmptyReplicaWaitsFor(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	n := c.nodes[2]
	n.losePower(0)
	c.split("m")
	c.put("z")
	c.nodes[3].losePower(0)
	n.start()
	c.run(5 * time.Second)
	for range 100 {
		c.run(emptyLife / 20)
		stats := n.host.Stats()
		if three := stats.Peers[1]; three.WaitingReplicas != uint64(stats.Replicas)+1 {
			t.Fatalf("an empty replica and %d others wait for store 3, and the store reports %v", stats.Replicas, stats.Peers)
		}
	}
	c.lose(3)
	c.put("y")
	if waiting := n.host.monitor.countWaiting(); len(waiting) > 0 {
		t.Errorf("it still waits for %v", waiting)
	}
}
