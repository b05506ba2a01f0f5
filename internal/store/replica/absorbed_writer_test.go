package replica

import (
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/store/txn"
)

// Store 1 took the lock, and knows its writer. But it gets the key back by a merge, and not by an
// election, and does not know what store 2 has promised the feed meanwhile.
func TestALeaderThatAbsorbsALockThatItOnceTookDoesNotTakeItsWritersWord(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.split("m")
	first, second, liar := c.nodes[1], c.nodes[2], c.client().lock("a")
	send := func(command txn.Command) {
		first.submit(liar.own(command))
		c.settle()
	}
	send(liar.prewrite("z"))
	stale := c.now()
	c.lead("a", 2)
	c.lead("z", 2)
	c.until("the feed has passed that timestamp", func() bool { return second.resolved("z") > stale })

	first.mute, c.nodes[3].diskHeld = true, true // The merge waits for store 3.
	c.begin("a", c.mergeWith("z"))
	c.until("the right range is frozen", func() bool { return first.replica("z").frozen })
	second.host.replication.transfer(second.replica("a"), first.replica("a").id)
	c.until("store 1 leads the left range", func() bool { return first.leads("a") })
	c.nodes[3].diskHeld = false
	c.until("it has absorbed the right one", func() bool { return first.leads("z") })

	send(txn.Commit(&kvrpcpb.CommitRequest{StartVersion: uint64(liar.start), CommitVersion: uint64(stale), Keys: [][]byte{[]byte("z")}}))
	if c.run(time.Second); len(first.versions("z")) > 0 {
		t.Fatalf("store 2 has resolved the key to %d, and store 1 commits it at %d", second.resolved("z"), stale)
	}
}
