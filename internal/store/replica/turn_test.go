package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/store/admission"
	"github.com/rangefeed/rangefeed/internal/store/txn"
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
