package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/store/admission"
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
	n.host.limits.Admission, n.host.queue = limits, admission.NewQueue(limits, n.host.refuse)
}

func TestLargeTransactionsThatCommitTogetherHoldTheFeedOneAtATime(t *testing.T) {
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

func TestWhoWaitsForALargeTransactionsTurn(t *testing.T) {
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
	c := newRig(t, 3)
	honest := c.client().lockMany("a")
	if !honest.commitSoon(12*time.Second, c.keepTurn()) {
		t.Fatal("it is still waiting for its turn")
	}
}

// TiKV's Go client gives a few thousand small rows three seconds, and sends no heartbeats for them.
func TestALargeTransactionDoesNotExpireWhileItWaitsForItsTurn(t *testing.T) {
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
