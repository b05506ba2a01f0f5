package replica

import (
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

// These tests bound how long a writer that has gone keeps others out, whatever time to live it was granted.
// Each bound is kept if that time is short enough, and is a known issue otherwise.
const outlastsItsWriter = "A writer that has gone keeps a store full for as long as its locks were granted"

func TestAMinutesLocksKeepALargeTransactionOutForAtMostSeventySeconds(t *testing.T) {
	t.Parallel()
	awaitRoomForALargeTransaction(t, time.Minute)
}

func TestAnHoursLocksKeepALargeTransactionOutForAtMostSeventySeconds(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, outlastsItsWriter, "a large transaction locked") {
		return
	}
	awaitRoomForALargeTransaction(t, longTTL)
}

func awaitRoomForALargeTransaction(t *testing.T, ttl time.Duration) {
	const limit = 1024
	c := newRig(t, 3)
	c.limitLocks(limit)
	live, began := c.client().lock("k"), c.oracle
	for _, keys := range []int{limit, limit, limit - 1} {
		c.hogFor(ttl, 0, 1, keys, 0)
	}
	for locked := 0; locked == 0; c.run(time.Second) {
		live.beat(0)
		locked, _ = c.hog(0, 1, limit, 0)
		if waited := c.oracle.Sub(began); locked > 0 && waited < time.Minute || waited > 70*time.Second {
			t.Fatalf("after %s, a large transaction locked %d keys", waited, locked)
		}
	}
	live.commit("k", c.now())
}

func TestLocksOfFiveSecondsKeepTheReserveForAtMostEight(t *testing.T) {
	t.Parallel()
	awaitTheReserve(t, 5*time.Second)
}

func TestOrdinaryLocksKeepTheReserveForAtMostEightSeconds(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, outlastsItsWriter, "another writer has been refused for") {
		return
	}
	awaitTheReserve(t, ordinaryTTL)
}

func awaitTheReserve(t *testing.T, ttl time.Duration) {
	for _, store := range []uint64{1, 2} { // The greedy writer's leader, and a follower.
		c := newRig(t, 3)
		c.split("m")
		c.lead("z", store)
		c.limitLocks(1024)
		c.fill(longTTL)
		c.fill(ttl)
		if c.run(4 * time.Second); c.tryPut("z") || c.nodes[1].locks() != 4*1024 {
			t.Fatalf("the reserve is not used up, or young locks were evicted: %d are left", c.nodes[1].locks())
		}
		c.awaitRoom("z", 4*time.Second)
	}
}

func TestAFullStoreTakesASmallTransactionOfAnHour(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.limitLocks(1024)
	for _, keys := range []int{1024, 4, 1} {
		for locked := keys; locked > 0; {
			locked, _ = c.hog(1, 1, keys, 0)
		}
	}
	c.client().lock("z").commit("z", c.now())
}

func TestAWriterThatPassedForManyKeepsASmallTransactionOfAnHourOutForAtMostEightSeconds(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, outlastsItsWriter, "after eight seconds it is still told") {
		return
	}
	c := newRig(t, 3)
	c.limitLocks(1024)
	c.fill(longTTL)
	for began := c.oracle; ; c.run(100 * time.Millisecond) {
		tx := c.client()
		errs := c.call(tx.prewrite("z")).(*kvrpcpb.PrewriteResponse).Errors
		if len(errs) == 0 {
			tx.commit("z", c.now())
			return
		}
		if c.oracle.Sub(began) > 8*time.Second {
			t.Fatalf("after eight seconds it is still told: %v", errs)
		}
	}
}

func TestAnHoursLocksKeepABriefLargeTransactionOutForAtMostSeventySeconds(t *testing.T) {
	t.Parallel()
	const limit = 1024
	c := newRig(t, 3)
	c.limitLocks(limit)
	live, began := c.client().lock("k"), c.oracle
	c.fillFrom(1, "a")
	for c.lockFrom(honestOrigin, ordinaryTTL, "z", limit) == nil {
		if c.run(time.Second); c.oracle.Sub(began) > 70*time.Second {
			t.Fatal("it is still refused")
		}
	}
	// That room is not for lasting locks, and to use it takes nothing from the reserve.
	c.run(2 * upkeepInterval)
	if c.lockFrom(1, longTTL, "a", 8) != nil {
		t.Error("a large transaction that lasts was let in")
	}
	live.commit("k", c.now())
}

func TestTheRoomBesideOldLocksIsBoundedAndLeavesTheReserve(t *testing.T) {
	t.Parallel()
	const limit = 1024
	c := newRig(t, 3)
	c.limitLocks(limit)
	for range 3 {
		c.hog(greedy, 1, limit, 0)
	}
	var live []*client
	for range 13 {
		for _, keys := range []int{limit, 8} {
			for tx := c.lockFrom(1, ordinaryTTL, "a", keys); tx != nil; tx = c.lockFrom(1, ordinaryTTL, "a", keys) {
				live = append(live, tx)
			}
		}
		for _, tx := range live {
			tx.beat(longTTL)
		}
		if c.run(15 * time.Second); !c.putFrom(0, longTTL) || !c.putFrom(0, ordinaryTTL) {
			t.Fatalf("a small transaction was refused beside %d locks", c.nodes[1].locks())
		}
	}
	if held := c.nodes[1].locks(); held != 5*limit+limit/64 {
		t.Errorf("the store holds %d locks", held)
	}
}
