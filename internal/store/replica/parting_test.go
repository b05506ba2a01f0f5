package replica

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/control/roster"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// newPartingRig returns a rig whose stores join the real roster. That learns their counts only from partings and joins.
func newPartingRig(t *testing.T, stores uint64) *rig {
	t.Parallel()
	c := newRig(t, stores)
	c.roster = &pb.RosterRecord{}
	for _, n := range c.running() {
		c.roster.Stores = append(c.roster.Stores, &pb.RosterRecord_Entry{Info: &pb.StoreInfo{Id: n.id, Address: fmt.Sprint(n.id), Incarnation: n.lastStart}})
	}
	for _, n := range c.running() {
		n.restart()
	}
	c.lead("", 1)
	c.run(time.Second)
	return c
}

func (n *node) askToJoin(r *pb.RosterRecord, disk *engine.Memory) *pb.JoinResponse {
	synced, err := SyncedWrites(disk)
	n.rig.must(err)
	joined, err := roster.Join(r, &pb.JoinRequest{StoreId: n.id, Address: fmt.Sprint(n.id), Counter: synced, Token: uint64(n.rig.now())}, roster.Known{})
	n.rig.must(err)
	return joined
}

// join has the roster admit a start. A store's partings never arrive if it makes them while it is fenceless.
func (n *node) join(cfg *Config) {
	c := n.rig
	joined := n.askToJoin(c.roster, n.disk)
	if joined.Wipe != "" {
		c.Fatal(joined.Wipe)
	}
	cfg.Incarnation, cfg.Partings = joined.Incarnation, joined.Partings
	cfg.Part = func(req *pb.PartRequest) {
		if !n.fenceless {
			roster.Part(c.roster, req)
			c.events = append(c.events, n.host.Parted)
		}
	}
}

// setBack starts the store from an old disk if control admits that, and otherwise from its latest.
func (n *node) setBack(old *engine.Memory) {
	if n.askToJoin(proto.CloneOf(n.rig.roster), old).Wipe != "" {
		old = n.disk.Crash(0)
	}
	n.restartFrom(old)
}

// callAway begins a store's absence, tells some others, and gives them time to part.
func (c *rig) callAway(store uint64, told ...uint64) {
	roster.BeginAbsence(c.roster, store)
	for _, id := range told {
		c.nodes[id].host.LearnAbsences(roster.Find(c.roster, store))
	}
	c.run(time.Second)
}

func (c *rig) sever(a, b uint64) { c.link(a, b).cut, c.link(b, a).cut = true, true }

// partFrom leaves two stores cut off from each other, and the first parted from the second.
func (c *rig) partFrom(store, peer uint64) {
	c.sever(store, peer)
	c.callAway(peer, store)
}

func (c *rig) killStore3() {
	c.nodes[3].losePower(0)
	c.callAway(3, 1, 2)
}

func (n *node) stopCleanly() {
	n.host.PartFromAll()
	n.rig.settle()
	n.losePower(0)
}

// losesNothing lets store 1 try to commit with store 2 alone. If it can, it goes down, and store 2 is set back as far as control allows.
func (c *rig) losesNothing(old *engine.Memory) (committed bool) {
	c.Helper()
	c.heal()
	c.isolate(3)
	c.run(300 * time.Millisecond)
	w := c.client()
	locked := c.nodes[1].submit(w.prewrite("k"))
	if c.run(100 * time.Millisecond); !locked.done || locked.err != nil {
		return false
	}
	commit := w.commit("k", c.now())
	c.nodes[1].losePower(0)
	c.nodes[2].setBack(old)
	c.heal()
	c.neverAnswersWithout("k", commit)
	return true
}

func TestStoresRestartBesideADeadPeer(t *testing.T) {
	c := newPartingRig(t, 3)
	c.killStore3()
	for _, restarted := range [][]uint64{{2}, {1}, {1, 2}, {2, 2, 2}} {
		for _, id := range restarted {
			c.nodes[id].restart()
		}
		c.put(fmt.Sprint(restarted))
		for _, n := range c.running() {
			if waiting := n.host.monitor.countWaiting(); len(waiting) > 0 {
				t.Errorf("store %d says that it waits for %v", n.id, waiting)
			}
		}
	}
}

func TestAPeerMayDieDuringAPlannedRestart(t *testing.T) {
	c := newPartingRig(t, 3)
	c.nodes[2].stopCleanly()
	c.put("a")
	c.nodes[3].losePower(0)
	c.nodes[2].start()
	c.put("b")
}

func TestARangeThatARestartSplitsOffAgainNeedsNoDeadPeer(t *testing.T) {
	c := newPartingRig(t, 3)
	c.killStore3()
	c.begin("m", c.splitAt("m"))
	c.until("the leader has split", func() bool { return c.nodes[1].replica("z").rangeID != 1 })
	c.nodes[2].restart()
	c.put("a")
	c.put("z")
}

// Store 2 hears nothing more from control, so only store 1's frames can tell it that the absence has ended.
func TestAPeerCarriesTheNewsOfItsOwnReturn(t *testing.T) {
	c := newPartingRig(t, 3)
	c.partFrom(2, 1)
	c.nodes[2].fenceless = true
	roster.EndAbsence(c.roster, 1)
	c.nodes[1].host.LearnAbsences(roster.Find(c.roster, 1))
	c.heal()
	c.nodes[3].losePower(0)
	c.put("k")
}

func TestAPeerThatControlDoesNotHearIsTakenBack(t *testing.T) {
	c := newPartingRig(t, 3)
	c.partFrom(1, 2)
	c.nodes[2].fenceless = true
	c.heal()
	c.nodes[3].losePower(0)
	c.put("k")
}

func TestAOneWayCutCausesNoRunOfWrites(t *testing.T) {
	c := newPartingRig(t, 3)
	c.link(2, 3).cut = true
	if c.run(5 * time.Second); len(c.roster.Partings) > 0 {
		t.Fatalf("control calls nobody away, and has %v", c.roster.Partings)
	}
	for range 10 {
		c.callAway(3, 1, 2)
	}
	if s := roster.Find(c.roster, 3); s.Absences != 1 || len(c.roster.Partings) != 1 {
		t.Errorf("store 3 has had %d absences, and control has %v", s.Absences, c.roster.Partings)
	}
}

func TestNoDiskFromBeforeAPartingIsExcused(t *testing.T) {
	c := newPartingRig(t, 3)
	c.run(2 * saveInterval)
	old := c.nodes[2].disk.Crash(0)
	c.isolate(3)
	commit := c.put("k")
	c.nodes[1].losePower(0)
	c.callAway(1, 2)
	c.nodes[2].setBack(old)
	c.heal()
	c.neverAnswersWithout("k", commit)
}

func TestAPartingWaitsForItsSync(t *testing.T) {
	c := newPartingRig(t, 3)
	c.nodes[2].diskHeld = true
	c.killStore3()
	c.nodes[2].restart() // Control would refuse the latest disk, if it had a count that was never synced.
}

func TestAStoreDoesNotListenWhileControlHoldsItsParting(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts ", restarts), func(t *testing.T) {
			c := newPartingRig(t, 3)
			c.partFrom(2, 1)
			if restarts {
				c.nodes[2].restart()
				c.run(300 * time.Millisecond)
			}
			c.nodes[2].fenceless = true
			c.losesNothing(c.nodes[2].disk.Crash(0))
		})
	}
}

func TestAPartingEndsWhenThePeerIsHeardAgain(t *testing.T) {
	c := newPartingRig(t, 3)
	c.partFrom(2, 1)
	if !c.losesNothing(c.nodes[2].disk.Crash(0)) {
		t.Error("store 2 has not taken store 1 back")
	}
}

func TestAPlannedStopExcusesOnlyTheNextStart(t *testing.T) {
	c := newPartingRig(t, 3)
	c.nodes[2].stopCleanly()
	c.nodes[2].start()
	c.run(time.Second)
	if !c.losesNothing(c.nodes[2].disk.Crash(0)) {
		t.Error("store 2 does not listen to store 1")
	}
}

// The right range lets the old disk's start be recorded, and so lets it part. The left one has not caught up by then.
func TestAReplicaThatHadNotCaughtUpIsNotExcused(t *testing.T) {
	c := newPartingRig(t, 4)
	c.split("m")
	c.lead("z", 3)
	c.move("z", 1, 4)
	c.lead("k", 1)
	commit, setBack := c.commitWithoutStore3("k")
	c.nodes[1].losePower(0)
	setBack()
	c.heal()
	if c.callAway(1, 2); len(c.roster.Partings) != 1 {
		t.Fatalf("control has %v", c.roster.Partings)
	}
	c.nodes[2].restart()
	c.neverAnswersWithout("k", commit)
}

// Otherwise an old copy that was started by mistake would have control refuse the latest disk.
func TestAStartThatHasTakenNoPartDoesNotPart(t *testing.T) {
	c := newPartingRig(t, 3)
	_, setBack := c.commitWithoutStore3("k")
	c.nodes[1].losePower(0)
	setBack()
	c.heal()
	c.callAway(1, 2)
	if c.nodes[2].stopCleanly(); len(c.roster.Partings) > 0 {
		t.Errorf("control has %v", c.roster.Partings)
	}
}

// The leader applies what both followers have synced, and then loses it. Store 2 took it after parting from store 3.
func TestAPeerIsNotExcusedWhileTheLeaderMayHaveLostACommitOfTheirs(t *testing.T) {
	c := newPartingRig(t, 3)
	c.partFrom(2, 3)
	w := c.client().lock("k")
	c.settle()
	old := c.nodes[2].disk.Crash(0)
	c.nodes[1].diskHeld = true
	commit := w.commit("k", c.now())
	c.nodes[3].losePower(0)
	c.nodes[1].restart()
	c.nodes[2].setBack(old)
	c.neverAnswersWithout("k", commit)
}

func TestTwoPeersAreNeverBothExcused(t *testing.T) {
	c := newPartingRig(t, 3)
	c.nodes[2].stopCleanly()
	c.isolate(2)
	c.nodes[2].start()
	if c.run(2 * time.Second); c.nodes[2].replica("k").rejoin.Rejoined {
		t.Error("the replica has rejoined with no answer at all, though its range may have moved")
	}
}

func TestASnapshotFromAPartedPeerIsRefused(t *testing.T) {
	c := newPartingRig(t, 3)
	leader := c.nodes[1].replica("k")
	snapshot := c.nodes[1].host.OpenSnapshot(Transfer{Range: 1, To: leader.desc.ReplicaOn(2), term: leader.term})
	c.partFrom(2, 1)
	if c.nodes[2].install(snapshot) == nil {
		t.Error("store 2 took it")
	}
}

// The parent's snapshot skips the split, so the new range begins as an empty replica.
func TestARangeThatIsBornDuringAPlannedStopNeedsNoDeadPeer(t *testing.T) {
	c := newPartingRig(t, 3)
	c.nodes[2].stopCleanly()
	c.nodes[1].host.limits.LogBytes = 1
	c.split("m")
	c.split("t")
	for range 10 {
		c.put("a")
	}
	c.run(3 * saveInterval)
	c.nodes[3].losePower(0)
	c.run(3 * time.Second)
	c.nodes[2].start()
	for _, key := range []string{"a", "n", "z"} {
		c.put(key)
	}
	if splits := c.nodes[2].host.Stats().Splits; splits > 0 {
		t.Errorf("store 2 has applied %d splits itself", splits)
	}
}

// Store 2's old disk has a marked parent, from before a split and a commit that store 3 has missed.
func TestARangeThatAnOldDiskHasForgottenInheritsNoExcuse(t *testing.T) {
	c := newPartingRig(t, 4)
	c.split("t")
	c.lead("z", 3)
	c.move("z", 1, 4)
	c.lead("a", 1)
	c.run(2 * saveInterval)
	old := c.nodes[2].disk.Crash(0)
	c.sever(2, 3)
	c.sever(2, 4)
	c.split("k")
	c.run(time.Second)
	c.isolate(3)
	commit := c.put("k")
	c.nodes[1].losePower(0)
	c.nodes[2].setBack(old)
	c.heal()
	if c.callAway(1, 2); len(c.roster.Partings) != 1 {
		t.Fatalf("control has %v", c.roster.Partings)
	}
	c.nodes[2].restart()
	c.neverAnswersWithout("k", commit)
	for _, r := range c.nodes[2].host.replicas.byID {
		if r.desc == nil && r.rejoin.Rejoined {
			t.Errorf("range %d has rejoined without the only store that has its commit", r.rangeID)
		}
	}
}
