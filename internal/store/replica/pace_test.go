package replica

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/store/txn"
)

func TestACommitThatIsNotYetReplicatedRaisesASecondaryButNoPrimary(t *testing.T) {
	for _, key := range []string{"a", "z"} {
		c := newRig(t, 3)
		c.split("m")
		n, tx := c.nodes[1], c.client().lock("a", "z")
		c.run(TickInterval)
		ts := c.now()
		if key == "z" {
			tx.commit("a", ts)
		}
		for _, each := range c.running() {
			each.diskHeld = true
		}
		n.submit(txn.Commit(&kvrpcpb.CommitRequest{Keys: [][]byte{[]byte(key)}, StartVersion: uint64(tx.start), CommitVersion: uint64(ts)}))
		c.run(2 * TickInterval)
		if n.staysBelow(key, ts); (n.resolved(key) == ts-1) != (key == "z") {
			t.Fatalf("%s is resolved to %d, and is to commit at %d", key, n.resolved(key), ts)
		}
	}
}

func TestABusyStoreStillTellsFollowersOfItsLastCommit(t *testing.T) {
	c := newRig(t, 3)
	c.nodes[1].host.limits.PromptRanges = 0
	for range 3 {
		c.put("k")
		c.run(TickInterval)
	}
	if c.run(noticeInterval); len(c.nodes[2].versions("k")) != 3 {
		t.Fatalf("a follower has only %v", c.nodes[2].versions("k"))
	}
}

func TestAnOldDiskIgnoresANoticeOfEntriesThatItHasLost(t *testing.T) {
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
