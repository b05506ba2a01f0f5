package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/store/txn"
)

// locks counts those of the node's replicas.
func (n *node) locks() (locks int) {
	n.host.replicas.each(func(r *replica) {
		for _, h := range r.table.Holders() {
			locks += h.Locks()
		}
	})
	return locks
}

// Half of the clients die after their prewrites, and half after their primary's commit.
func TestInterleavedLargeTransactionsHaveOneHolderEachAndEveryTurnIsBounded(t *testing.T) {
	t.Parallel()
	const writers, keys, batch = 8, 20_000, 250
	c := newRig(t, 3)
	n := c.nodes[1]
	n.host.quota.Limit.Keys = writers * keys
	key := func(w, i int) string { return fmt.Sprintf("k%06d", i*writers+w) }
	// boundedUntil fails if a turn takes or ends more locks than its budget pays for.
	boundedUntil := func(what string, done func() bool) {
		before := n.locks()
		c.until(what, func() bool {
			locks := n.locks()
			if moved := max(locks-before, before-locks); applyWork(moved, 0) > 3*c.limits.Admission.TurnWork {
				t.Fatalf("one turn moved %d locks, while waiting until %s", moved, what)
			}
			before = locks
			return done()
		})
	}

	var clients []*client
	for w := range writers {
		clients = append(clients, c.client())
		clients[w].primary = key(w, 0)
	}
	var answers []*answer
	for from := 0; from < keys; from += batch {
		for w, tx := range clients {
			req := &kvrpcpb.PrewriteRequest{PrimaryLock: []byte(tx.primary), StartVersion: uint64(tx.start), MinCommitTs: uint64(tx.start + 1), LockTtl: 1000}
			for i := range batch {
				req.Mutations = append(req.Mutations, &kvrpcpb.Mutation{Key: []byte(key(w, from+i))})
			}
			answers = append(answers, n.submit(txn.Prewrite(req)))
		}
	}
	boundedUntil("the prewrites end", func() bool { return !slices.ContainsFunc(answers, func(a *answer) bool { return !a.done }) })
	c.split(key(0, keys/2))
	for _, each := range c.running() {
		left, right := each.replica("a").table.Holders(), each.replica("z").table.Holders()
		if len(left) != writers || len(right) != writers || each.locks() != writers*keys {
			t.Fatalf("store %d has %d locks, in %d and %d holders", each.id, each.locks(), len(left), len(right))
		}
	}

	for _, tx := range clients[:writers/2] {
		tx.commit(tx.primary, c.now())
	}
	boundedUntil("the locks are gone", func() bool {
		if lag := c.oracle.Sub(min(n.resolved("a"), n.resolved("z"))); lag > time.Second {
			t.Fatalf("the feed is %s behind", lag)
		}
		return n.locks() == 0
	})
	if stats := n.host.Stats(); len(n.changes) != writers/2*keys || stats.Pushes > writers*uint64(n.host.clock.Now/TickInterval) {
		t.Fatalf("%d changes were sent, after %d pushes in %s", len(n.changes), stats.Pushes, n.host.clock.Now)
	}
}
