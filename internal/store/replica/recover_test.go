package replica

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestAWriteIsAnsweredOnlyOnceAQuorumHasSyncedIt(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.nodes[1].diskHeld, c.nodes[2].diskHeld = true, true
	txn := c.client()
	prewrite := c.nodes[1].submit(txn.prewrite("k"))
	if c.run(200 * time.Millisecond); prewrite.done {
		t.Fatal("answered when only one disk had it")
	}
	c.nodes[2].diskHeld = false
	commit := c.now()
	c.until("it is answered", func() bool { return prewrite.done })
	txn.commit("k", commit)
	for _, n := range c.running() {
		n.losePower(0)
		n.start()
	}
	if reply := c.call(get("k", c.now())).(*kvrpcpb.GetResponse); string(reply.Value) != "k" {
		t.Fatalf("after the power came back, the key reads as %v", reply)
	}
}

// With both followers' votes a candidate needs none of its own. If it could then
// forget the term, it could win it again and give its entries other contents.
func TestACandidateDoesNotLeadATermThatItsDiskHasNotSeen(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	n := c.nodes[2]
	n.diskHeld = true
	c.begin("k", transferTo(2))
	c.run(3 * TickInterval)
	led, term := n.replica("k").leader != nil, n.replica("k").term
	n.losePower(0)
	n.start()
	if remembered := n.replica("k").term; led && remembered < term {
		t.Fatalf("it led term %d, and woke in term %d", term, remembered)
	}
	c.run(time.Second)
	c.put("k")
}

func TestAStoreThatReturnsWithAnOldDiskIsToldSoAndNotListenedTo(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	n := c.nodes[2]
	old := n.disk.Crash(0)
	c.isolate(3)
	c.put("k")
	c.run(TickInterval)
	n.losePower(0)
	n.disk = old
	n.start()
	c.until("it is told", func() bool { return n.behind })
	lock := c.nodes[1].submit(c.client().prewrite("l"))
	if c.run(time.Second); lock.done && lock.err == nil {
		t.Fatal("the old disk made a quorum")
	}
}

// leaveBehind makes the leader forget the entries that an isolated store lacks.
// The snapshots that follow are whole, except under the tests whose names begin with TestWithDeltas.
func (c *rig) leaveBehind() {
	for _, n := range c.running() {
		n.host.limits.LogBytes, n.host.fifth = 0, func() bool { return strings.HasPrefix(c.Name(), "TestWithDeltas") }
	}
	c.run(time.Second)
}

func TestWhatArrivedInASnapshotIsInTheFeedOfItsNewLeader(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	from := c.put("a")
	c.run(TickInterval)
	c.isolate(3)
	want := []string{describe("a", c.delete("a")), describe("b", c.put("b"))}
	txn := c.client().lock("p", "z")
	commit := txn.commit("p", c.now())
	c.nodes[1].clockStopped = true // It leaves the secondary's lock alone.
	c.nodes[3].mute = true
	c.leaveBehind()
	c.heal()
	n := c.nodes[3]
	c.until("it has a snapshot", func() bool { return n.host.Stats().SnapshotsInstalled > 0 })
	c.lead("a", 3)
	if want, got := append(want, describe("p", commit)), n.feed(from); !slices.Equal(got, want) {
		t.Fatalf("the feed has %v, want %v", got, want)
	}
	n.staysBelow("z", commit)
	n.mute = false
	if n.passes("z", commit); !n.sent("z", commit) {
		t.Fatal("the lock that came in the snapshot was not finished")
	}
}

func TestASnapshotBringsItsSendersHorizon(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.isolate(3)
	first := c.put("k")
	c.nodes[1].collect(c.put("k"))
	c.leaveBehind()
	c.heal()
	c.until("it has a snapshot", func() bool { return c.nodes[3].host.Stats().SnapshotsInstalled > 0 })
	c.lead("k", 3)
	if got := c.nodes[3].feed(first - 1); !slices.Equal(got, []string{"too old"}) {
		t.Fatalf("a feed from before the collected version has %v", got)
	}
}

func TestAProposalThatASnapshotSkipsHasAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	old := c.nodes[1]
	c.link(2, 1).cut, c.link(3, 1).cut = true, true
	prewrite := old.submit(c.client().prewrite("k"))
	c.replace(old, "k")
	c.put("l")
	c.leaveBehind()
	c.heal()
	c.until("it is answered", func() bool { return prewrite.done })
	if !errors.Is(prewrite.err, ErrUnknown) || len(old.replica("k").table.Holders()) != 1 {
		t.Fatalf("a prewrite that took effect got %+v", prewrite)
	}
}

func TestADeleteAtTheHorizonSurvivesACrashAtAnyPointOfCollecting(t *testing.T) {
	t.Parallel()
	for _, offset := range []int{-1, 0, 1} {
		for kept, unsynced := 0, 1; kept <= unsynced; kept++ {
			c := newRig(t, 3)
			n := c.nodes[1]
			n.host.limits.SweepVersions = 1
			c.put("k")
			c.put("k")
			deleted := c.delete("k")
			c.run(TickInterval)
			horizon := deleted + timestamp.TS(offset)
			n.collect(horizon)
			unsynced = n.disk.Unsynced()
			n.losePower(kept)
			n.start()
			c.run(time.Second)
			c.lead("k", 1)

			_, remembered := n.host.View()
			for _, from := range []timestamp.TS{deleted - 1, deleted, deleted + 1} {
				var want []string
				if from < remembered {
					want = []string{"too old"}
				} else if from < deleted {
					want = []string{describe("k", deleted)}
				}
				if got := n.feed(from); !slices.Equal(got, want) {
					t.Fatalf("horizon %+d, %d groups kept: from %d the feed has %v, want %v", offset, kept, from, got, want)
				}
			}
			n.collect(deleted + 1)
			if left := n.versions("k"); left != nil {
				t.Fatalf("horizon %+d, %d groups kept: %v outlived the delete", offset, kept, left)
			}
		}
	}
}

// A restarted leader's engine may be ahead of what it has applied again, and so
// may a snapshot of it.
func TestNothingIsSweptWhileEntriesMayBeAppliedOverTheirOwnVersions(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.isolate(3)
	c.put("k")
	horizon := c.put("k")
	c.leaveBehind()
	leader, n := c.nodes[1], c.nodes[3]
	r := leader.replica("k")
	r.replayTo = r.applied + 4
	c.heal()
	c.until("it has a snapshot", func() bool { return n.host.Stats().SnapshotsInstalled > 0 })
	c.put("l") // Two entries.
	c.run(TickInterval)
	if n.collect(horizon); len(n.versions("k")) != 2 {
		t.Fatal("it swept with two entries to go")
	}
	c.put("l")
	c.run(TickInterval)
	if n.collect(horizon); len(n.versions("k")) != 1 {
		t.Fatal("it did not sweep after those entries")
	}
}

func TestASplitOrAMergeIsWholeOrAbsentAfterAPowerCutInAnyTurn(t *testing.T) {
	t.Parallel()
	for turns, finished := 0, false; !finished; turns++ {
		c := newRig(t, 3)
		c.split("m")
		txn := c.client().lock("a", "n", "z")
		commit := txn.commit("a", c.now())
		step := c.begin("a", c.mergeWith("z"))
		var split **pb.StepResponse
		for range turns {
			if *step != nil && split == nil {
				split = c.begin("a", c.splitAt("p"))
			}
			if !c.turn() {
				c.tick()
			}
		}
		finished = split != nil && *split != nil
		for _, n := range c.running() {
			n.losePower(n.disk.Unsynced() * int(n.id-1) / 2)
		}
		for _, n := range c.nodes[1:] {
			n.start()
		}
		c.run(3 * time.Second)
		for _, n := range c.running() {
			for _, key := range []string{"a", "n", "z"} {
				if r := n.replica(key); r == nil || r.frozen || r.merge != nil || !slices.Equal(n.versions(key), []timestamp.TS{commit}) {
					t.Fatalf("after %d turns: store %d has %v of %s, in %+v", turns, n.id, n.versions(key), key, r)
				}
			}
		}
	}
}

func TestALeaderSendsTheSnapshotThatItNeedsInOrderToCommit(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.isolate(3)
	c.put("k")
	c.leaveBehind()
	c.nodes[1].losePower(0)
	c.heal()
	c.put("k")
}

func TestAFollowerOfAnIdleRangeLearnsItsCommitIndexAgainAfterARestart(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	commit := c.put("k")
	c.run(time.Second)
	n := c.nodes[3]
	n.losePower(0)
	n.start()
	c.until("it applies the commit", func() bool { return slices.Contains(n.versions("k"), commit) })
}

func TestARemovedReplicaThatMissedItsDismissalGoesAllTheSame(t *testing.T) {
	t.Parallel()
	c := newRig(t, 4)
	c.beginMove("k", 3, 4)
	c.link(1, 3).cut, c.nodes[3].clockStopped = true, true
	c.finishMove("k", 3)
	c.heal()
	c.until("the replica is gone", func() bool { return c.nodes[3].replica("k") == nil })
}

func TestALeaderThatInheritsItsOwnDemotionStepsDown(t *testing.T) {
	t.Parallel()
	c := newRig(t, 4)
	c.beginMove("k", 3, 4)
	for id := range uint64(3) {
		c.link(id+2, 1).cut = true
	}
	c.begin("k", leaveJoint())
	c.settle()
	heir := c.nodes[3]
	c.nodes[1].losePower(0)
	heir.host.replicas.stepRaft(heir.replica("k"), &raftpb.Message{
		Type: raftpb.MsgTimeoutNow.Enum(), From: new(heir.replica("k").lead), Term: new(heir.replica("k").term),
	})
	c.until("it applies its demotion", func() bool { return !heir.replica("k").voter() })
	if c.settle(); heir.replica("k").leader != nil {
		t.Fatal("a learner leads")
	}
	c.heal()
	c.nodes[1].start()
	c.put("k")
}

// The outgoing replica hears nothing from its peers, and believes whatever control has been told.
func TestARangeOutlivesItsLeaderInAnyTurnOfARemoval(t *testing.T) {
	t.Parallel()
	for turns, ended := 0, false; !ended; turns++ {
		c := newRig(t, 4)
		c.beginMove("k", 3, 4)
		c.isolate(3)
		leader, removed := c.nodes[1], c.nodes[3]
		left, step := c.begin("k", leaveJoint()), new(*pb.StepResponse)
		for range turns {
			if c.turn(); *left != nil {
				left, step = new(*pb.StepResponse), c.begin("k", removal(3))
			}
		}
		leader.host.Flush()
		ended = *step != nil
		leader.losePower(0) // For good, and with its last frames unsent.
		c.link(1, 2).frames, c.link(1, 4).frames = nil, nil
		c.run(doubtAfter + time.Second)
		for _, key := range removed.host.Doubts() {
			removed.host.Reconcile(key, leader.reports[len(leader.reports)-1])
		}
		c.heal()
		c.put("k")
	}
}

// Until they know that joint consensus has ended, the others need the outgoing voter.
func TestControlHearsOfARemovalOnlyOnceTheRangeCanElectWithoutTheReplica(t *testing.T) {
	t.Parallel()
	for _, inherited := range []bool{false, true} {
		c := newRig(t, 4)
		c.beginMove("k", 3, 4)
		c.isolate(3)
		removed := c.nodes[3]
		left := c.begin("k", leaveJoint())
		c.until("joint consensus ends", func() bool { c.nodes[1].host.Flush(); return *left != nil })
		c.begin("k", removal(3))
		if c.turn(); inherited {
			c.nodes[1].losePower(0)
			c.nodes[1].start()
		}
		var leader *node
		var known *pb.Range
		c.until("control hears of it", func() bool {
			for _, n := range c.running() {
				if n.host.Flush(); len(n.reports) > 0 && n.reports[len(n.reports)-1].ReplicaOn(3) == 0 {
					leader, known = n, n.reports[len(n.reports)-1]
				}
			}
			return leader != nil
		})
		leader.losePower(0) // For good, and with its last frames unsent.
		for _, n := range c.running() {
			c.link(leader.id, n.id).frames = nil
		}
		removed.host.Reconcile(nil, known)
		c.heal()
		c.run(time.Second)
		c.put("k")
	}
}

func TestARangeInJointConsensusOutlivesTheRackOfBothMovingVoters(t *testing.T) {
	t.Parallel()
	c := newRig(t, 4)
	c.beginMove("k", 3, 4)
	c.nodes[3].losePower(0)
	c.nodes[4].losePower(0)
	commit := c.put("k")
	c.until("the range is resolved past the commit", func() bool { return c.nodes[1].resolved("k") >= commit })
}

// The leader and its followers among the old voters could be outvoted by the new ones.
func TestALeaderInJointConsensusNeedsTheSupportOfBothMajorities(t *testing.T) {
	t.Parallel()
	for _, cutOff := range [][]uint64{{2, 3}, {4, 5}} {
		c := newRig(t, 6)
		for store := uint64(4); store <= 6; store++ {
			c.order("k", addLearner(store))
		}
		c.order("k", enterJoint(4, 5, 6))
		c.isolate(cutOff[0])
		c.isolate(cutOff[1])
		cutAt := c.now()
		if c.run(time.Second); c.nodes[1].resolved("k") > cutAt {
			t.Errorf("the range advanced without stores %v", cutOff)
		}
	}
}

func TestARemovedReplicaThatMissedItsLeadersResignationDoesNotFollowItForEver(t *testing.T) {
	t.Parallel()
	c := newRig(t, 4)
	c.split("m") // The other range keeps the stores in touch.
	c.beginMove("z", 3, 4)
	n := c.nodes[3]
	c.link(1, 3).cut, n.clockStopped = true, true
	c.finishMove("z", 3)
	c.lead("z", 2)
	c.heal()
	n.clockStopped = false
	c.until("the replica is gone", func() bool { return n.replica("z") == nil })
}

func TestARemovedReplicaLeavesNoKeysEvenIfItsStoreNeverWritesAgain(t *testing.T) {
	t.Parallel()
	c := newRig(t, 4)
	c.put("k")
	c.move("k", 3, 4)
	n := c.nodes[3]
	n.losePower(n.disk.Unsynced())
	if n.start(); n.replica("k") != nil || n.versions("k") != nil {
		t.Fatalf("the store still has %v", n.versions("k"))
	}
}

// eachPowerCut restarts a node on each disk that a power cut could now leave.
func (n *node) eachPowerCut(check func(kept int)) {
	whole := n.disk
	for kept := range whole.Unsynced() + 1 {
		n.disk = whole
		n.losePower(kept)
		n.start()
		check(kept)
	}
}

func TestARemovedReplicaLeavesNoKeysWheneverThePowerIsCut(t *testing.T) {
	t.Parallel()
	c := newRig(t, 4)
	c.put("k")
	c.run(2 * saveInterval)
	n := c.nodes[3]
	n.host.lifecycle.destroy(n.replica("k"), math.MaxUint64)
	n.eachPowerCut(func(kept int) {
		if n.replica("k") == nil && n.versions("k") != nil {
			t.Errorf("with %d groups kept, the store still has %v", kept, n.versions("k"))
		}
	})
}

func TestASnapshotThatIsNarrowerThanItsReplicaLeavesNoKeysWheneverThePowerIsCut(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.put("z")
	c.run(2 * saveInterval)
	c.isolate(3)
	c.split("m")
	c.leaveBehind()
	n, leader := c.nodes[3], c.leader("a")
	c.must(n.install(leader.host.OpenSnapshot(c.transferOf(leader, "a", 3))))
	n.expectNoVacantKey(t, "z")
}

func TestAPartOfASplitThatHasMovedOnLeavesNoKeysWheneverThePowerIsCut(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.put("z")
	c.run(2 * saveInterval)
	n := c.nodes[3]
	n.host.storage.write(n.host.storage.tombstone(2, math.MaxUint64))
	n.host.applier.applySplit(n.replica("a"), &pb.Split{Keys: [][]byte{[]byte("m")}, RangeIds: []uint64{2}})
	n.expectNoVacantKey(t, "z")
}

// expectNoVacantKey follows a step in which the store has given a key up.
func (n *node) expectNoVacantKey(t *testing.T, key string) {
	if n.replica(key) != nil {
		t.Fatal("the store still has a replica for the key")
	}
	n.eachPowerCut(func(kept int) {
		if n.replica(key) == nil && n.versions(key) != nil {
			t.Errorf("with %d groups kept, the store still has %v", kept, n.versions(key))
		}
	})
}

// An earlier build knows nothing of the note, and may have been given the keys again.
func TestANoteOfVacantKeysDeletesNoneThatAReplicaHolds(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.put("k")
	c.run(2 * saveInterval)
	n := c.nodes[3]
	n.host.storage.write(vacancy(span.Span{Start: []byte("j"), End: []byte("l")}))
	n.host.storage.disk.Commit()
	n.losePower(n.disk.Unsynced())
	if n.start(); n.versions("k") == nil {
		t.Error("the key is gone")
	}
}

// Control believes whoever speaks for the highest term.
func TestAStepThatASnapshotCutsShortNamesTheNewLeader(t *testing.T) {
	t.Parallel()
	c := newRig(t, 4)
	c.beginMove("k", 3, 4)
	old := c.nodes[1]
	c.isolate(1)
	step := c.begin("k", leaveJoint())
	next := c.replace(old, "k")
	c.put("k")
	c.leaveBehind()
	reports := len(old.reports)
	next.host.peers.Get(1).Suspected = false // The snapshot is the first that it hears of its successor.
	c.must(old.install(next.host.OpenSnapshot(Transfer{Range: 1, To: old.replica("k").id, term: next.replica("k").term})))
	if state := (*step).GetRanges()[0]; state.Leader != next.id || len(old.reports) > reports {
		t.Fatalf("the deposed leader answered %v, and reported %v", state, old.reports[reports:])
	}
}

// A store that finds no right range takes it to have thawed and moved on, and ends
// the merge. That must not be the doing of a power cut.
func TestAMergeBeginsOnlyOnceItsLeaderHasTheRightRangeOnDisk(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	n := c.nodes[1]
	n.diskHeld = true
	c.split("m")
	step := c.begin("a", c.mergeWith("z"))
	if c.run(3 * TickInterval); n.replica("a").merge != nil {
		t.Fatal("it began, although a power cut could still undo the split here")
	}
	n.diskHeld = false
	c.until("the ranges merge", func() bool { return *step != nil && n.replica("a") == n.replica("z") })
}

// The right range's log ends with the merge, so a store that lost the freeze could get it from nobody.
func TestAMergeCommitsOnlyOnceEveryStoreHasTheFreezeOnDisk(t *testing.T) {
	t.Parallel()
	for _, slow := range []uint64{1, 3} { // The leader, and a follower.
		c := newRig(t, 3)
		c.split("m")
		c.run(2 * saveInterval)
		n, other := c.nodes[slow], c.nodes[2]
		n.diskHeld = true
		c.begin("a", c.mergeWith("z"))
		c.until("the right range is frozen", func() bool { return other.replica("z").frozen })
		if c.run(mergeTime / 2); other.replica("a") == other.replica("z") {
			t.Fatalf("the ranges merged, although a power cut could still undo the freeze on store %d", slow)
		}
		n.diskHeld = false
		c.until("the ranges merge", func() bool { return n.replica("a") == n.replica("z") })
	}
}
