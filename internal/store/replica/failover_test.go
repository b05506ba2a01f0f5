package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/store/peers"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// manyRanges splits the rig's range into n more, and returns a key of each.
func (c *rig) manyRanges(n int) (keys []string) {
	for i := range n {
		keys = append(keys, fmt.Sprintf("k%03d", i))
	}
	c.split(keys...)
	return keys
}

// timeToReplace returns how long it takes until other stores lead all the keys.
func (c *rig) timeToReplace(old *node, keys ...string) time.Duration {
	began := c.oracle
	for _, key := range keys {
		c.replace(old, key)
	}
	return c.oracle.Sub(began)
}

func TestASteadyPeerIsMissedSoonAndOneThatStuttersIsGivenTime(t *testing.T) {
	t.Parallel()
	for _, stutters := range []bool{false, true} {
		c := newRig(t, 3)
		c.run(2 * peers.SilenceMemory)
		if stutters {
			c.link(1, 2).held, c.link(1, 3).held = true, true
			c.run(peers.MinSuspectAfter - TickInterval)
			c.heal()
			c.run(time.Second)
		}
		c.isolate(1)
		if took := c.timeToReplace(c.nodes[1], "k"); took < peers.MinSuspectAfter || stutters != (took >= peers.SuspectAfter) || took > peers.SuspectAfter+2*TickInterval {
			t.Errorf("with stutters=%v the leader was replaced after %s", stutters, took)
		}
	}
}

// The vote brings the news of a commit, which Raft takes only as a follower.
func TestACandidateThatLearnsOfACommitFromAVoterStillWinsAtOnce(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	keys := c.manyRanges(20)
	for _, key := range keys {
		c.put(key)
	}
	c.link(1, 2).cut = true
	c.run(2 * heartbeatInterval)
	c.nodes[1].losePower(0)
	c.nodes[2].host.Suspect(1)
	c.nodes[3].host.Suspect(1)
	if took := c.timeToReplace(c.nodes[1], keys...); took > 2*TickInterval {
		t.Fatalf("the elections took %s", took)
	}
}

func TestTwoCandidatesAtOnceDoNotSplitTheVote(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.run(time.Second)
	c.nodes[1].losePower(0)
	for _, n := range c.running() {
		n.host.Suspect(1)
		n.replica("k").campaignAt = n.host.clock.Now
	}
	if took := c.timeToReplace(c.nodes[1], "k"); took > 2*TickInterval {
		t.Fatalf("the election took %s", took)
	}
}

func TestACandidateThatWasIgnoredWinsAsSoonAsItsRivalStands(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.run(time.Second)
	c.nodes[1].losePower(0)
	ranked := slices.DeleteFunc(c.nodes[2].replica("k").ranking(), func(id uint64) bool { return pb.StoreOf(id) == 1 })
	c.nodes[pb.StoreOf(ranked[0])].host.Suspect(1)
	c.run(TickInterval) // The other still has faith in the leader, and ignores it.
	c.nodes[pb.StoreOf(ranked[1])].host.Suspect(1)
	if took := c.timeToReplace(c.nodes[1], "k"); took > rankStep+2*TickInterval {
		t.Fatalf("the election took %s", took)
	}
}

func TestATransferRightAfterAChangeOfMembersDoesNotTimeOut(t *testing.T) {
	t.Parallel()
	c := newRig(t, 4)
	leader := c.nodes[1]
	before := leader.replica("k").log.Last()
	added := c.begin("k", &pb.StepRequest{Step: &pb.StepRequest_AddLearner{AddLearner: 4}})
	c.until("store 2 has the entry", func() bool { return c.nodes[2].replica("k").log.Last() > before })
	c.link(1, 2).held = true // So it hears of the commit and of the transfer in one turn.
	c.until("it is committed", func() bool { return *added != nil })
	c.begin("k", transferTo(2))
	c.settle()
	c.heal()
	if took := c.timeToReplace(leader, "k"); took > 2*TickInterval {
		t.Fatalf("the transfer took %s", took)
	}
}

// away returns keys whose ranges were written while store 3 was cut off, and heals the cut.
func (c *rig) away() []string {
	keys := c.manyRanges(50)
	c.nodes[1].host.limits.CatchUpBytes = 1
	c.isolate(3)
	c.run(time.Second)
	c.link(1, 3).cut, c.link(1, 3).held = false, true
	for range 3 {
		for _, key := range keys {
			c.put(key)
		}
	}
	appends := 0
	for _, encoded := range c.link(1, 3).frames {
		frame, _ := peers.DecodeFrame(encoded)
		appends += len(frame.Messages)
	}
	if appends > len(keys) {
		c.Fatalf("a suspected peer was sent %d messages for %d ranges", appends, len(keys))
	}
	c.link(1, 3).frames = nil
	c.heal()
	return keys
}

func TestAPeerThatReturnsHearsAtOnceWhoLeadsAndCatchesUpByDegrees(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	keys, n := c.away(), c.nodes[3]
	c.run(10 * TickInterval)
	current := 0
	for _, key := range keys {
		if n.replica(key).lead == 0 {
			t.Fatalf("it does not know who leads %s", key)
		}
		if len(n.versions(key)) == 3 {
			current++
		}
	}
	if current == 0 || current > 12 {
		t.Fatalf("after ten ticks, %d ranges have caught up", current)
	}
	if c.run(2 * time.Second); len(n.versions(keys[len(keys)-1])) != 3 || n.host.Stats().Campaigns > 0 {
		t.Fatalf("it has %v, after %d campaigns", n.versions(keys[len(keys)-1]), n.host.Stats().Campaigns)
	}
}

func TestARangeThatNeedsAReturningPeerDoesNotWaitItsTurn(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	keys := c.away()
	c.run(2 * TickInterval)
	c.nodes[2].losePower(0)
	c.nodes[1].host.Suspect(2)
	began := c.oracle
	if c.put(keys[len(keys)-1]); c.oracle.Sub(began) > 2*TickInterval {
		t.Fatalf("a write took %s", c.oracle.Sub(began))
	}
}
