package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/peers"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// commitUnseen has store 1 commit key with store 2 alone, which gets the entry but
// no word of store 1's sync.
func (c *rig) commitUnseen(writer *client, key string) timestamp.TS {
	leader, commit := c.nodes[1], c.now()
	c.link(1, 3).cut = true
	leader.submit(txn.Commit(&kvrpcpb.CommitRequest{StartVersion: uint64(writer.start), CommitVersion: uint64(commit), Keys: [][]byte{[]byte(key)}}))
	leader.host.Flush()
	c.link(1, 2).cut, leader.diskHeld = true, false
	c.until("it is committed", func() bool { return slices.Contains(leader.versions(key), commit) })
	return commit
}

func (n *node) restartFrom(old *engine.Memory) {
	n.losePower(0)
	n.disk = old
	n.start()
}

// keepsCommit gives the stores that lack a commit every chance to elect one of
// themselves: the recovery peer is in touch with both, but too slow to win.
func (c *rig) keepsCommit(peer *node, key string, commit timestamp.TS) {
	c.Helper()
	c.heal()
	peer.diskHeld = true
	c.run(10 * time.Second)
	peer.diskHeld = false
	if slices.ContainsFunc(c.running(), func(n *node) bool { return n.behind }) {
		c.Fatal("a count of synced writes gave the old disk away, so nothing is tested")
	}
	if reply := c.call(get(key, c.now())).(*kvrpcpb.GetResponse); string(reply.Value) != key || !slices.Contains(c.leader(key).versions(key), commit) {
		c.Fatalf("the commit was undone: the key reads as %v", reply)
	}
}

func TestALeaderWhoseDiskLostASyncThatNobodySawCannotUndoItsCommit(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	writer := c.client().lock("k")
	c.run(time.Second)
	old := c.nodes[1].disk.Crash(0)
	commit := c.commitUnseen(writer, "k")
	c.nodes[1].restartFrom(old)
	c.keepsCommit(c.nodes[2], "k", commit)
}

func TestARecoveryPeerThatIsSlowToSpeakIsWaitedFor(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	writer := c.client().lock("k")
	c.run(time.Second)
	old := c.nodes[1].disk.Crash(0)
	commit := c.commitUnseen(writer, "k")
	c.nodes[1].restartFrom(old)
	c.heal()
	c.link(2, 1).held, c.link(2, 3).held = true, true // But not for long enough to be suspected by store 1.
	c.run(peers.SuspectAfter - 2*TickInterval)
	c.keepsCommit(c.nodes[2], "k", commit)
}

func TestARecoveryPeerThatIsCutOffAfterItHasSpokenIsWaitedFor(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	writer := c.client().lock("k")
	c.run(time.Second)
	old := c.nodes[1].disk.Crash(0)
	commit := c.commitUnseen(writer, "k")
	c.nodes[1].restartFrom(old)
	c.heal()
	c.nodes[2].diskHeld = true
	c.run(3 * TickInterval)
	c.isolate(2)
	c.run(2 * time.Second)
	c.keepsCommit(c.nodes[2], "k", commit)
}

func TestARecoveryPeerThatIsLostIsNotWaitedFor(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.nodes[1].diskHeld, c.link(1, 3).cut = true, true
	c.nodes[1].submit(c.client().prewrite("k"))
	c.settle()
	c.nodes[1].losePower(0)
	c.nodes[1].start()
	c.heal()
	c.nodes[2].diskHeld = true
	c.run(3 * TickInterval)
	c.nodes[2].losePower(0)
	c.lose(2)
	c.put("k")
}

// The old disk has never heard of the range, so it votes as an empty replica.
func TestALostSyncThatHeldAWholeNewRangeCannotUndoItsCommit(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.run(time.Second)
	leader := c.nodes[1]
	old := leader.disk.Crash(0)
	leader.diskHeld = true
	c.split("m")
	commit := c.commitUnseen(c.client().lock("z"), "z")
	leader.restartFrom(old)
	c.keepsCommit(c.nodes[2], "z", commit)
}

func TestALeaderThatHasRestartedIsStillARecoveryPeerOfItsFollowersDisk(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	writer := c.client().lock("k")
	c.run(time.Second)
	leader, follower := c.nodes[1], c.nodes[2]
	old := follower.disk.Crash(0)
	c.link(1, 3).cut, c.link(2, 3).cut = true, true
	commit := writer.commit("k", c.now())
	leader.losePower(0)
	leader.start()
	follower.restartFrom(old)
	c.keepsCommit(leader, "k", commit)
}

func TestARecoveryPeerVouchesForEntriesThatItHadAppliedAndSaved(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	writer := c.client().lock("k")
	c.run(time.Second)
	leader, follower := c.nodes[1], c.nodes[2]
	old := follower.disk.Crash(0)
	c.link(1, 3).cut, c.link(2, 3).cut = true, true
	commit := writer.commit("k", c.now())
	leader.host.storage.save(leader.replica("k")) // As a new term or a sweep would.
	leader.host.storage.disk.Commit()
	leader.losePower(leader.disk.Unsynced())
	leader.start()
	follower.restartFrom(old)
	c.keepsCommit(leader, "k", commit)
}

// No log could make up for that: the right range's ends with the merge.
func TestADiskThatLostTheFreezeOfAMergeIsCaughtThoughEveryRecoveryPeerHasRestarted(t *testing.T) {
	t.Parallel()
	for _, victim := range []uint64{1, 3} { // The leader, and a follower.
		c := newRig(t, 3)
		c.split("m")
		c.run(2 * saveInterval)
		leader, n := c.nodes[1], c.nodes[victim]
		old := n.disk.Crash(0)
		c.begin("a", c.mergeWith("z"))
		c.until("the merge is proposed", func() bool { return len(leader.replica("a").leader.merge.frozen) == 3 })
		leader.diskHeld = true
		c.until("it is committed", func() bool { return leader.replica("a") == leader.replica("z") })
		for _, other := range c.running() {
			if other != n {
				other.restartFrom(other.disk.Crash(0))
			}
		}
		n.restartFrom(old)
		c.until("it is told", func() bool { return n.behind })
	}
}
