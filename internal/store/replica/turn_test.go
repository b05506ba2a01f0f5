package replica

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/store/admission"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const largeKeys = 5000

// lockMany locks a key, and so many under it that the transaction is large.
func (t *client) lockMany(prefix string) *client {
	t.Helper()
	t.lock(prefix)
	req := &kvrpcpb.PrewriteRequest{PrimaryLock: []byte(t.primary), StartVersion: uint64(t.start), LockTtl: uint64(t.ttl.Milliseconds())}
	if !t.old {
		req.MinCommitTs = uint64(t.start + 1)
	}
	for i := range largeKeys {
		req.Mutations = append(req.Mutations, &kvrpcpb.Mutation{Key: fmt.Appendf(nil, "%s%05d", prefix, i)})
	}
	if refusals := t.call(t.own(txn.Prewrite(req))).(*kvrpcpb.PrewriteResponse).Errors; refusals != nil {
		t.Fatalf("the prewrite was refused: %v", refusals)
	}
	return t
}

// slowDown makes a node need about so long to end the locks of one large transaction.
func (n *node) slowDown(each time.Duration) {
	n.rig.settle()
	limits := n.rig.limits.Admission
	limits.BulkBytes, limits.BytesPerTick = 100, largeKeys*len("a00000")/int(each/TickInterval)
	n.host.limits.Admission, n.host.scheduler.queue = limits, admission.NewQueue(limits, n.host.scheduler.refuse)
}

func TestLargeTransactionsThatCommitTogetherHoldTheFeedOneAtATime(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	n := c.nodes[1]
	waiting := []*client{c.client().lockMany("a"), c.client().lockMany("b"), c.client().lockMany("c")}
	n.slowDown(1200 * time.Millisecond)
	answers := make([]*answer, len(waiting))
	for began := c.now(); n.locks() > 0; c.run(TickInterval) {
		for i, tx := range waiting {
			if a := answers[i]; a != nil && (!a.done || a.err == nil && a.reply.(*kvrpcpb.CommitResponse).Error.GetCommitTsExpired() == nil) {
				continue
			}
			req := &kvrpcpb.CommitRequest{Keys: [][]byte{[]byte(tx.primary)}, StartVersion: uint64(tx.start), CommitVersion: uint64(c.now())}
			answers[i] = n.submit(tx.own(txn.Commit(req)))
		}
		if lag := c.oracle.Sub(n.resolved("a")); lag > 2*time.Second || c.oracle.Sub(began) > 5*time.Second {
			t.Fatalf("after %s the feed is %s behind, and %d locks are left", c.oracle.Sub(began), lag, n.locks())
		}
	}
	if want := len(waiting) * (1 + largeKeys); len(n.changes) != want {
		t.Fatalf("%d changes were sent, want %d", len(n.changes), want)
	}
}

func TestALargeTransactionWaitsForItsTurnThoughASplitHasLeftItsPrimaryWithFewLocks(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	first, second := c.client().lockMany("b"), c.client().lockMany("a")
	c.split("a00100")
	c.nodes[1].slowDown(time.Minute)
	first.commit("b", c.now())
	if second.tryCommit("a", c.now()).GetCommitTsExpired() == nil {
		t.Fatal("it committed beside the first")
	}
}

func TestWhoWaitsForALargeTransactionsTurn(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	n := c.nodes[1]
	old := c.client()
	old.old = true
	first, second, small := c.client().lockMany("a"), c.client().lockMany("b"), c.client().lock("c")
	old.lockMany("d")
	n.slowDown(time.Minute)
	first.commit("a", c.now())
	small.commit("c", c.now())
	old.commit("d", c.now())

	began := c.now()
	if second.tryCommit("b", began).GetCommitTsExpired() == nil {
		t.Fatal("a second large transaction was not sent for another timestamp")
	}
	c.run(6 * time.Second) // A turn does not last for ever, though its locks may.
	if second.tryCommit("b", began).GetCommitTsExpired() == nil {
		t.Fatal("a late copy of the commit that was refused went through")
	}
	second.commit("b", c.now())
}

// commitSoon commits a primary as TiKV's Go client does, and reports whether that succeeded in time. It calls meanwhile at each tick.
func (t *client) commitSoon(limit time.Duration, meanwhile func()) bool {
	t.Helper()
	n := t.nodes[1]
	a := n.submit(t.commitOf(t.primary, t.now()))
	for began := t.now(); t.oracle.Sub(began) < limit; t.run(TickInterval) {
		if meanwhile(); !a.done {
			continue
		}
		if a.err == nil {
			refusal := a.reply.(*kvrpcpb.CommitResponse).Error
			if refusal == nil {
				return true
			}
			if refusal.CommitTsExpired == nil {
				t.Fatalf("after %s the commit got %v", t.oracle.Sub(began), refusal)
			}
		}
		a = n.submit(t.commitOf(t.primary, t.now()))
	}
	return false
}

// keepTurn takes the turn, and returns a function that takes it anew every second. The
// writer's transactions all have one start, and one of them never ends.
func (c *rig) keepTurn() (keep func()) {
	start := c.client().lock("h").start
	var taken timestamp.TS
	keep = func() {
		if taken == 0 || c.oracle.Sub(taken) > time.Second {
			taken = c.now()
			tx := (&client{rig: c, start: start, ttl: time.Hour}).lockMany(fmt.Sprint("h", taken))
			tx.commit(tx.primary, c.now())
		}
	}
	keep()
	return keep
}

func TestNoWriterKeepsALargeTransactionWaitingForEver(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	honest := c.client().lockMany("a")
	if !honest.commitSoon(12*time.Second, c.keepTurn()) {
		t.Fatal("it is still waiting for its turn")
	}
}

// TiKV's Go client gives a few thousand small rows three seconds, and sends no heartbeats for them.
func TestALargeTransactionDoesNotExpireWhileItWaitsForItsTurn(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.keepTurn()
	honest := c.client()
	honest.ttl = 3 * time.Second
	honest.lockMany("a")
	reader := func() {
		c.nodes[1].submit(txn.CheckStatus(&kvrpcpb.CheckTxnStatusRequest{PrimaryKey: []byte("a"), LockTs: uint64(honest.start), CurrentTs: uint64(c.now())}))
	}
	if !honest.commitSoon(6*time.Second, reader) {
		t.Fatal("it is still waiting for its turn")
	}
}

func TestANewLeaderLetsNoLargeTransactionCommitBesideOneThatItInherits(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	first, second := c.client().lockMany("a"), c.client().lockMany("b")
	c.nodes[1].slowDown(time.Minute)
	c.nodes[2].slowDown(time.Minute)
	first.commit("a", c.now())
	c.lead("a", 2)
	if second.tryCommit("b", c.now()).GetCommitTsExpired() == nil {
		t.Fatal("the second committed while the first still held the checkpoint")
	}
}

// amidLargeCommit has the first of three stores lead two ranges. In the left one it is slowly ending a large transaction's locks.
func amidLargeCommit(t *testing.T, takes time.Duration) (*client, *node, timestamp.TS) {
	c := newRig(t, 3)
	c.split("m")
	n, tx := c.nodes[1], c.client().lockMany("a")
	n.slowDown(takes)
	ts := tx.commit("a", c.now())
	c.until("the feed is ending the locks", func() bool { return n.locks() < largeKeys })
	return tx, n, ts
}

func TestASlowStoreDoesNotHandARangeOverAmidALargeCommit(t *testing.T) {
	t.Parallel()
	t.Run("it hands over the others, and that one afterwards", func(t *testing.T) {
		c, n, _ := amidLargeCommit(t, 3*time.Second)
		n.host.Evacuate()
		if c.run(time.Second); !n.leads("a") || n.leads("m") {
			t.Fatalf("it leads the transaction's range: %t, and the other: %t", n.leads("a"), n.leads("m"))
		}
		c.run(4 * time.Second)
		n.host.Evacuate()
		if c.run(5 * TickInterval); n.leads("a") {
			t.Fatal("it still leads after the commit")
		}
	})
	t.Run("a commit that gets nowhere is not waited for", func(t *testing.T) {
		c, n, _ := amidLargeCommit(t, time.Minute)
		n.host.Evacuate()
		if c.run(evacuationTime); n.leads("a") {
			t.Fatal("it still leads")
		}
	})
	t.Run("large commits do not keep a range there for ever", func(t *testing.T) {
		c := newRig(t, 3)
		n := c.nodes[1]
		for i, began := 0, c.now(); n.leads("a"); i++ {
			if c.oracle.Sub(began) > sparingTime+2*time.Second {
				t.Fatal("it still leads")
			}
			key := fmt.Sprint("a", i, "/")
			c.client().lockMany(key).commit(key, c.now())
			n.host.Evacuate()
			c.run(700 * time.Millisecond)
		}
	})
	t.Run("a store that stops does not wait", func(t *testing.T) {
		c, n, _ := amidLargeCommit(t, 3*time.Second)
		n.host.Stop()
		if c.run(5 * TickInterval); n.leads("a") {
			t.Fatal("it still leads")
		}
	})
}

func TestFollowersApplyALargeCommitWhileItsLeaderDoes(t *testing.T) {
	t.Parallel()
	c, n, _ := amidLargeCommit(t, 3*time.Second)
	for n.locks() > 0 {
		if c.run(TickInterval); min(c.nodes[2].locks(), c.nodes[3].locks()) > n.locks() {
			t.Fatalf("the leader has %d locks left, and its followers %d and %d", n.locks(), c.nodes[2].locks(), c.nodes[3].locks())
		}
	}
}

func TestAClientsCommitsWriteNothingOnceTheFeedIsEndingItsLargeTransaction(t *testing.T) {
	t.Parallel()
	tx, n, ts := amidLargeCommit(t, time.Minute)
	last, locks := fmt.Sprintf("a%05d", largeKeys-1), n.locks()
	if tx.commit(last, ts); n.locks() != locks {
		t.Errorf("the commit has ended %d locks itself", locks-n.locks())
	}
	if tx.tryCommit(last, ts+1) == nil {
		t.Error("a commit at another timestamp has succeeded")
	}
	tx.lead("a", 2)
	tx.until("the next leader has ended the locks", func() bool { return tx.nodes[2].locks() == 0 })
	if got := tx.nodes[2].versions(last); !slices.Equal(got, []timestamp.TS{ts}) {
		t.Errorf("the key's versions are %v, want %d", got, ts)
	}
}

func TestATurnOutlastsItsLocksByAThirdOfTheirTime(t *testing.T) {
	t.Parallel()
	first, n, _ := amidLargeCommit(t, 3*time.Second)
	began, second := first.now(), first.client().lockMany("n")
	var ended timestamp.TS
	committed := second.commitSoon(5*time.Second, func() {
		if ended == 0 && !n.host.replicas.locked(first.start) {
			ended = first.now()
		}
	})
	if took, rest := ended.Sub(began), first.oracle.Sub(ended); !committed || rest < took/4 || rest > took/2 {
		t.Errorf("the locks took %s, and %s later the next transaction has committed: %t", took, rest, committed)
	}
}

// iterCounter counts the iterators that commands open.
type iterCounter struct {
	engine.Engine
	iters int
}

func (c *iterCounter) Iter(b engine.Bounds) engine.Iterator { c.iters++; return c.Engine.Iter(b) }

func TestCommitsThatTheFeedHasOvertakenReadNothing(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	n := c.nodes[1]
	tx, other := c.client().lockMany("a"), c.client()
	ts := tx.commit("a", c.now())
	c.until("the feed has ended the locks", func() bool { return n.locks() == 0 })
	disk := &iterCounter{Engine: n.host.applier.txns.Engine}
	n.host.applier.txns.Engine = disk
	for i := 0; i < largeKeys; i += 17 {
		tx.commit(fmt.Sprintf("a%05d", i), ts)
	}
	if disk.iters > 0 {
		t.Errorf("the client's commits opened %d iterators", disk.iters)
	}

	// What is remembered speaks for no other key, transaction or timestamp.
	if tx.tryCommit("a-never-locked", ts) == nil || other.tryCommit("a00000", ts) == nil {
		t.Error("a commit of nothing has succeeded")
	}
	apart := n.submit(tx.commitOf("a00000", c.now()))
	c.until("the commit is answered", func() bool { return apart.done })
	if !errors.Is(apart.err, txn.ErrCommittedApart) {
		t.Errorf("a commit at another timestamp got %v, %v", apart.reply, apart.err)
	}
}

func TestANewLeaderKnowsThatALargeTransactionHasBeenWaitingForItsTurn(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	honest := c.client()
	honest.ttl = 3 * time.Second
	honest.lockMany("a")
	if honest.commitSoon(4*time.Second, c.keepTurn()) {
		t.Fatal("it has not had to wait")
	}
	c.lead("a", 2)
	check := &kvrpcpb.CheckTxnStatusRequest{PrimaryKey: []byte("a"), LockTs: uint64(honest.start), CurrentTs: uint64(c.now())}
	if status := c.call(txn.CheckStatus(check)).(*kvrpcpb.CheckTxnStatusResponse); status.LockTtl == 0 {
		t.Fatalf("it has been rolled back: %v", status)
	}
}
