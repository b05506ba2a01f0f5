package replica

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/store/peers"
)

func TestAFrozenRangeThawsThoughItsLeaderIsCutOffFromTheLeftOnes(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.split("m")
	left, right := c.nodes[1], c.nodes[3]
	left.clockStopped, right.clockStopped, c.nodes[2].diskHeld = true, true, true
	c.begin("a", c.mergeWith("z"))
	c.run(3 * TickInterval)
	left.host.replication.transfer(left.replica("z"), left.replica("z").desc.ReplicaOn(3))
	c.run(3 * TickInterval)
	if !right.leads("z") || !right.replica("z").frozen {
		t.Fatal("the frozen range has no new leader, so nothing is tested")
	}
	c.link(1, 3).cut, c.link(3, 1).cut = true, true
	left.clockStopped, right.clockStopped = false, false
	c.run(mergeTime + 2*TickInterval)
	c.nodes[2].diskHeld = false
	if c.run(2 * time.Second); c.leader("z").replica("z").frozen {
		t.Fatal("both ranges have a quorum, and the right one stays frozen")
	}
	c.put("z")
}

// The range may since have been frozen for another merge, which can commit at any moment.
func TestALateNoteThawsNoOtherEpoch(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.split("m")
	n := c.nodes[1]
	n.clockStopped, c.nodes[2].diskHeld = true, true
	c.begin("a", c.mergeWith("z"))
	c.until("the right range is frozen", func() bool { return n.replica("z").frozen })
	r := n.replica("z")
	n.host.inbox.receive(&peers.Message{Kind: peers.KindThaw, Range: r.rangeID, To: r.id, Index: r.desc.Version - 1, Commit: r.desc.ConfVersion})
	n.host.inbox.receive(&peers.Message{Kind: peers.KindThaw, Range: r.rangeID, To: r.id, Index: r.desc.Version, Commit: r.desc.ConfVersion - 1})
	if c.run(3 * TickInterval); !r.frozen {
		t.Fatal("it has thawed")
	}
}
