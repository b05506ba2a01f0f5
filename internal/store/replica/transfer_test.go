package replica

import "testing"

// A store that has just caught up over a narrow link has seen slow echoes from every peer.
func TestATransferToASlowPeerEndsSoonOnceThatPeerHasStopped(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.lead("k", 1)
	narrow := c.link(3, 1)
	var queued [][]byte
	for i := range 300 {
		narrow.held = true
		c.put("k")
		c.run(TickInterval)
		if queued, narrow.frames = append(queued, narrow.frames...), nil; i%4 == 0 {
			narrow.frames, queued, narrow.held = queued[:1:1], queued[1:], false
			c.settle()
		}
	}
	narrow.frames, narrow.held = queued, false
	c.run(2 * TickInterval)

	leader := c.nodes[1].host
	r := leader.replicas.holding([]byte("k"))
	c.nodes[3].host.Stop()
	leader.replication.transfer(r, r.desc.ReplicaOn(3))
	if c.run(2 * transferTime); r.leader.transferUntil < leader.clock.Now+2*transferTime {
		t.Fatal("a slow successor that still answers is not given longer")
	}
	c.isolate(3)
	if c.run(transferTime); r.leader.transferUntil != 0 {
		t.Fatal("writes still wait for a successor that has stopped")
	}
	c.put("k")
}
