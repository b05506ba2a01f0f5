package replica

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/peers"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// lose is control's word that a store's disk is lost.
func (c *rig) lose(store uint64) {
	for _, n := range c.running() {
		n.host.SetLostStores(func(id uint64) bool { return id == store })
	}
}

func (n *node) restart() { n.restartFrom(n.disk.Crash(0)) }

// No vote is cast here. Store 1 was rightly elected, and needs only an acknowledgement or support.
func TestAnOldDiskDoesNotFollowALeaderThatItHasHelpedToDepose(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.run(time.Second)
	deposed, old := c.nodes[1], c.nodes[2].disk.Crash(0)
	deposed.clockStopped = true
	c.isolate(1)
	c.until("it has a successor", func() bool { return c.nodes[2].leads("k") || c.nodes[3].leads("k") })
	commit := c.put("k")
	c.nodes[3].losePower(0)
	c.nodes[2].restartFrom(old)
	c.heal()
	deposed.clockStopped = false
	if c.run(10 * time.Second); deposed.resolved("k") >= commit {
		t.Fatalf("store 1 has resolved the key to %d, without its commit at %d", deposed.resolved("k"), commit)
	}
	c.nodes[3].start()
	c.neverAnswersWithout("k", commit)
}

// Store 3 and the old disk agree on who the voters are, and the third of those has nothing to say against it.
func TestARecoveryPeerWhoseReplicaHasBeenDestroyedDoesNotVouch(t *testing.T) {
	t.Parallel()
	c := newRig(t, 5)
	c.run(time.Second)
	old := c.nodes[2].disk.Crash(0)
	c.isolate(3)
	c.move("k", 3, 4)
	c.lead("k", 4)
	c.move("k", 1, 5)
	commit := c.put("k")
	c.until("store 1 has no replica", func() bool { return c.nodes[1].replica("k") == nil })
	c.nodes[4].losePower(0)
	c.nodes[5].losePower(0)
	c.nodes[1].host.peers.Get(2).Synced = 0 // As if it had restarted, or the count had been outgrown.
	c.nodes[2].restartFrom(old)
	c.heal()
	c.neverAnswersWithout("k", commit)
}

func TestALeaderCatchesAnOldDiskWhoseCountHasOutgrownTheSetback(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	commit, setBack := c.commitWithoutStore3("k")
	c.isolate(2)
	setBack()
	for range 100 {
		c.nodes[2].host.storage.disk.Sync()()
	}
	c.nodes[2].restart()
	c.heal()
	c.until("it is told", func() bool { return c.nodes[2].behind })
	c.nodes[2].losePower(0)
	c.neverAnswersWithout("k", commit)
}

// This is the rule's price.
func TestARestartWhileAnotherStoreIsDownWaitsUntilThatReturnsOrIsLost(t *testing.T) {
	t.Parallel()
	for _, returns := range []bool{true, false} {
		c := newRig(t, 3)
		c.nodes[3].losePower(0)
		c.put("a")
		c.nodes[2].restart()
		write := c.nodes[1].submit(c.client().prewrite("b"))
		if c.run(time.Minute); write.done && write.err == nil {
			t.Fatal("it did not wait")
		}
		if returns {
			c.nodes[3].start()
		} else {
			c.lose(3)
		}
		c.put("c")
	}
}

func TestARestartAfterARepairWaitsForNobodyWhoIsDown(t *testing.T) {
	t.Parallel()
	c := newRig(t, 4)
	c.nodes[3].losePower(0)
	c.nodes[4].restart() // It never hears from store 3.
	c.run(time.Second)
	c.move("k", 3, 4)
	c.nodes[2].restart()
	c.run(time.Second)
	c.nodes[1].losePower(0)
	c.put("k")
}

// Store 2 cannot know that it never had the new range, but store 1 has told it so beforehand.
func TestAStoreThatRestartedLongAgoVotesForANewRangeThoughItsLeaderIsDown(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.nodes[2].restart()
	c.run(time.Second)
	c.isolate(2)
	c.split("m")
	commit := c.put("z")
	c.nodes[1].losePower(0)
	c.nodes[3].restart() // It has no log left, so store 2 gets snapshots.
	c.nodes[3].host.SetLostStores(func(store uint64) bool { return store == 1 })
	c.heal()
	if c.put("y"); !slices.Contains(c.nodes[2].versions("z"), commit) {
		t.Fatal("it lacks the commit")
	}
}

func TestAnEmptyReplicaKeepsItsProofWhileItsSnapshotIsOnTheWay(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.isolate(2)
	c.split("m")
	n := c.nodes[2]
	n.restart()
	id, leader := c.nodes[1].replica("z").rangeID, c.nodes[1]
	r := n.host.remover.findOrCreate(id, leader.replica("z").desc.ReplicaOn(2))
	r.rejoin.Rejoined = true
	c.run(2 * emptyLife)
	if !r.gone || !n.host.remover.findOrCreate(id, r.id).rejoin.Rejoined {
		t.Fatal("it would refuse every snapshot that takes long")
	}
}

// forgetCounts leaves only the logs to give an old disk away, as after a restart of the recovery peers.
func (c *rig) forgetCounts() {
	for _, n := range c.running() {
		for _, p := range n.host.peers.All() {
			p.Synced = 0
		}
	}
}

// The leader of that term may have lost its entries in a power cut, so no log need show that it had one.
func TestAnOldDiskCastsNoVoteInATermInWhichItMayHaveVoted(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.run(time.Second)
	n := c.nodes[2]
	old := n.disk.Crash(0)
	c.lead("k", 3)
	winner, rival := c.nodes[3].replica("k"), c.nodes[1].replica("k")
	c.nodes[1].restart()
	c.nodes[3].restart()
	n.restartFrom(old)
	c.forgetCounts()
	r := n.replica("k")
	c.until("it has heard its recovery peers", func() bool { return r.rejoin.Rejoined })
	n.host.inbox.receive(&peers.Message{Range: r.rangeID, To: r.id, From: rival.id, RaftType: raftpb.MsgVote, Term: winner.term, LogTerm: winner.term, Index: winner.log.Last()})
	if n.host.driver.drainOne(r); r.term != winner.term || r.vote == rival.id {
		t.Fatalf("it helped to elect store 3 in term %d, and now votes for store %d in term %d", winner.term, pb.StoreOf(r.vote), r.term)
	}
}

// The recovery peers have answered for the parent alone, which says nothing of what the new range has done since.
func TestARangeThatAnOldDiskSplitsOffAgainAsksItsOwnRecoveryPeers(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.run(time.Second)
	peer, n := c.nodes[1], c.nodes[2]
	c.begin("m", c.splitAt("m"))
	c.until("store 2 has synced the split", func() bool {
		_, split := n.host.pendingSplit(n.replica("a"))
		return split != nil && n.disk.Unsynced() == 0 && n.sync == nil
	})
	old := n.disk.Crash(0)
	c.run(time.Second)
	c.link(1, 3).cut = true
	commit := c.put("z")
	peer.restart()
	n.restartFrom(old)
	c.heal()
	c.forgetCounts()
	c.until("it has heard its recovery peers", func() bool { return n.replica("a").rejoin.Rejoined })
	if n.replica("a") != n.replica("z") {
		t.Fatal("it has split already, so nothing is tested")
	}
	peer.losePower(0)
	c.neverAnswersWithout("z", commit)
	if n.behind || c.leader("a") == nil {
		t.Fatal("the parent has not gone on, so nothing is tested")
	}
}

// Store 1 has seen the count that store 2 has lost, but by then they share no range. When they
// next meet, store 2 holds one of only two copies.
func TestALateCountDoesNotRetireAStoreThatHasCaughtUp(t *testing.T) {
	t.Parallel()
	c := newRig(t, 4)
	c.lead("k", 3)
	c.move("k", 1, 4)
	c.run(2 * upkeepInterval)
	n := c.nodes[2]
	c.nodes[1].host.peers.Get(2).Synced += 100
	n.restart()
	c.run(2 * upkeepInterval)
	c.put("a")
	n.restart()
	c.nodes[1].host.peers.Activate(n.replica("k").id)
	if c.run(time.Second); n.behind {
		t.Fatal("it gives up data that is as good as any")
	}
}

func TestAStoreSaysWhomItWaitsForAndAsksNoFasterThanItIsAnswered(t *testing.T) {
	t.Parallel()
	const ranges = 20
	c := newRig(t, 3)
	c.manyRanges(ranges)
	n := c.nodes[2]
	n.restart()
	c.link(2, 3).held = true
	c.run(peers.SuspectAfter - 2*TickInterval)
	asked := 0
	for _, encoded := range c.link(2, 3).frames {
		frame, err := peers.DecodeFrame(encoded)
		c.must(err)
		asked += len(slices.DeleteFunc(frame.Messages, func(m peers.Message) bool { return m.Kind != peers.KindRejoinQuery }))
	}
	stats := n.host.Stats()
	if asked != stats.Replicas {
		t.Errorf("its %d replicas have asked store 3 %d times", stats.Replicas, asked)
	}
	if one, three := stats.Peers[0], stats.Peers[1]; one.WaitingReplicas != 0 || three.WaitingReplicas != uint64(stats.Replicas) {
		t.Errorf("its %d replicas wait for %v", stats.Replicas, stats.Peers)
	}
	c.heal()
	c.run(time.Second)
	if peers := n.host.Stats().Peers; slices.ContainsFunc(peers, func(p *pb.PeerStats) bool { return p.WaitingReplicas > 0 }) {
		t.Errorf("it still waits for %v", peers)
	}
}

// Store 2 has caught up on the left range, but has forgotten that it ever had the right one. If it took
// that to have moved on, it would end the merge, and nobody would be left to thaw it.
func TestAnOldDiskThatLacksTheRightRangeOfAMergeDoesNotLeaveItFrozen(t *testing.T) {
	t.Parallel()
	c := newRig(t, 4)
	c.split("m")
	c.move("z", 2, 4)
	c.run(2 * saveInterval)
	n := c.nodes[2]
	old := n.disk.Crash(0)
	c.move("z", 4, 2)
	c.withheld = n.replica("z").rangeID
	c.begin("a", c.mergeWith("z"))
	c.until("the right range is frozen", func() bool { return c.nodes[1].replica("z").frozen })
	c.nodes[1].restart()
	c.nodes[3].restart()
	n.restartFrom(old)
	c.forgetCounts()
	c.until("it has the merge", func() bool { return n.replica("a").merge != nil })
	if leader := c.replace(nil, "a"); leader != n {
		c.until("it may lead", func() bool { return leader.host.replication.caughtUp(leader.replica("a"), n.replica("a").id) })
		leader.host.replication.transfer(leader.replica("a"), n.replica("a").id) // As a store that is stopping or slow would.
	}
	c.until("it leads or is told", func() bool { return n.leads("a") || n.behind })
	if c.run(2 * TickInterval); n.behind {
		n.losePower(0)
	}
	c.withheld = 0
	if c.run(5 * time.Second); c.leader("z").replica("z").frozen {
		t.Fatal("the right range stays frozen, and holds the checkpoint for ever")
	}
	c.put("z")
}

// moveAsControlWould returns the counts that control has recorded for the move. It calls eachTurn as it goes.
func (c *rig) moveAsControlWould(key string, from, to uint64, eachTurn func()) map[uint64]uint64 {
	order := func(req *pb.StepRequest) *pb.StepResponse {
		response := c.begin(key, req)
		c.until("the step ends", func() bool { eachTurn(); return *response != nil })
		return *response
	}
	recorded := map[uint64]uint64{}
	order(addLearner(to))
	order(enterJoint(append(slices.DeleteFunc([]uint64{1, 2, 3}, func(id uint64) bool { return id == from }), to)...))
	for _, count := range order(&pb.StepRequest{Step: leaveJoint().Step}).Counts {
		recorded[count.Store] = count.Synced
	}
	if c.leader(key).replica(key).desc.Joint() {
		order(leaveJoint())
	}
	c.order(key, removal(from))
	return recorded
}

// The range is on stores 2, 3 and 4, and only one of those disks is bad. Store 3 has missed the whole move. Store 2 starts from
// the oldest disk that control would admit, which does not know that the move was committed.
func TestAnOldDiskLosesNoCommitThoughAStoreThatTheRangeHasLeftIsLost(t *testing.T) {
	t.Parallel()
	c := newRig(t, 4)
	c.lead("k", 2)
	c.run(time.Second)
	c.isolate(3)
	n, copies := c.nodes[2], map[uint64]*engine.Memory{}
	recorded := c.moveAsControlWould("k", 1, 4, func() {
		if copies[n.host.peers.Self.Synced] == nil {
			copies[n.host.peers.Self.Synced] = n.disk.Crash(0)
		}
	})
	commit := c.put("k")
	c.nodes[1].losePower(0)
	c.nodes[4].losePower(0)
	n.restartFrom(copies[max(recorded[2], slices.Min(slices.Collect(maps.Keys(copies))))])
	c.lose(1)
	c.heal()
	c.forgetCounts()
	c.neverAnswersWithout("k", commit)

	c.nodes[4].start()
	c.forgetCounts()
	if c.run(5 * time.Second); !slices.Contains(c.replace(nil, "k").versions("k"), commit) {
		t.Error("the commit is gone")
	}
}

// Control has recorded stores 1 and 3, so store 2 may start from before the move. Store 3 has the move in its log, and must say so.
func TestARecoveryPeerNamesTheMembersOfAMoveThatItHasYetToApply(t *testing.T) {
	t.Parallel()
	c := newRig(t, 4)
	c.lead("k", 2)
	c.run(time.Second)
	old, peer := c.nodes[2].disk.Crash(0), c.nodes[3]
	c.moveAsControlWould("k", 1, 4, func() {
		if peer.host.proposedJoint(peer.replica("k")) != nil {
			c.link(2, 3).cut, c.link(2, 3).frames = true, nil
		}
	})
	if peer.replica("k").desc.Joint() || peer.host.proposedJoint(peer.replica("k")) == nil {
		t.Fatal("store 3 was to have the move in its log only")
	}
	commit := c.put("k")
	c.nodes[1].losePower(0)
	c.nodes[4].losePower(0)
	c.nodes[2].restartFrom(old)
	c.lose(1)
	c.heal()
	c.forgetCounts()
	c.neverAnswersWithout("k", commit)
}

// If the recovery peer's disk were now set back too, the commit would be gone, so control must begin a timeline.
func TestAStoreSaysWhichPeerHasWhatItsOldDiskStillLacks(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	_, setBack := c.commitWithoutStore3("k")
	n, independent := c.nodes[2], map[uint64]bool{}
	report := func() {
		for _, p := range n.host.Stats().Peers {
			independent[p.StoreId] = p.Independent
		}
	}
	setBack()
	c.heal()
	c.forgetCounts()
	c.nodes[1].restart()
	c.forgetCounts()
	c.until("both have answered", func() bool { return n.replica("k").rejoin.Rejoined })
	if report(); independent[1] || !independent[3] {
		t.Errorf("only store 1 has the commit, and it is independent of %v", independent)
	}
	c.run(3 * time.Second)
	if report(); !independent[1] || !independent[3] {
		t.Errorf("it has caught up, and is independent of %v", independent)
	}
}

// Only the leader and the learner have the move. The learner's log is the longest that is left, but it never campaigns.
func TestAMoveThatWasNeverCommittedKeepsNoRestartedVoterFromElecting(t *testing.T) {
	t.Parallel()
	c := newRig(t, 4)
	c.lead("k", 3)
	c.order("k", addLearner(4))
	c.run(time.Second)
	restarted, learner := c.nodes[2], c.nodes[4]
	c.link(3, 1).cut, c.link(3, 2).cut = true, true
	c.begin("k", enterJoint(2, 3, 4))
	c.until("the learner has the move", func() bool { return learner.host.proposedJoint(learner.replica("k")) != nil })
	restarted.restart()
	c.link(3, 2).cut = false
	c.until("the leader has named it", func() bool { return restarted.replica("k").rejoin.HeardFrom(c.nodes[3].replica("k").id) })
	c.nodes[3].losePower(0)
	c.isolate(3)
	c.lose(3)
	c.put("k")
}

// Store 3 misses every move. Store 2 is the first that the range leaves, and starts from the oldest disk that control would admit.
// If the two elected a leader, it would commit an entry in the place of another, and could then serve without the commit.
func TestAStoreThatTheRangeHasLeftDoesNotUndoItsMoves(t *testing.T) {
	t.Parallel()
	for name, movesOn := range map[string]bool{"with an old disk that stayed": false, "with the loss of another that it has left": true} {
		t.Run(name, func(t *testing.T) {
			c := newRig(t, 5)
			c.run(time.Second)
			c.isolate(3)
			copies := map[[2]uint64]*engine.Memory{}
			recorded := c.moveAsControlWould("k", 2, 4, func() {
				for _, n := range c.nodes[1:3] {
					if at := [2]uint64{n.id, n.host.peers.Self.Synced}; copies[at] == nil {
						copies[at] = n.disk.Crash(0)
					}
				}
			})
			setBack := func(store uint64) { c.nodes[store].restartFrom(copies[[2]uint64{store, recorded[store]}]) }
			if movesOn {
				c.lead("k", 4)
				c.move("k", 1, 5)
			}
			commit := c.put("k")
			for _, store := range []uint64{1, 4, 5} {
				c.nodes[store].losePower(0)
			}
			if setBack(2); movesOn {
				c.lose(1)
			} else {
				setBack(1)
			}
			c.heal()
			c.forgetCounts()
			if c.run(5 * time.Second); c.leader("k") != nil {
				t.Fatal("no disk that has the commit is up, and a leader has been elected")
			}

			c.nodes[4].start()
			c.nodes[5].start()
			c.forgetCounts()
			if c.run(5 * time.Second); !slices.Contains(c.replace(nil, "k").versions("k"), commit) {
				t.Error("the commit is gone")
			}
		})
	}
}

// The incoming voter has the longest log, so the others wait for it. It takes itself for a learner, and never campaigns.
func TestAnIncomingVoterWithTheLongestLogLearnsOfItsMoveAfterAPowerCut(t *testing.T) {
	t.Parallel()
	c := newRig(t, 4)
	c.lead("k", 2)
	c.order("k", addLearner(4))
	c.run(time.Second)
	leader := c.nodes[2]
	c.link(1, 2).held, c.link(3, 2).held = true, true
	c.begin("k", enterJoint(1, 2, 4))
	c.settle()
	move := leader.replica("k").log.End()
	leader.diskHeld, c.link(2, 1).cut, c.link(2, 3).cut = true, true, true
	leader.submit(c.client().prewrite("j"))
	c.settle()
	for _, n := range c.running() {
		n.restart()
	}
	if end := leader.replica("k").log.End(); end != move || !move.Before(c.nodes[4].replica("k").log.End()) {
		t.Fatal("only store 4 was to have the last entry")
	}
	c.nodes[1].host.driver.learnCommit(c.nodes[1].replica("k"), move.Index, move.Term) // It alone had saved that.
	c.heal()
	c.put("k")
}

// Only a deposed leader has the move. It has been called off, and the learner is gone, but after the power cut no voter knows that.
func TestAMoveThatWasCalledOffKeepsNoRangeFromElectingAfterAPowerCut(t *testing.T) {
	t.Parallel()
	for name, oneIsLost := range map[string]bool{"when all return": false, "when the deposed leader is needed": true} {
		t.Run(name, func(t *testing.T) {
			c := newRig(t, 4)
			c.order("k", addLearner(4))
			c.run(time.Second)
			deposed, learner := c.nodes[1], c.nodes[4]
			c.isolate(1)
			c.begin("k", enterJoint(1, 2, 4))
			if c.settle(); deposed.host.proposedJoint(deposed.replica("k")) == nil {
				t.Fatal("store 1 was to have the move in its log")
			}
			c.replace(deposed, "k")
			c.run(time.Second)
			c.begin("k", removal(4))
			c.until("the learner is gone", func() bool { return learner.replica("k") == nil })
			learner.host.storage.disk.Sync()() // As its other ranges would have it do.
			for _, n := range c.running() {
				n.restart()
			}
			if oneIsLost {
				c.nodes[3].losePower(0)
				c.lose(3)
			}
			c.heal()
			c.put("k")
		})
	}
}

// A move from store 2 to store 4 is undone while store 3 is away, and before store 2's replica has been removed. Then store 4 and one
// that stayed start from the oldest disks that control would admit. Store 4 must know that it has been replaced.
func TestAStoreThatTheRangeHasLeftDoesNotUndoAMoveBackToAnEarlierVoter(t *testing.T) {
	t.Parallel()
	c := newRig(t, 4)
	c.beginMove("k", 2, 4)
	c.order("k", leaveJoint())
	c.run(time.Second)
	c.isolate(3)
	copies, recorded := map[[2]uint64]*engine.Memory{}, map[uint64]uint64{}
	order := func(req *pb.StepRequest) *pb.StepResponse {
		response := c.begin("k", req)
		c.until("the step ends", func() bool {
			for _, n := range c.running() {
				if at := [2]uint64{n.id, n.host.peers.Self.Synced}; copies[at] == nil {
					copies[at] = n.disk.Crash(0)
				}
			}
			return *response != nil
		})
		return *response
	}
	if order(enterJoint(1, 2, 3)).Refusal == invalid {
		c.order("k", removal(2))
		c.order("k", addLearner(2))
		order(enterJoint(1, 2, 3))
	}
	for _, count := range order(&pb.StepRequest{Step: leaveJoint().Step}).Counts {
		recorded[count.Store] = count.Synced
	}
	c.finishMove("k", 4)
	commit := c.put("k")
	c.nodes[2].losePower(0)
	for _, store := range []uint64{1, 4} {
		c.nodes[store].restartFrom(copies[[2]uint64{store, recorded[store]}])
	}
	c.heal()
	c.forgetCounts()
	if c.run(5 * time.Second); c.leader("k") != nil {
		t.Fatal("no disk that has the commit is up, and a leader has been elected")
	}

	c.nodes[2].start()
	c.forgetCounts()
	if c.run(5 * time.Second); !slices.Contains(c.replace(nil, "k").versions("k"), commit) {
		t.Error("the commit is gone")
	}
}

// overwriteStore2 commits a key with all three stores. It returns an earlier disk of store 2, from the same term. With rival,
// that has other entries in those places, one of which commits the key at another timestamp.
func (c *rig) overwriteStore2(key string, rival bool) (old *engine.Memory, commit timestamp.TS) {
	c.lead(key, 2)
	writer, n := c.client().lock(key), c.nodes[2]
	c.run(time.Second)
	c.isolate(2)
	if rival {
		n.submit(txn.Commit(&kvrpcpb.CommitRequest{StartVersion: uint64(writer.start), CommitVersion: uint64(c.now()), Keys: [][]byte{[]byte(key)}}))
		for _, other := range []string{"a", "b", "c", "d"} {
			n.submit(c.client().prewrite(other))
		}
	}
	leading := c.replace(n, key).replica(key)
	n.host.inbox.receive(&peers.Message{Range: leading.rangeID, To: n.replica(key).id, From: leading.id, Term: leading.term, RaftType: raftpb.MsgHeartbeat})
	c.run(time.Second)
	n.host.storage.disk.Sync()()
	old = n.disk.Crash(0)
	c.heal()
	commit = writer.commit(key, c.now())
	c.run(time.Second)
	return old, commit
}

// neverHasAnother waits until a store has a commit, and checks at every turn that it has no other of that key.
func (c *rig) neverHasAnother(n *node, key string, commit timestamp.TS) {
	c.Helper()
	c.until("it has the commit, or is told", func() bool {
		all := n.versions(key)
		if slices.ContainsFunc(all, func(ts timestamp.TS) bool { return ts != commit }) {
			c.Fatalf("the key was committed at %d, and store %d has it at %d", commit, n.id, all)
		}
		return len(all) > 0 || n.behind
	})
}

// A notice trusts what its addressee has acknowledged. Here its sender restarts before it can be asked what that was.
func TestAnOldDiskTakesNoCommitFromANoticeWhoseSenderNoLongerLeads(t *testing.T) {
	t.Parallel()
	for name, rival := range map[string]bool{"if it lacks the entries": false, "if it has others in their place": true} {
		t.Run(name, func(t *testing.T) {
			c := newRig(t, 3)
			old, commit := c.overwriteStore2("k", rival)
			n := c.nodes[2]
			n.restartFrom(old)
			c.forgetCounts()
			p := &n.replica("k").rejoin
			p.AskAt = time.Hour // As if its questions were lost.
			c.until("a notice waits", func() bool {
				return p.Deferred != nil && p.Deferred.RaftType == raftpb.MsgHeartbeat && p.Deferred.Commit > 0
			})
			c.leader("k").restart()
			c.forgetCounts()
			p.AskAt = 0
			c.neverHasAnother(n, "k", commit)
		})
	}
}

// The leader can say how far store 2 had got, but no longer what it had there.
func TestAnOldDiskTakesNoCommitFromALeaderThatHasForgottenTheEntry(t *testing.T) {
	t.Parallel()
	for name, noticeWaits := range map[string]bool{"before its notice": false, "since its notice": true} {
		t.Run(name, func(t *testing.T) {
			c := newRig(t, 3)
			old, commit := c.overwriteStore2("k", true)
			n, leader := c.nodes[2], c.leader("k")
			forget := func() {
				leader.host.limits.LogBytes = 1
				c.put("l")
				c.run(2 * TickInterval)
			}
			n.losePower(0)
			if c.withheld = 1; !noticeWaits {
				forget()
			}
			n.restartFrom(old)
			c.forgetCounts()
			if p := &n.replica("k").rejoin; noticeWaits {
				p.AskAt = time.Hour
				c.until("a notice waits", func() bool {
					return p.Deferred != nil && p.Deferred.RaftType == raftpb.MsgHeartbeat && p.Deferred.Commit > 0
				})
				notice := p.Deferred
				forget()
				p.AskAt, p.Deferred = 0, notice // As if the later messages were lost.
			}
			c.run(time.Second)
			c.withheld = 0
			c.neverHasAnother(n, "k", commit)
		})
	}
}
