package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// leave has n find so much of a reserve of a million bytes free.
func (n *node) leave(room engine.Room, free uint64) {
	n.host.SetRoom(room)
	n.host.SetSpace(engine.Space{Free: free, Reserve: 1_000_000}, n.host.AppliedBytes())
	n.rig.run(200 * time.Millisecond)
}

func TestASpentFollowerTakesNoMoreValuesUntilItHasRoom(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.lead("k", 1)
	follower := c.nodes[2]
	follower.leave(engine.Spent, 599_000)
	c.put("k")
	c.lead("k", 3)
	c.put("k")
	if c.run(offerInterval / 2); len(follower.versions("k")) > 0 || follower.replica("k").lead != c.nodes[3].replica("k").id {
		t.Fatal("the follower has stored a new value, or does not know its leader")
	}
	follower.leave(engine.Ample, 2_000_000)
	c.until("it has caught up", func() bool { return len(follower.versions("k")) == 2 })
	if unapplied := follower.host.replicas.unappliedBytes; unapplied != 0 || follower.host.Stats().SnapshotsInstalled > 0 {
		t.Errorf("it has needed a snapshot, or counts %d bytes as not applied", unapplied)
	}
}

// A catch-up comes faster than the disk is measured.
func TestAFollowerCountsWhatItHasTakenSinceItsDiskWasMeasured(t *testing.T) {
	t.Parallel()
	const writes = 50
	c := newRig(t, 3)
	c.lead("k", 1)
	follower := c.nodes[2]
	follower.leave(engine.Full, 605_000)
	c.isolate(2)
	for range writes {
		c.put("k")
	}
	c.nodes[1].host.SetRoom(engine.Short) // So it withholds nothing.
	c.heal()
	c.run(offerInterval / 2)
	if taken := len(follower.versions("k")); taken == 0 || taken == writes || !follower.host.storage.spent() {
		t.Fatalf("it has taken %d of %d values, and says that it is spent: %t", taken, writes, follower.host.storage.spent())
	}
	if follower.leave(engine.Full, 900_000); follower.host.storage.spent() {
		t.Error("it still says that it is spent")
	}
	c.until("it has caught up", func() bool { return len(follower.versions("k")) == writes })
}

func TestARangeThatNeedsASpentFollowerCanStillEndItsLocks(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.lead("k", 1)
	c.nodes[2].leave(engine.Spent, 599_000)
	first, second := c.client().lock("first"), c.client().lock("second")
	c.isolate(3)
	first.commit("first", c.now()) // That takes the locks too, which it has not been sent.
	c.nodes[2].leave(engine.Spent, 100_000)
	second.commit("second", c.now())
}

func TestAFollowerWithoutRoomTakesASnapshotWheneverItsRangeHasShrunk(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.lead("k", 1)
	for i := range 200 {
		c.put(fmt.Sprint("k", i))
	}
	follower := c.nodes[2]
	follower.leave(engine.Spent, 100_000)
	for n := range uint64(2) {
		c.put("k")
		if c.run(3 * offerInterval); follower.host.Stats().SnapshotsInstalled != n || len(follower.versions("k")) != int(n) {
			t.Fatal("it has taken a new value")
		}
		for i := range uint64(3) {
			c.delete(fmt.Sprint("k", 3*n+i))
		}
		c.nodes[1].collect(c.now())
		c.until("it takes one", func() bool { return follower.host.Stats().SnapshotsInstalled > n })
	}
}

// A leader gives no hint until it has heard that its follower lacks room.
func TestASpentFollowerTakesOnlyTheDeletesOfALeaderThatGivesNoHint(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.lead("k", 1)
	c.put("k")
	c.run(time.Second)
	c.links[[2]uint64{2, 1}].held = true
	follower := c.nodes[2]
	follower.leave(engine.Spent, 220_000)
	c.delete("k")
	c.run(50 * time.Millisecond)
	deleted := c.nodes[1].replica("k").log.End()
	c.put("k")
	if c.run(50 * time.Millisecond); follower.replica("k").log.End() != deleted {
		t.Errorf("its log ends at %v, and the delete at %v", follower.replica("k").log.End(), deleted)
	}
}

func TestAFollowerTakesNoPartOfABacklogThatItCannotFinish(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.lead("k", 1)
	follower := c.nodes[2]
	follower.leave(engine.Spent, 252_000)
	for range 50 {
		c.put("k")
	}
	before := follower.replica("k").log.Last()
	c.isolate(3)
	c.until("the range needs it", func() bool {
		return !c.nodes[1].host.replication.withholds(c.nodes[1].replica("k"), follower.replica("k").id)
	})
	if c.run(offerInterval * 2 / 3); follower.replica("k").log.Last() > before {
		t.Error("it has taken some entries")
	}
}

func TestTheAppendsOfOneTurnDoNotCountOnTheSameRoom(t *testing.T) {
	t.Parallel()
	const room = 3000
	c := newRig(t, 3)
	keys := c.manyRanges(20)
	for _, key := range keys {
		c.lead(key, 1)
	}
	follower := c.nodes[2]
	c.run(time.Second)
	follower.leave(engine.Full, 600_000+room)
	c.isolate(2)
	for range 5 {
		for _, key := range keys {
			c.put(key)
		}
	}
	c.nodes[1].host.SetRoom(engine.Short) // So it withholds nothing.
	c.heal()
	c.run(offerInterval / 2)
	if taken := follower.host.ClaimedBytes(); taken == 0 || taken > room {
		t.Errorf("it has room for %d bytes, and has taken %d", room, taken)
	}
}

func TestAFullFollowerTakesNoMoreValues(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.lead("k", 1)
	c.nodes[2].host.SetRoom(engine.Full)
	c.run(time.Second)
	c.put("k")
	if c.run(3 * offerInterval); len(c.nodes[2].versions("k")) > 0 {
		t.Fatal("the full follower has stored a new value")
	}
	c.nodes[2].host.SetRoom(engine.Short)
	c.until("it has caught up", func() bool { return len(c.nodes[2].versions("k")) > 0 })
}

// giveUpSecondPart has a spent follower replace its range by the first part, and returns the header of the second.
func giveUpSecondPart(t *testing.T) (*rig, *node, *pb.SnapshotHeader) {
	c := newRig(t, 3)
	c.lead("k", 1)
	for i := range 3000 {
		c.put(fmt.Sprint("k", i))
		c.tick()
	}
	follower := c.nodes[2]
	follower.leave(engine.Spent, 150_000)
	c.split("k2")
	right := c.leader("k2").replica("k2")
	c.withheld = right.rangeID
	c.until("it has given up the second part", func() bool { return follower.replica("k2") == nil })
	return c, follower, &pb.SnapshotHeader{Image: right.image(), Need: pb.SnapshotHeader_NEED_OPTIONAL}
}

func TestAFollowerTakesBackWhatItHasGivenUpAfterARestartToo(t *testing.T) {
	t.Parallel()
	c, follower, header := giveUpSecondPart(t)
	c.run(time.Second)
	follower.losePower(0)
	follower.start()
	follower.leave(engine.Spent, 150_000)
	if _, _, err := follower.host.SnapshotNeed(header); err != nil {
		t.Error(err)
	}
}

func TestAFollowerMayTakeBackAsMuchAsItHasGivenUpForTheFirstPartOfARange(t *testing.T) {
	t.Parallel()
	c, follower, header := giveUpSecondPart(t)
	if need, _, err := follower.host.SnapshotNeed(header); need != engine.Awaited {
		t.Errorf("that part has need %d: %v", need, err)
	}
	header.Image.Bytes += 100_000
	if _, _, err := follower.host.SnapshotNeed(header); err == nil {
		t.Error("it would take back much more than it had")
	}
	c.withheld = 0
	c.until("it has that part again", func() bool { return len(follower.versions("k2")) > 0 })
}
