package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangefeed/rangefeed/internal/store/peers"
)

func TestAVoterThatTakesItselfForALearnerLearnsBetterFromACandidate(t *testing.T) {
	t.Parallel()
	c := newRig(t, 4)
	c.order("k", addLearner(4))
	c.put("k")
	c.run(time.Second)
	c.link(1, 3).cut, c.link(2, 1).cut = true, true
	c.begin("k", enterJoint(1, 2, 4))
	c.settle()
	// Only the learner gets one more entry, and only store 2 hears of the commit.
	c.link(1, 2).cut = true
	c.nodes[1].submit(c.client().prewrite("other"))
	c.settle()
	r := c.nodes[2].replica("k")
	c.nodes[2].host.replicas.stepRaft(r, &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(r.lead), Term: new(r.term), Commit: new(r.log.Last())})
	c.nodes[1].losePower(0) // For good.
	c.heal()
	c.put("k")
}

func TestASnapshotDoesNotSkipASplitThatIsInTheLog(t *testing.T) {
	t.Parallel()
	for _, missed := range []struct {
		terms, splitsInEach int
		delta               bool
	}{{0, 0, false}, {1, 20, false}, {20, 1, false}, {0, 0, true}, {1, 20, true}, {20, 1, true}} {
		c := newRig(t, 3)
		kept := c.put("z")
		c.run(time.Second)
		follower := c.nodes[2]
		r := follower.replica("a")
		before := r.log.Last()
		c.begin("y", c.splitAt("y"))
		c.until("the split is in its log", func() bool { return r.log.Last() > before })
		c.isolate(2)
		c.put("a")
		for term := range missed.terms {
			for i := range missed.splitsInEach {
				c.order("a", c.splitAt(string(rune('x'-term-i))))
			}
			c.lead("a", 4-c.leader("a").id)
		}
		leader := c.leader("a")
		leader.host.fifth = func() bool { return missed.delta }
		snapshot := leader.host.OpenSnapshot(c.transferOf(leader, "a", 2))
		if c.must(follower.install(snapshot)); follower.replica("z") == nil || !slices.Contains(follower.versions("z"), kept) {
			t.Errorf("%+v: the follower acknowledged the split, and then threw the new range away", missed)
		}
		if named := len(snapshot.Header.Image.Splits); named > max(missed.terms, 1) {
			t.Errorf("%+v: the snapshot names %d splits", missed, named)
		}
	}
}

// transferOf lets a leader open a snapshot for a store, even one that it has given up on.
func (c *rig) transferOf(leader *node, key string, store uint64) Transfer {
	r := leader.replica(key)
	leader.host.peers.Get(store).Suspected = false
	return Transfer{Range: r.rangeID, To: r.desc.ReplicaOn(store), term: r.term}
}

func TestAMergeEmptiesTheListOfSplits(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.split("m")
	c.order("a", c.mergeWith("z"))
	if splits := c.nodes[1].replica("a").splits; splits != nil {
		t.Fatalf("every replica has applied %v", splits)
	}
}

func TestADeposedLeaderStepsDownForACandidateThatItHasNeverHeardOf(t *testing.T) {
	t.Parallel()
	c := newRig(t, 5)
	c.move("k", 3, 4)
	c.isolate(1)
	c.link(1, 5).cut, c.link(5, 1).cut = true, true
	c.replace(c.nodes[1], "k")
	c.lead("k", 2)
	c.move("k", 4, 5)
	// Store 1 still takes the voters for 1, 2 and 4, of which it can reach none.
	c.nodes[2].losePower(0)
	c.heal()
	c.until("it steps down", func() bool { return c.nodes[1].replica("k").leader == nil })
	c.put("k")
}

func TestALateSnapshotDoesNotMakeAReplicaFollowADeadLeader(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	leader, follower := c.nodes[1], c.nodes[2]
	r := follower.replica("k")
	c.link(1, 2).cut = true
	c.put("k")
	late := leader.host.OpenSnapshot(Transfer{Range: r.rangeID, To: r.id, term: r.term})
	leader.losePower(0)
	c.isolate(3)
	c.run(2 * peers.SuspectAfter)
	c.must(follower.install(late))
	if r.lead != 0 {
		t.Fatal("it follows a store that it has given up on, and will never suspect again")
	}
}

func TestALateAppendDoesNotMakeAReplicaFollowALeaderThatItHasGivenUpOn(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	leader := c.nodes[1]
	for _, l := range []*link{c.link(2, 1), c.link(3, 1), c.link(2, 3), c.link(3, 2)} {
		l.cut = true
	}
	c.run(peers.SuspectAfter/2 + 2*TickInterval) // Its frames now say that it is deaf, and do not count as life.
	leader.clockStopped = true
	c.until("both give up on it", func() bool { return c.nodes[2].host.peers.Get(1).Suspected && c.nodes[3].host.peers.Get(1).Suspected })
	leader.submit(c.client().prewrite("other"))
	c.settle()
	leader.losePower(0) // For good.
	c.heal()
	c.put("k")
}

func TestAStoreListsABoundedNumberOfRangesWithoutALeader(t *testing.T) {
	t.Parallel()
	for _, row := range []struct{ padding, splits, least, most int }{{0, maxListedLeaderless, maxListedLeaderless, maxListedLeaderless}, {2000, 20, 16, 17}} {
		c := newRig(t, 3)
		for i := row.splits; i > 0; i-- {
			c.order("a", c.splitAt(fmt.Sprintf("k%03d%s", i, strings.Repeat("k", row.padding))))
		}
		c.run(time.Second)
		if listed := c.nodes[3].host.Stats().Leaderless; len(listed) > 0 {
			t.Errorf("every range has a leader, and it lists %d", len(listed))
		}
		c.isolate(3)
		c.run(5 * time.Second)
		if got := len(c.nodes[3].host.Stats().Leaderless); got < row.least || got > row.most {
			t.Errorf("%+v: it lists %d", row, got)
		}
	}
}

func TestALeaderThatLosesItsQuorumBeforeItsFirstCommitListsItsRange(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.run(time.Second)
	c.isolate(1)
	var elected *node
	c.until("another store is elected", func() bool {
		for _, n := range c.nodes[2:] {
			if n.replica("a").leader != nil {
				elected = n
			}
		}
		return elected != nil
	})
	c.isolate(elected.id)
	c.run(5 * time.Second)
	if listed := elected.host.Stats().Leaderless; len(listed) != 1 {
		t.Errorf("it has never served its range, and lists %v", listed)
	}
	c.heal()
	c.run(5 * time.Second)
	if listed := elected.host.Stats().Leaderless; len(listed) != 0 {
		t.Errorf("the range has a quorum again, and it lists %v", listed)
	}
}
