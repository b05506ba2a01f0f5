package replica

import "testing"

func TestABusyStoreStillTellsFollowersOfItsLastCommit(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.nodes[1].host.limits.PromptRanges = 0
	for range 3 {
		c.put("k")
		c.run(TickInterval)
	}
	if c.run(heartbeatInterval); len(c.nodes[2].versions("k")) != 3 {
		t.Fatalf("a follower has only %v", c.nodes[2].versions("k"))
	}
}

func TestAnOldDiskIgnoresANoticeOfEntriesThatItHasLost(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	n := c.nodes[2]
	old := n.disk.Crash(0)
	c.put("k")
	c.settle()
	n.losePower(0)
	n.disk = old
	c.nodes[1].host.Tick(TickInterval) // The notice leaves before the leader hears of the restart.
	n.start()
	c.until("it is told", func() bool { return n.behind })
}
