package replica

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// newSteadyRig returns a rig whose stores count as busy, and its one leader.
func newSteadyRig(t *testing.T) (*rig, *replica) {
	c := newRig(t, 3)
	c.nodes[1].host.limits.PromptRanges = 0
	c.put("first")
	c.run(time.Second)
	r := c.nodes[1].replica("")
	if !r.leadsSteadily() {
		t.Fatal("the leader of a calm range is not steady")
	}
	return c, r
}

// acksKnownToRaft counts the replicas that Raft has been told have the whole log.
func acksKnownToRaft(r *replica) (n int) {
	r.group.node.WithProgress(func(_ uint64, _ raft.ProgressType, p tracker.Progress) {
		if p.Match == r.log.Last() {
			n++
		}
	})
	return n
}

func TestOnlyTheSecondAcknowledgementVisitsRaftAndItCommitsAtOnce(t *testing.T) {
	t.Parallel()
	c, r := newSteadyRig(t)
	for _, order := range [][]int{{1, 2, 3}, {1, 3, 2}, {2, 1, 3}, {2, 3, 1}, {3, 1, 2}, {3, 2, 1}} {
		for _, n := range c.running() {
			n.diskHeld = true
		}
		a := c.nodes[1].submit(c.client().prewrite(fmt.Sprint(order)))
		c.settle()
		for i, store := range order {
			c.nodes[store].diskHeld = false
			c.settle()
			if known, want := acksKnownToRaft(r), []int{0, 2, 2}[i]; known != want || a.done != (i > 0) {
				t.Fatalf("after the syncs of %v, Raft knows of %d, want %d, and the write's being done is %t", order[:i+1], known, want, a.done)
			}
		}
	}
	c.run(heartbeatInterval)
	if acksKnownToRaft(r) != 3 || r.log.Bytes != 0 {
		t.Fatalf("after a heartbeat Raft knows of %d acknowledgements, and the log keeps %d bytes", acksKnownToRaft(r), r.log.Bytes)
	}
}

func TestTheFollowersOfABusyStoreApplyAtHeartbeatsAndNeverFallFarBehind(t *testing.T) {
	t.Parallel()
	c, r := newSteadyRig(t)
	c.put("busy")
	c.run(TickInterval)
	follower := c.nodes[2].replica("")
	before := follower.applied
	if c.put("a"); follower.applied != before || follower.log.Last() != r.log.Last() {
		t.Fatalf("between heartbeats the follower went from %d to %d, of %d", before, follower.applied, follower.log.Last())
	}
	for i := range maxAppendsInFlight {
		if c.put(fmt.Sprint(i)); r.applied-follower.applied > maxAppendsInFlight {
			t.Fatalf("the follower has applied %d of %d", follower.applied, r.applied)
		}
	}
	if c.run(heartbeatInterval); follower.applied != r.applied {
		t.Fatalf("after a heartbeat the follower has applied %d of %d", follower.applied, r.applied)
	}
}
