package replica

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

func (t *client) commitOf(key string, ts timestamp.TS) txn.Command {
	return t.own(txn.Commit(&kvrpcpb.CommitRequest{Keys: [][]byte{[]byte(key)}, StartVersion: uint64(t.start), CommitVersion: uint64(ts)}))
}

func rollbackOf(key string, start timestamp.TS) txn.Command {
	return txn.Rollback(&kvrpcpb.BatchRollbackRequest{Keys: [][]byte{[]byte(key)}, StartVersion: uint64(start)})
}

// holdDisks keeps every proposal in flight, or lets them all go on.
func (c *rig) holdDisks(held bool) {
	for _, n := range c.running() {
		n.diskHeld = held
	}
}

// runBusy lets time pass at a few turns for each tick, and calls act before each turn.
func (c *rig) runBusy(d time.Duration, act func()) {
	const turnsPerTick = 8
	for ; d > 0; d -= TickInterval {
		c.tick()
		for range turnsPerTick {
			act()
			c.turn()
		}
	}
}

func TestASecondaryCommittedOutOfTurnChangesNoClosedInterval(t *testing.T) {
	t.Parallel()
	for _, newLeader := range []bool{false, true} {
		c := newRig(t, 3)
		c.split("m")
		liar := c.client().lock("a", "z")
		closed := c.now()
		c.nodes[1].passes("z", closed)
		if newLeader { // It knows nothing of that promise, and can get no answer to its pushes.
			c.nodes[2].mute = true
			c.lead("z", 2)
		}
		n := c.leader("z")
		commit := n.submit(liar.commitOf("z", closed))
		c.run(100 * time.Millisecond)
		if commit.done == newLeader {
			t.Fatalf("with a new leader: %v, the commit got %+v", newLeader, commit)
		}
		n.mute = false
		c.until("it is answered", func() bool { return commit.done })
		c.must(commit.err)
		if commit.reply.(*kvrpcpb.CommitResponse).Error.GetAbort() == "" || n.sent("z", closed) {
			t.Fatalf("with a new leader: %v, the commit got %v", newLeader, commit.reply)
		}
		liar.commit("z", liar.commit("a", c.now()))
	}
}

func TestANewLeaderTakesAnHonestSecondaryOnceThePrimaryHasVouchedForIt(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.split("m")
	honest := c.client().lock("a", "z")
	commit := honest.commit("a", c.now())
	c.nodes[1].mute, c.nodes[2].mute = true, true
	c.run(2 * TickInterval)
	c.lead("z", 2)
	c.nodes[2].mute = false
	honest.commit("z", commit)
	if !c.nodes[2].sent("z", commit) {
		t.Fatal("the secondary was not sent")
	}
}

func TestACommitTimestampTakenWhileALockIsInFlightIsStillToCome(t *testing.T) {
	t.Parallel()
	for _, late := range []string{"a", "z"} { // The primary, or the secondary.
		c := newRig(t, 3)
		c.split("m")
		n, hasty := c.nodes[1], c.client()
		hasty.primary = "a"
		hasty.lock(map[string]string{"a": "z", "z": "a"}[late])
		c.holdDisks(true)
		prewrite := n.submit(hasty.prewrite(late))
		c.settle()
		commit := c.now()
		c.run(4 * TickInterval)
		if prewrite.done {
			t.Fatal("the lock is not in flight, so nothing is tested")
		}
		n.staysBelow(late, commit)
		if late == "a" && hasty.push(n) > commit {
			t.Fatal("a push was told more than the lock in flight will keep to")
		}
	}
}

func TestACommitThatIsNotYetReplicatedIsNeitherPushedNorPassed(t *testing.T) {
	t.Parallel()
	for _, key := range []string{"a", "z"} {
		c := newRig(t, 3)
		c.split("m")
		n, tx := c.nodes[1], c.client().lock("a", "z")
		c.run(TickInterval)
		ts := c.now()
		if key == "z" {
			tx.commit("a", ts)
		}
		c.holdDisks(true)
		commit := n.submit(tx.commitOf(key, ts))
		c.run(7 * TickInterval)
		n.staysBelow(key, ts)
		n.staysBelow("z", ts)
		if said := tx.push(n); commit.done || said == 0 || said > ts {
			t.Fatalf("the commit of %s at %d got %+v, and a push was told %d", key, ts, commit, said)
		}
		if key == "z" && n.resolved(key) != ts-1 {
			t.Fatalf("z is resolved to %d, and is known to commit at %d", n.resolved(key), ts)
		}
	}
}

// Its primary is alive, so pushes go on raising the lock while the commit is in flight.
func TestASecondaryCommittedOutOfTurnHoldsItsRangeWhileInFlight(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.split("m")
	n, liar := c.nodes[1], c.client().lock("a", "z")
	c.holdDisks(true)
	ts := c.now()
	commit := n.submit(liar.commitOf("z", ts))
	c.run(7 * TickInterval)
	if commit.done || n.replica("z").table.Holders()[0].MinCommit() <= ts {
		t.Fatal("the lock was not pushed past a commit in flight, so nothing is tested")
	}
	n.staysBelow("z", ts)
}

func TestAnEndedTransactionThatKeepsTakingLocksDoesNotHoldTheFeed(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*client){
		"committed":   func(t *client) { t.commit("a", t.now()) },
		"rolled back": func(t *client) { t.call(rollbackOf("a", t.start)) },
		"misnamed":    func(t *client) { t.lock("b").primary = "b" },
	} {
		c := newRig(t, 3)
		c.split("m")
		n, liar := c.nodes[1], c.client().lock("a")
		end(liar)
		keys := 0
		c.runBusy(3*time.Second, func() {
			keys++
			n.submit(liar.prewrite(fmt.Sprint("z", keys)))
		})
		if lag := c.oracle.Sub(n.resolved("z")); lag > 300*time.Millisecond {
			t.Errorf("a transaction that is %s holds the feed %s back", name, lag)
		}
	}
}

func TestFloodsOnALockDelayNeitherPushesNorItsOwnCommit(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	n, owner := c.nodes[1], c.client().lock("k")
	ttl := uint64(owner.ttl.Milliseconds())
	flood := func() {
		for range 20 {
			ttl++
			n.submit(txn.Heartbeat(&kvrpcpb.TxnHeartBeatRequest{PrimaryLock: []byte("k"), StartVersion: uint64(owner.start), AdviseLockTtl: ttl}))
			n.submit(rollbackOf("k", c.now()))
		}
	}
	c.runBusy(time.Second, flood)
	if lag := c.oracle.Sub(n.resolved("k")); lag > 100*time.Millisecond {
		t.Fatalf("the flooded lock holds the feed %s back", lag)
	}
	flood()
	commit := n.submit(owner.commitOf("k", c.now()))
	c.runBusy(TickInterval, flood)
	if !commit.done || commit.err != nil || commit.reply.(*kvrpcpb.CommitResponse).Error != nil {
		t.Fatalf("within a tick, the lock's own commit got %+v", commit)
	}
}

func TestATimestampFromTheFutureIsRefusedButNotOneAfterALeapOfTheOracle(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	n, tx := c.nodes[1], c.client().lock("k")
	early := c.client()
	early.start = early.start.Add(time.Minute)
	for _, command := range []txn.Command{early.prewrite("j"), rollbackOf("j", early.start), tx.commitOf("k", early.start)} {
		a := n.submit(command)
		c.run(3 * TickInterval)
		if !errors.As(a.err, new(*FutureError)) {
			t.Fatalf("a timestamp a minute ahead got %+v", a)
		}
	}

	n.fenceless = true
	beforeTheLeap := c.now()
	c.oracle = c.oracle.Add(time.Hour)
	for _, peer := range c.running()[1:] {
		peer.fenceless = true // Or their frames would bring the news.
	}
	commit := n.submit(tx.commitOf("k", c.now()))
	c.settle()
	n.host.Fence(beforeTheLeap) // It was on its way.
	c.run(3 * TickInterval)
	n.fenceless = false
	c.until("the commit is answered", func() bool { return commit.done })
	if commit.err != nil || commit.reply.(*kvrpcpb.CommitResponse).Error != nil {
		t.Fatalf("an honest commit got %+v", commit)
	}
}

// A new leader refuses by the fence that it has inherited. Its successor is bound by that
// fence only once a quorum has echoed a later probe.
func TestARefusalIsNotGivenOnARoundOlderThanTheLeadership(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	n, slow := c.nodes[1], c.client().lock("k")
	stale, answers := c.now(), 0
	c.run(200 * time.Millisecond)
	req := &Request{Command: slow.commitOf("k", stale), Done: func(any, error) { answers++ }}
	n.host.Submit(req)
	c.settle()
	if answers != 1 || req.round == 0 {
		t.Fatal("the refusal needed no round, so nothing is tested")
	}
	c.lead("k", 2)
	c.lead("k", 1)
	c.isolate(1)
	n.host.Submit(req) // As if it had been waiting all this time.
	c.settle()
	if answers != 1 {
		t.Fatal("it was refused by a leader that no quorum has confirmed since")
	}
}

// The frozen range's quorum goes on confirming its leader, which has not heard of the merge.
func TestAFrozenRangeSaysNothingOfAPrimary(t *testing.T) {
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
		t.Fatal("the frozen range has no leader, so nothing is tested")
	}
	tx := c.client()
	tx.primary = "z"
	if said := tx.push(right); said != 0 {
		t.Fatalf("it promised %d for a key that may be locked elsewhere at any moment", said)
	}
}
