package replica

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/store/txn"
)

// withRows returns a rig whose range has 200 rows, and whose stores keep no entries for followers that lag.
func withRows(t *testing.T) *rig {
	c := newRig(t, 3)
	for i := range 200 {
		c.put(fmt.Sprint("row", i))
	}
	c.run(2 * saveInterval)
	c.limits.LogBytes = 0
	for _, n := range c.running() {
		n.host.limits.LogBytes = 0
	}
	return c
}

// stored returns all locks, markers and versions of the range that has key.
func (n *node) stored(key string) map[string]string {
	n.host.SaveAll()
	all := map[string]string{}
	for _, b := range boundsOf(n.replica(key).desc.Span()) {
		it := n.disk.Iter(b)
		for ok := it.First(); ok; ok = it.Next() {
			all[string(it.Key())] = string(it.Value())
		}
	}
	return all
}

// store3Returns waits until it has the ranges of keys, and demands that it was sent so many deltas and whole ranges.
func (c *rig) store3Returns(deltas, whole uint64, keys ...string) {
	c.Helper()
	n := c.nodes[3]
	c.run(time.Second)
	if c.heal(); n.host == nil {
		n.start()
	}
	for _, key := range keys {
		c.until("store 3 has caught up", func() bool {
			r, leader := n.replica(key), c.leader(key)
			return r != nil && leader != nil && r.rangeID == leader.replica(key).rangeID && r.applied == leader.replica(key).log.Last()
		})
	}
	if got := n.host.counts; got.DeltasInstalled != deltas || got.SnapshotsInstalled != deltas+whole {
		c.Fatalf("store 3 was sent %d snapshots, of which %d were deltas", got.SnapshotsInstalled, got.DeltasInstalled)
	}
}

func (c *rig) expectStore3Alike(keys ...string) {
	c.Helper()
	for _, key := range keys {
		if got, want := c.nodes[3].stored(key), c.nodes[1].stored(key); !maps.Equal(got, want) {
			c.Fatalf("store 3 has %d pairs in the range of %s, which differ from store 1's %d", len(got), key, len(want))
		}
	}
}

func TestAStoreIsSentWhatItMissedThoughTheOthersHaveRestarted(t *testing.T) {
	t.Parallel()
	c := withRows(t)
	ended := c.client().lock("ended")
	c.run(2 * saveInterval)
	c.nodes[3].losePower(0)
	ended.commit("ended", c.now())
	c.delete("row7")
	c.client().lock("open")
	for i := range 5 {
		c.put(fmt.Sprint("new", i))
	}
	c.run(10 * time.Minute)
	c.nodes[1].restart()
	c.nodes[2].restart()
	c.store3Returns(1, 0, "")
	c.expectStore3Alike("")
	n, leader := c.nodes[3], c.leader("")
	if all := int(leader.replica("").table.Bytes); n.copiedBytes > all/15 || int(n.replica("").table.Bytes) != all || n.replica("").table.Size().Keys != 1 {
		t.Fatalf("it was sent %d bytes of %d, and counts %d and the locks %v", n.copiedBytes, all, n.replica("").table.Bytes, n.replica("").table.Size())
	}
}

func TestADeltaHasTheRollbackOfAnOldTransactionAndLoadedVersions(t *testing.T) {
	t.Parallel()
	for name, write := range map[string]func(c *rig, old *client){
		"rollback": func(c *rig, old *client) {
			c.call(txn.Rollback(&kvrpcpb.BatchRollbackRequest{StartVersion: uint64(old.start), Keys: [][]byte{[]byte("k")}}))
		},
		"load": func(c *rig, old *client) { c.call(txn.LoadChanges([]change.Change{{Key: []byte("k"), TS: old.start}})) },
	} {
		t.Run(name, func(t *testing.T) {
			c := withRows(t)
			old := c.client()
			c.put("later")
			c.isolate(3)
			for range 2 * maxStretches {
				c.put("later")
			}
			write(c, old)
			c.put("later")
			c.store3Returns(1, 0, "")
			c.expectStore3Alike("")
		})
	}
}

func TestARangeIsSentWholeIfAVersionHasBeenRemoved(t *testing.T) {
	t.Parallel()
	c := withRows(t)
	loaded := mvcc.Version{Key: []byte("k"), Kind: mvcc.Put, TS: c.now()}
	c.call(txn.LoadChanges([]change.Change{{Key: loaded.Key, TS: loaded.TS}}))
	c.run(time.Second)
	c.isolate(3)
	c.call(txn.Unload([]mvcc.Version{loaded}, 0))
	c.store3Returns(0, 1, "")
	c.expectStore3Alike("")
}

func TestARangeIsSentWholeIfAMissedDeleteHasBeenCollected(t *testing.T) {
	t.Parallel()
	c := withRows(t)
	c.isolate(3)
	c.nodes[1].collect(c.delete("row7"))
	c.store3Returns(0, 1, "")
	c.expectStore3Alike("")
}

func TestAfterADeltaAStoreCollectsWhatItsLeaderAlreadyHas(t *testing.T) {
	t.Parallel()
	c := withRows(t)
	horizon := c.delete("row7")
	c.run(time.Second)
	c.isolate(3)
	c.nodes[1].collect(horizon)
	c.put("new")
	c.store3Returns(1, 0, "")
	c.nodes[3].collect(horizon)
	c.expectStore3Alike("")
	if got, want := c.nodes[3].replica("").table.Bytes, c.nodes[1].replica("").table.Bytes; got != want {
		t.Fatalf("it counts %d bytes, and its leader %d", got, want)
	}
}

func TestAStoreCollectsBeneathADeltaThatItsOwnHorizonHadPassed(t *testing.T) {
	t.Parallel()
	c := withRows(t)
	c.isolate(3)
	horizon := c.delete("row7")
	c.nodes[3].collect(horizon)
	c.store3Returns(1, 0, "")
	c.nodes[3].collect(horizon)
	if left := c.nodes[3].versions("row7"); len(left) > 0 {
		t.Fatalf("the versions %v are left", left)
	}
}

func TestOnlyTheNewPartOfARangeThatHasSplitIsSentWhole(t *testing.T) {
	t.Parallel()
	c := withRows(t)
	c.isolate(3)
	c.put("row1")
	c.split("row5")
	c.put("row9")
	c.store3Returns(1, 1, "row1", "row9")
	c.expectStore3Alike("row1", "row9")
}

func TestARangeThatHasMergedIsSentWhole(t *testing.T) {
	t.Parallel()
	c := withRows(t)
	c.split("row5")
	c.run(time.Second)
	left := c.nodes[1].replica("")
	c.begin("", c.mergeWith("row5"))
	c.until("every store is ready", func() bool { return len(left.leader.merge.frozen) == 3 })
	c.isolate(3)
	c.until("the ranges have merged", func() bool { return len(left.desc.End) == 0 })
	c.put("row9")
	c.store3Returns(0, 1, "row9")
	c.expectStore3Alike("")
}

func TestAFollowerAppliesItsOwnLogBeforeADelta(t *testing.T) {
	t.Parallel()
	c := withRows(t)
	c.put("known to all")
	c.settle()
	if r := c.nodes[3].replica(""); r.applied == r.log.Last() {
		t.Fatal("store 3 has applied all of its log")
	}
	c.isolate(3)
	c.run(time.Second)
	c.put("missed")
	c.store3Returns(1, 0, "")
	c.expectStore3Alike("")
}

func TestWhenAReplicaAsksForADelta(t *testing.T) {
	t.Parallel()
	c := withRows(t)
	c.isolate(3)
	c.put("missed")
	n, header := c.nodes[3], c.nodes[1].host.OpenSnapshot(c.transferOf(c.nodes[1], "", 3)).Header
	if n.host.DeltaOf(header).Whole() {
		t.Fatal("it asks for the whole range")
	}
	n.host.SetRoom(engine.Full)
	if !n.host.DeltaOf(header).Whole() {
		t.Error("a full store takes a delta that its range can do without")
	}
	n.host.SetRoom(engine.Ample)

	// An old disk is behind what every replica was known to have, and a deposed leader has another entry there.
	last := header.Image.Stretches[len(header.Image.Stretches)-1]
	header.Image.Stretches = header.Image.Stretches[len(header.Image.Stretches)-1:]
	if !n.host.DeltaOf(header).Whole() {
		t.Error("it asks for a delta after an entry that it lacks")
	}
	r := n.replica("")
	other := slices.Clone(c.nodes[1].replica("").log.After(r.applied))
	other[0].Term = new(other[0].GetTerm() - 1)
	if n.host.replicas.extend(r, other[:1]); r.log.Last() != last.Index || !n.host.DeltaOf(header).Whole() {
		t.Errorf("it asks for a delta after entry %d of another term", r.log.Last())
	}
}

func TestADeltaKeepsSweepsWaitingForVersionsThatAnEarlierSnapshotBroughtEarly(t *testing.T) {
	t.Parallel()
	c := withRows(t)
	c.isolate(3)
	r := c.nodes[3].replica("")
	r.replayTo = r.log.Last() + 100
	c.put("missed")
	if c.store3Returns(1, 0, ""); r.sweepable() {
		t.Fatal("it may be swept")
	}
}

func TestNoStretchIsStoredOrSentBeforeItsClusterVersion(t *testing.T) {
	t.Parallel()
	c := withRows(t)
	c.nodes[1].host.fifth = func() bool { return false }
	c.isolate(3)
	c.put("missed")
	c.store3Returns(0, 1, "")
	c.run(2 * saveInterval)
	if c.nodes[1].restart(); len(c.nodes[1].replica("").stretches) > 0 {
		t.Fatal("some were stored")
	}
}

func TestWithDeltasInPlaceOfWholeSnapshots(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]func(*testing.T){
		"AParkedInsertMeetsWhatWasWrittenMeanwhile":                              TestAParkedInsertMeetsWhatWasWrittenMeanwhile,
		"AFollowerThatTakesOverNeedsNoScanUnlessItHasLoadedTheChanges":           TestAFollowerThatTakesOverNeedsNoScanUnlessItHasLoadedTheChanges,
		"WhatArrivedInASnapshotIsInTheFeedOfItsNewLeader":                        TestWhatArrivedInASnapshotIsInTheFeedOfItsNewLeader,
		"ASnapshotBringsItsSendersHorizon":                                       TestASnapshotBringsItsSendersHorizon,
		"NothingIsSweptWhileEntriesMayBeAppliedOverTheirOwnVersions":             TestNothingIsSweptWhileEntriesMayBeAppliedOverTheirOwnVersions,
		"ALeaderSendsTheSnapshotThatItNeedsInOrderToCommit":                      TestALeaderSendsTheSnapshotThatItNeedsInOrderToCommit,
		"ASnapshotThatIsNarrowerThanItsReplicaLeavesNoKeysWheneverThePowerIsCut": TestASnapshotThatIsNarrowerThanItsReplicaLeavesNoKeysWheneverThePowerIsCut,
		"AStepThatASnapshotCutsShortNamesTheNewLeader":                           TestAStepThatASnapshotCutsShortNamesTheNewLeader,
	} {
		t.Run(name, test)
	}
}

// A whole snapshot leaves its outcome unknown.
func TestWithDeltasADeposedLeaderAnswersAProposalThatEveryReplicaHas(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	old := c.nodes[1]
	c.link(2, 1).cut, c.link(3, 1).cut = true, true
	prewrite := old.submit(c.client().prewrite("k"))
	c.replace(old, "k")
	c.put("l")
	c.leaveBehind()
	c.heal()
	c.until("it has taken a delta", func() bool { return prewrite.done && old.host.counts.DeltasInstalled == 1 })
	if prewrite.err != nil || prewrite.reply.(*kvrpcpb.PrewriteResponse).Errors != nil || len(old.replica("k").table.Holders()) != 1 {
		t.Fatalf("a prewrite that took effect got %+v", prewrite)
	}
}
