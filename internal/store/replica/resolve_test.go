package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/store/peers"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// staysBelow fails the test if n has ever promised that key has no commit at ts.
func (n *node) staysBelow(key string, ts timestamp.TS) {
	n.rig.Helper()
	if resolved := n.resolved(key); resolved >= ts {
		n.rig.Fatalf("store %d resolved %s to %d, and a commit at %d was still to come", n.id, key, resolved, ts)
	}
}

// passes waits until n has resolved key to ts, by when it must have sent any commit at ts.
func (n *node) passes(key string, ts timestamp.TS) {
	n.rig.Helper()
	n.rig.until(fmt.Sprintf("store %d resolves %s", n.id, key), func() bool { return n.resolved(key) >= ts })
}

func (n *node) sent(key string, ts timestamp.TS) bool {
	for _, c := range n.changes {
		if string(c.Key) == key && c.TS == ts {
			return true
		}
	}
	return false
}

func TestADeposedLeaderThatStillGetsFencesNeitherAdvancesNorReads(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	old := c.nodes[1]
	old.clockStopped = true
	c.isolate(1)
	c.replace(old, "k")
	committed := c.put("k")
	read := old.submit(get("k", c.now()))
	c.run(time.Second)
	if !old.leads("k") {
		t.Fatal("the old leader knows that it was deposed, so nothing is tested")
	}
	old.staysBelow("k", committed)
	if read.done {
		t.Fatalf("the old leader answered %+v", read)
	}
}

// The peers go on echoing the old leader's probes, for its other range.
func TestSupportIsWithdrawnRangeByRange(t *testing.T) {
	t.Parallel()
	for _, lost := range []bool{false, true} {
		c := newRig(t, 3)
		c.split("m")
		old := c.nodes[1]
		old.clockStopped = true
		c.link(2, 1).held, c.link(3, 1).cut = true, true
		old.host.replication.transfer(old.replica("z"), old.replica("z").desc.ReplicaOn(3))
		c.replace(old, "z")
		committed := c.put("z")
		c.run(time.Second)

		// Let store 2's frames through without Raft's messages, and perhaps with a gap
		// where the withdrawal was.
		c.until("the left range advances", func() bool {
			for _, encoded := range c.link(2, 1).frames {
				frame, err := peers.DecodeFrame(encoded)
				c.must(err)
				if frame.Messages = nil; !lost || !slices.ContainsFunc(frame.Grants, func(g peers.Grant) bool { return g.Term == 0 }) {
					old.host.Receive(&frame)
				}
			}
			c.link(2, 1).frames = nil
			return old.resolved("a") > committed
		})
		if !old.leads("z") {
			t.Fatal("the old leader knows that it was deposed, so nothing is tested")
		}
		old.staysBelow("z", committed)
	}
}

func TestANewLeaderResolvesNothingUntilItHasAppliedItsPredecessorsLocks(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	txn := c.client()
	txn.old = true
	txn.lock("k") // No follower has yet heard that this is committed.
	commit := c.now()
	c.nodes[1].losePower(0)
	var next *node
	c.until("a follower wins", func() bool {
		i := slices.IndexFunc(c.running(), func(n *node) bool { n.host.Flush(); return n.replica("k").leader != nil })
		if i >= 0 {
			next = c.running()[i]
		}
		return i >= 0
	})
	next.diskHeld = true // So it has support, but cannot commit.
	c.run(80 * time.Millisecond)
	if next.staysBelow("k", commit); len(next.replica("k").table.Holders()) > 0 {
		t.Fatal("it has applied the lock, so nothing is tested")
	}
	next.diskHeld = false
	txn.commit("k", commit)
	next.passes("k", commit)
}

func TestACommitExactlyAtThePushedTimestampIsStillToCome(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	n, txn := c.nodes[1], c.client().lock("k")
	stamped := c.leastCommit("k")
	c.run(time.Second)
	n.mute = true
	c.run(3 * TickInterval)
	pushed := c.leastCommit("k")
	if pushed == stamped || n.resolved("k") != pushed-1 {
		t.Fatalf("pushed to %d, and resolved to %d", pushed, n.resolved("k"))
	}
	if refusal := txn.tryCommit("k", pushed-1); refusal.GetCommitTsExpired() == nil {
		t.Fatalf("a commit below the push got %v", refusal)
	}
	txn.commit("k", pushed)
	if !n.sent("k", pushed) {
		t.Fatal("the commit was not sent")
	}
}

func TestALongTransactionNeitherHoldsTheWatermarkNorIsAborted(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.split("m")
	c.lead("z", 2)
	txn := c.client().lock("a", "z")
	for range 20 {
		c.run(500 * time.Millisecond)
		if lag := c.oracle.Sub(min(c.nodes[1].resolved("a"), c.nodes[2].resolved("z"))); lag > 100*time.Millisecond {
			t.Fatalf("the lock holds the watermark %s back", lag)
		}
	}
	commit := txn.commit("a", c.now())
	if c.nodes[2].passes("z", commit); !c.nodes[2].sent("z", commit) {
		t.Fatal("the secondary was passed before it was finished")
	}
}

func TestATimestampTakenBeforeATransferCannotCommitAfterIt(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	txn, cached := c.client(), c.now()
	c.nodes[1].passes("k", cached)
	c.order("k", transferTo(2))
	if refusal := txn.lock("k").tryCommit("k", cached); refusal.GetCommitTsExpired() == nil {
		t.Fatalf("a commit below the old leader's watermark got %v", refusal)
	}
}

func TestAMergedRangeTakesOnTheRightHalfsLocksAndItsLowerTimestamp(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.split("m")
	c.lead("z", 2)
	txn := c.client().lock("y", "z")
	commit := txn.commit("y", c.now())
	n := c.nodes[1]
	n.passes("a", commit)
	n.mute, c.nodes[2].mute = true, true // Nobody finishes the lock.
	c.lead("z", 1)
	c.order("a", c.mergeWith("z"))
	c.run(time.Second)
	if n.replica("a") != n.replica("z") || n.sent("z", commit) {
		t.Fatal("the lock did not live through a merge, so nothing is tested")
	}
	n.staysBelow("z", commit)
	n.mute = false
	txn.commit("z", commit)
	n.passes("z", commit)
}

func TestAFrozenRangeStandsStillEvenUnderANewLeader(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.split("m")
	left, right := c.nodes[1], c.nodes[3]
	left.clockStopped, right.clockStopped = true, true
	c.nodes[2].diskHeld = true // The merge waits for its word.
	c.begin("a", c.mergeWith("z"))
	c.run(3 * TickInterval)
	left.host.replication.transfer(left.replica("z"), left.replica("z").desc.ReplicaOn(3))
	c.run(3 * TickInterval)
	if !right.leads("z") || !right.replica("z").frozen {
		t.Fatal("the frozen range has no new leader, so nothing is tested")
	}

	frozen := c.now()
	c.run(3 * TickInterval)
	c.nodes[2].diskHeld = false
	c.link(1, 3).cut = true
	c.until("the merge is committed", func() bool { return left.replica("a") == left.replica("z") })
	c.put("z")
	c.run(time.Second)
	if !right.leads("z") || right.replica("z") == right.replica("a") {
		t.Fatal("the frozen range's leader knows of the merge, so nothing is tested")
	}
	right.staysBelow("z", frozen)
}

func TestAReplicaThatAppliesASplitLateGivesTheRightHalfNoLaterTimestamp(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	slow := c.nodes[1]
	slow.clockStopped = true
	c.link(2, 1).held, c.link(3, 1).held = true, true
	c.begin("m", c.splitAt("m"))
	c.until("the others elect leaders for both halves", func() bool {
		return c.leader("z") != slow && c.leader("z").replica("z").rangeID == 2
	})
	committed := c.put("z")
	c.run(time.Second)

	// The acknowledgements of the split arrive, and nothing later.
	l := c.link(2, 1)
	for len(slow.host.replicas.byID) == 1 {
		frame, err := peers.DecodeFrame(l.frames[0])
		c.must(err)
		l.frames = l.frames[1:]
		slow.host.Receive(&frame)
		slow.host.Flush()
	}
	c.run(time.Second)
	if !slow.leads("z") {
		t.Fatal("the slow store did not inherit the right half, so nothing is tested")
	}
	slow.staysBelow("z", committed)
}

func TestASecondaryLeftLockedThroughASplitIsSentByItsNewRange(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	n, txn := c.nodes[1], c.client().lock("a", "z")
	commit := txn.commit("a", c.now())
	n.mute = true // Or a push might finish the secondary before the split.
	c.put("y")
	c.split("m")
	n.staysBelow("z", commit)
	n.mute = false
	if n.passes("z", commit); !n.sent("z", commit) {
		t.Fatal("the secondary was passed before it was finished")
	}
}

// The horizon is at most the least resolved timestamp, so this is as far as
// anyone can force it.
func TestAPrimarysRecordOutlivesItsSecondarysLock(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.split("m")
	c.lead("z", 2)
	txn := c.client().lock("a", "z")
	commit := txn.commit("a", c.now())
	c.delete("a")
	for !c.nodes[2].sent("z", commit) {
		for _, n := range c.running() {
			n.collect(min(c.nodes[1].resolved("a"), c.nodes[2].resolved("z")))
		}
		if c.run(TickInterval); c.oracle.Sub(commit) > time.Second {
			t.Fatalf("the secondary was not committed: its versions are %v", c.nodes[2].versions("z"))
		}
	}
}

// Its lock was finished elsewhere, and the primary's record collected since.
func TestADeposedLeaderDoesNotPassALockThatReadsAsRolledBack(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.split("m")
	c.lead("a", 2)
	old, txn := c.nodes[1], c.client().lock("a", "z")
	commit := txn.commit("a", c.now())
	old.clockStopped = true
	c.run(3 * TickInterval) // It is confirmed above the commit, and held only by the lock.
	c.isolate(1)
	c.replace(old, "z")
	txn.commit("z", commit)
	horizon := c.delete("a")
	c.nodes[2].collect(horizon)
	old.clockStopped = false
	c.run(time.Second)
	if versions := c.nodes[2].versions("a"); len(versions) > 0 || !old.replica("z").table.Holders()[0].Decided() {
		t.Fatalf("the primary has %v, or does not read as rolled back, so nothing is tested", versions)
	}
	old.staysBelow("z", commit)
}

func TestASilentPeerHoldsBackOnlyTheRangeThatNeedsIt(t *testing.T) {
	t.Parallel()
	c := newRig(t, 4)
	c.split("m")
	c.move("z", 2, 4)
	c.isolate(3)
	c.isolate(4)
	n := c.nodes[1]
	for c.run(300 * time.Millisecond); c.oracle.Sub(n.resolved("z")) < 2*time.Second; c.run(TickInterval) {
		if lag := c.oracle.Sub(n.resolved("a")); lag > TickInterval {
			t.Fatalf("the range that has a quorum is %s behind", lag)
		}
		if n.host.clock.Now > time.Minute {
			t.Fatal("the range without a quorum keeps advancing")
		}
	}
}

func TestAnOrphansLocksInHundredsOfRangesGoTogether(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	var keys []string
	for i := range 300 {
		keys = append(keys, fmt.Sprintf("k%03d", i))
	}
	c.split(keys...)
	n, txn := c.nodes[1], c.client()
	txn.ttl = time.Second
	txn.lock(keys...)
	c.run(txn.ttl + 200*time.Millisecond)
	for _, key := range keys {
		if len(n.replica(key).table.Holders()) > 0 || n.resolved(key) < c.oracle.Add(-TickInterval) {
			t.Fatalf("%s is still held", key)
		}
	}
	if asks := n.host.Stats().Pushes; asks > uint64(txn.ttl/TickInterval)+5 { // One a fence, and not one a range.
		t.Errorf("one transaction took %d questions", asks)
	}
	if reply := c.call(get(keys[299], c.now())).(*kvrpcpb.GetResponse); !reply.NotFound {
		t.Errorf("an orphan's write reads as %v", reply)
	}
}

func TestIdleRangesCostNoMessages(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.split("a", "b", "c", "d", "e", "f")
	c.put("c")
	c.run(time.Second)
	for range 200 {
		c.tick()
		c.nodes[1].host.Flush()
		for _, encoded := range c.link(1, 2).frames {
			if frame, _ := peers.DecodeFrame(encoded); len(frame.Messages)+len(frame.Grants) > 0 {
				t.Fatalf("an idle store sent %+v", frame)
			}
		}
		c.settle()
	}
	if lag := c.oracle.Sub(c.nodes[1].resolved("c")); lag > TickInterval {
		t.Fatalf("the idle range is %s behind", lag)
	}
}

// Those who want a hot key keep their other locks while they wait, and nearly all of them then roll back.
func TestTheLosersOfAHotKeyDoNotPutOffPushes(t *testing.T) {
	t.Parallel()
	const waitTicks = 40
	c := newRig(t, 3)
	n := c.nodes[1]
	var losers []*client
	for tick := range 5 * waitTicks {
		losers = append(losers, c.client().lock(fmt.Sprint("k", tick)))
		if tick >= waitTicks {
			loser := losers[tick-waitTicks]
			c.call(txn.Rollback(&kvrpcpb.BatchRollbackRequest{Keys: [][]byte{[]byte(loser.primary)}, StartVersion: uint64(loser.start)}))
		}
		c.run(TickInterval)
		if lag := c.oracle.Sub(n.resolved("k")); lag > 200*time.Millisecond {
			t.Fatalf("at tick %d the range is %s behind, and locks are pushed at an age of %s", tick, lag, n.host.Stats().PushAge)
		}
	}
}
