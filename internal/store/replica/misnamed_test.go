package replica

import (
	"testing"
	"time"
)

// These tests are of clients that break the protocol. They may lose their own writes,
// but must not hold the feed or make it lie.

// lockUnder locks key with a primary of its own.
func (t *client) lockUnder(primary, key string) {
	t.Helper()
	t.primary = primary
	t.lock(key)
}

func TestLocksThatNameEachOtherAsPrimaryDoNotHoldTheFeed(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.split("m")
	c.lead("z", 2)
	ring := c.client()
	ring.lockUnder("z", "a")
	ring.lockUnder("a", "z")
	after := c.now()
	c.nodes[1].passes("a", after)
	c.nodes[2].passes("z", after)
}

func TestALockThatNamesASecondaryGoesAlone(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	n, chain := c.nodes[1], c.client().lock("a", "b")
	chain.lockUnder("b", "c")
	n.passes("c", c.now())
	commit := chain.commit("a", c.now())
	if n.passes("b", commit); !n.sent("b", commit) || n.sent("c", commit) {
		t.Fatalf("the feed has %v", n.changes)
	}
}

func TestTwoTransactionsWithOneStartEachFollowTheirOwnPrimary(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	n, twins := c.nodes[1], c.client().lock("a", "b")
	twins.lockUnder("x", "x")
	twins.lock("y")
	first := twins.commit("a", c.now())
	n.passes("b", first)
	second := twins.commit("x", c.now())
	if n.passes("y", second); !n.sent("b", first) || !n.sent("y", second) {
		t.Fatalf("the feed has %v", n.changes)
	}
}

func TestAClientThatKeepsRetryingWithStaleTimestampsDoesNotHoldTheFeed(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	n, stubborn, stale := c.nodes[1], c.client().lock("k"), c.now()
	for range 100 {
		c.run(3 * TickInterval)
		if stale++; c.oracle.Sub(stale) > 200*time.Millisecond && stubborn.tryCommit("k", stale).GetCommitTsExpired() == nil {
			t.Fatal("it committed")
		}
	}
	if lag := c.oracle.Sub(n.resolved("k")); lag > 300*time.Millisecond {
		t.Fatalf("it holds the feed %s back", lag)
	}
}
