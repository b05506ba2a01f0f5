package replica

import "testing"

// Each leader reads the other range from its own store, which hears nothing of that one's leader.
func TestAMergeEndsThoughItsTwoLeadersCannotHearEachOther(t *testing.T) {
	c := newRig(t, 3)
	c.split("m")
	c.run(2 * saveInterval)
	first, left, right := c.nodes[1], c.nodes[2], c.nodes[3]
	first.diskHeld = true // So the merge cannot commit.
	c.begin("a", c.mergeWith("z"))
	c.until("the right range is frozen", func() bool { return left.replica("z").frozen && right.replica("z").frozen })
	c.link(2, 3).cut, c.link(3, 2).cut = true, true
	first.host.transfer(first.replica("a"), left.replica("a").id)
	first.host.transfer(first.replica("z"), right.replica("z").id)
	first.diskHeld = false
	c.until("the leaders have moved", func() bool { return left.leads("a") && right.leads("z") })

	c.run(4 * upkeepInterval)
	if c.leader("z").replica("z").frozen || c.leader("a").replica("a").merge != nil {
		t.Fatal("the merge has not ended, so the right range holds the checkpoint")
	}
	c.put("z")
}
