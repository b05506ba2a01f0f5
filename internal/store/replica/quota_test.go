package replica

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
	"github.com/rangefeed/rangefeed/internal/store/txn"
)

// ordinaryTTL is the longest that TiKV's Go client asks for. No store grants endlessTTL.
const ordinaryTTL, longTTL, endlessTTL = 20 * time.Second, time.Hour, (1 << 40) * time.Millisecond

// hog sends, all at once and on one connection, the prewrites of a transaction that it never ends.
// It returns the keys that were locked, and the last refusal.
func (c *rig) hog(connection txn.Writer, batches, batchKeys, valueBytes int) (locked int, refusal *kvrpcpb.KeyError) {
	return c.hogFor(longTTL, connection, batches, batchKeys, valueBytes)
}

func (c *rig) hogFor(ttl time.Duration, connection txn.Writer, batches, batchKeys, valueBytes int) (locked int, refusal *kvrpcpb.KeyError) {
	start, waiting := uint64(c.now()), batches
	name := func(i int) []byte { return fmt.Appendf(nil, "%d/%05d", start, i) }
	for b := range batches {
		req := &kvrpcpb.PrewriteRequest{PrimaryLock: name(0), StartVersion: start, MinCommitTs: start + 1, LockTtl: uint64(ttl.Milliseconds())}
		for i := range batchKeys {
			req.Mutations = append(req.Mutations, &kvrpcpb.Mutation{Key: name(b*batchKeys + i), Value: make([]byte, valueBytes)})
		}
		c.nodes[1].host.Submit(&Request{Command: from(connection, txn.Prewrite(req)), Done: func(reply any, err error) {
			c.must(err)
			waiting--
			if errs := reply.(*kvrpcpb.PrewriteResponse).Errors; len(errs) > 0 {
				refusal = errs[0]
			} else {
				locked += batchKeys
			}
		}})
	}
	c.until("the prewrites are answered", func() bool { return waiting == 0 })
	return locked, refusal
}

func TestATransactionIsRefusedAtItsLimitAndToldWhichThatIs(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.nodes[1].host.quota.Limit = txn.Size{Keys: 1000, Bytes: 1 << 20}
	if locked, refusal := c.hog(0, 101, 10, 0); locked != 1000 || !strings.Contains(refusal.GetAbort(), "1000 keys") || !strings.Contains(refusal.GetAbort(), "--max-txn-keys") {
		t.Errorf("it locked %d keys, and was told: %v", locked, refusal)
	}
	if locked, refusal := c.hog(0, 11, 1, 100_000); locked != 10 || !strings.Contains(refusal.GetAbort(), "1048576 bytes") || !strings.Contains(refusal.GetAbort(), "--max-txn-size") {
		t.Errorf("it locked %d values, and was told: %v", locked, refusal)
	}
}

func TestTheDefaultsTakeEightTransactionsOfTenThousandKilobyteRows(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	for range 8 {
		if _, refusal := c.hog(0, 40, 250, 1024); refusal != nil {
			t.Fatal(refusal)
		}
	}
}

func TestAClientThatFillsTheStoreLocksOutNoOrdinaryWriter(t *testing.T) {
	t.Parallel()
	const limit = 1024
	c := newRig(t, 3)
	host, greedy, ordinary := c.nodes[1].host, txn.Writer(1), txn.Writer(2)
	host.quota.Limit = txn.Size{Keys: limit, Bytes: 1 << 20}
	var refusal *kvrpcpb.KeyError
	for _, keys := range []int{limit, 100, 4, 1} { // Ever smaller transactions find every gap.
		for refusal = nil; refusal == nil; {
			_, refusal = c.hog(greedy, 1, keys, 0)
		}
	}
	if !strings.Contains(refusal.Retryable, "3072 keys") || !strings.Contains(refusal.Retryable, "--max-txn-keys") {
		t.Errorf("it was told: %v", refusal)
	}
	// In time the ordinary writer uses many times its share of the reserve.
	for range limit / 4 {
		tx := c.client()
		tx.primary = "k"
		var reply *kvrpcpb.PrewriteResponse
		req := &kvrpcpb.PrewriteRequest{PrimaryLock: []byte("k"), StartVersion: uint64(tx.start), LockTtl: 3000, Mutations: []*kvrpcpb.Mutation{{Key: []byte("k")}}}
		host.Submit(&Request{Command: from(ordinary, txn.Prewrite(req)), Done: func(r any, _ error) { reply, _ = r.(*kvrpcpb.PrewriteResponse) }})
		c.until("the prewrite is answered", func() bool { return reply != nil })
		if len(reply.Errors) > 0 {
			t.Fatal(reply)
		}
		tx.commit("k", c.now())
	}
	// Even on a new connection each time, nobody takes more than the reserve.
	c.fill(longTTL)
	c.fill(ordinaryTTL)
	if held := c.nodes[1].locks(); held > 4*limit || held <= 4*limit-4 {
		t.Errorf("the store holds %d locks", held)
	}
}

// fill has a writer that passes for any number take all that it can of a store whose limit is 1,024 keys.
func (c *rig) fill(ttl time.Duration) {
	for _, keys := range []int{1024, 4, 1} {
		for locked := keys; locked > 0; {
			locked, _ = c.hogFor(ttl, 0, 1, keys, 0)
		}
	}
}

// tryPut reports whether a new writer's small transaction gets its lock, and then commits it.
func (c *rig) tryPut(key string) bool {
	tx := c.client()
	tx.ttl = ordinaryTTL
	if len(c.call(tx.prewrite(key)).(*kvrpcpb.PrewriteResponse).Errors) > 0 {
		return false
	}
	tx.commit(key, c.now())
	return true
}

// limitLocks gives every store a limit of so many keys.
func (c *rig) limitLocks(keys int) {
	for _, n := range c.running() {
		n.host.quota.Limit = txn.Size{Keys: keys, Bytes: 1 << 20}
	}
}

// awaitRoom fails unless a new writer's small transaction commits in time.
func (c *rig) awaitRoom(key string, patience time.Duration) {
	c.Helper()
	for began := c.oracle; !c.tryPut(key); c.run(100 * time.Millisecond) {
		if c.oracle.Sub(began) > patience {
			c.Fatalf("another writer has been refused for %s", patience)
		}
	}
}

func TestAWriterThatPassesForManyDoesNotKeepTheReserve(t *testing.T) {
	t.Parallel()
	// The store that serves the others may lead the greedy writer's locks, or only follow them.
	for _, store := range []uint64{1, 2} {
		c := newRig(t, 3)
		c.split("m")
		c.lead("z", store)
		c.limitLocks(1024)
		lasting := c.client().lock("a")
		c.fill(longTTL)
		c.awaitRoom("z", 0)
		lasting.ttl = time.Second
		if reply := c.call(lasting.prewrite("b")).(*kvrpcpb.PrewriteResponse); len(reply.Errors) == 0 {
			t.Error("a lasting transaction got into the reserve by asking for less")
		}
		if _, refusal := c.hog(0, 1, 1, 0); !strings.Contains(refusal.GetRetryable(), "within 30s") {
			t.Errorf("one more lasting lock got: %v", refusal)
		}
		c.run(time.Second) // The followers learn that the other writer's lock has gone.
		c.fill(ordinaryTTL)
		if c.run(time.Second); c.tryPut("z") {
			t.Fatalf("store %d has room beside %d locks", store, c.nodes[store].locks())
		}
		c.awaitRoom("z", ordinaryTTL+4*time.Second)
	}
}

// Several leaders can together give a follower more than its limit, as one with a higher limit does here.
func TestLastingLocksThatAStoreOnlyFollowsLeaveItSomeReserve(t *testing.T) {
	t.Parallel()
	const limit = 1024
	c := newRig(t, 3)
	c.split("m")
	c.lead("z", 2)
	c.limitLocks(limit)
	c.nodes[1].host.quota.Limit.Keys *= 2
	c.fill(longTTL)
	held := c.nodes[1].locks()
	c.awaitRoom("z", 4*time.Second)
	// Locks that are kept alive never count as lasting, or each would make room for another.
	var live []*client
	for second := range 10 {
		for i := 0; ; i++ {
			tx := c.client()
			if tx.ttl = ordinaryTTL; len(c.call(tx.prewrite(fmt.Sprint("z", second, "/", i))).(*kvrpcpb.PrewriteResponse).Errors) > 0 {
				break
			}
			live = append(live, tx)
		}
		for _, tx := range live {
			tx.beat(endlessTTL)
		}
		c.run(time.Second)
	}
	if len(live) != limit/2 || c.nodes[1].locks() != held+limit/2 {
		t.Errorf("the store has lent %d locks, and %d are left of the %d before", len(live), c.nodes[1].locks()-len(live), held)
	}
}

// beat asks for so much more life, and returns how much was granted.
func (t *client) beat(life time.Duration) time.Duration {
	age := t.now().Sub(t.start)
	req := &kvrpcpb.TxnHeartBeatRequest{PrimaryLock: []byte(t.primary), StartVersion: uint64(t.start), AdviseLockTtl: uint64((age + life).Milliseconds())}
	millis := t.call(txn.Heartbeat(req)).(*kvrpcpb.TxnHeartBeatResponse).LockTtl
	return time.Duration(millis)*time.Millisecond - age
}

func TestAHeartbeatInACrowdedStoreIsToldThatItGetsOnlyHalfAMinute(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.limitLocks(1024)
	early, late := c.client(), c.client()
	early.ttl, late.ttl = time.Second, time.Second
	if granted := early.lock("y").beat(time.Hour); granted != time.Hour {
		t.Errorf("a store with room granted %s", granted)
	}
	c.fill(longTTL)
	late.start = c.now()
	if granted := late.lock("z").beat(time.Hour); granted < 29*time.Second || granted > 30*time.Second {
		t.Errorf("a crowded store granted %s", granted)
	}
	if granted := early.beat(time.Hour); granted < 59*time.Minute {
		t.Errorf("it took back all but %s", granted)
	}
}

func TestAWriterThatHasGoneDoesNotKeepAStoreFullButALiveOneIsSpared(t *testing.T) {
	t.Parallel()
	const limit = 1024
	for name, fill := range map[string]func(*rig){
		"by prewrites": func(c *rig) {
			for _, ttl := range []time.Duration{endlessTTL, 62 * time.Minute, longTTL} {
				c.fill(ttl)
			}
		},
		"by heartbeats, for secondaries elsewhere": func(c *rig) {
			for i := range 3 {
				tx := c.client()
				tx.ttl = time.Second
				tx.lock(fmt.Sprint("z", i)).beat(endlessTTL)
				req := &kvrpcpb.PrewriteRequest{PrimaryLock: []byte(tx.primary), StartVersion: uint64(tx.start), MinCommitTs: uint64(tx.start + 1), LockTtl: 1000}
				for k := range limit - 1 {
					req.Mutations = append(req.Mutations, &kvrpcpb.Mutation{Key: fmt.Append(nil, "b", i, "/", k)})
				}
				c.call(txn.Prewrite(req))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newRig(t, 3)
			c.split("m")
			c.limitLocks(limit)
			live := c.client().lock("k")
			fill(c)
			for began, locked := c.oracle, 0; locked == 0; {
				live.beat(longTTL)
				c.oracle = c.oracle.Add(4 * time.Minute)
				c.run(5 * time.Second)
				locked, _ = c.hog(0, 1, limit, 0)
				if waited := c.oracle.Sub(began); locked > 0 && waited < longTTL || locked == 0 && waited > 61*time.Minute {
					t.Fatalf("after %s, a large transaction locked %d keys", waited, locked)
				}
			}
			live.commit("k", c.now())
		})
	}
}

func TestAClientIsToldThatItCannotHaveAnEndlessTimeToLive(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	tx := c.client()
	tx.ttl = endlessTTL
	if errs := c.call(tx.prewrite("k")).(*kvrpcpb.PrewriteResponse).Errors; len(errs) == 0 || !strings.Contains(errs[0].Abort, "within an hour") || c.nodes[1].locks() > 0 {
		t.Fatalf("the prewrite got: %v", errs)
	}
	// The hour is from now, and not from the transaction's start.
	c.oracle = c.oracle.Add(2 * time.Hour)
	c.run(time.Second)
	tx.ttl = c.now().Sub(tx.start) + time.Hour
	if granted := tx.lock("k").beat(endlessTTL); granted < time.Hour || granted > 61*time.Minute {
		t.Errorf("a heartbeat was granted %s", granted)
	}
	tx.commit("k", c.now())
}

// A merge puts brief secondaries and their lasting primary into one holder.
func TestMergesDoNotMakeAFullStoreTakeEverMoreLocks(t *testing.T) {
	t.Parallel()
	const limit, rounds = 1024, 4
	c := newRig(t, 3)
	c.limitLocks(limit)
	var hogs []*client
	for i := range rounds * limit / 8 {
		hogs = append(hogs, c.client().lock(fmt.Sprint("a", i)))
	}
	c.fill(longTTL)
	for round := range rounds {
		c.split("m")
		for i, tx := range hogs[round*limit/8:][:limit/8] {
			tx.ttl = ordinaryTTL
			for k := range 4 {
				c.call(tx.prewrite(fmt.Sprint("z", round, "/", i, "/", k)))
			}
		}
		c.order("a", c.mergeWith("z"))
		c.run(3 * time.Second)
		if held := c.nodes[1].locks(); held > 4*limit {
			t.Fatalf("after %d merges the store holds %d locks", round+1, held)
		}
	}
	c.awaitRoom("y", ordinaryTTL+4*time.Second)
}

func TestAWriterThatStaysAndPassesForManyDoesNotStopTheOthers(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "A writer that stays, and passes for many, can keep a store full of young locks", "another writer has been refused for") {
		return
	}
	c := newRig(t, 3)
	c.limitLocks(1024)
	for range 10 {
		for origin := range txn.Origin(8) {
			c.fillFrom(1+origin, "a")
		}
		if c.putFrom(honestOrigin, ordinaryTTL) {
			return
		}
		c.run(time.Second)
	}
	t.Fatal("another writer has been refused for ten seconds")
}

func TestASmallTransactionDoesNotCostOneOfTheLargestItsLastPrewrite(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.nodes[1].host.quota.Limit = txn.Size{Keys: 1024, Bytes: 1 << 20}
	c.client().lock("k")
	for range 3 {
		if _, refusal := c.hog(0, 4, 256, 0); refusal != nil {
			t.Fatal(refusal)
		}
	}
	if locked, _ := c.hog(0, 4, 256, 0); locked > 0 {
		t.Errorf("a fourth locked %d keys", locked)
	}
}

// crowd uses up the reserve of a store whose limit is 1,024 keys, with brief secondaries of lasting
// primaries, and has the store make room for ten seconds.
func (c *rig) crowd(eachSecond func()) {
	hogs := c.primaries()
	c.fill(longTTL)
	for i, tx := range hogs {
		tx.ttl = time.Second
		c.call(tx.prewrite(fmt.Sprint("brief", i)))
	}
	if c.tryPut("y") {
		c.Fatal("the reserve is not used up")
	}
	// Under this limit they are more than the store bears with, so it has to evict.
	keys, room := &c.nodes[1].host.quota.Limit.Keys, false
	*keys /= 4
	defer func() { *keys *= 4 }()
	for range 10 {
		eachSecond()
		c.run(time.Second)
		room = c.tryPut("y") || room
	}
	if !room {
		c.Fatal("the store has made no room")
	}
}

func TestAStoreThatMakesRoomHonoursAnOrdinaryTimeToLive(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"by its prewrite", "by heartbeats", "before its primary is locked"} {
		t.Run(how, func(t *testing.T) {
			c := newRig(t, 3)
			c.split("m")
			c.nodes[1].host.quota.Limit = txn.Size{Keys: 1024, Bytes: 1 << 20}
			tx, beat := c.client(), func() {}
			tx.ttl, tx.primary = 20*time.Second, "z"
			if how == "by heartbeats" {
				tx.ttl, beat = 2*time.Second, func() {
					ttl := c.now().Sub(tx.start) + 20*time.Second
					c.call(txn.Heartbeat(&kvrpcpb.TxnHeartBeatRequest{PrimaryLock: []byte("z"), StartVersion: uint64(tx.start), AdviseLockTtl: uint64(ttl.Milliseconds())}))
				}
			}
			if how != "before its primary is locked" {
				tx.lock("z")
			}
			req := &kvrpcpb.PrewriteRequest{PrimaryLock: []byte("z"), StartVersion: uint64(tx.start), MinCommitTs: uint64(tx.start + 1), LockTtl: uint64(tx.ttl.Milliseconds())}
			for i := range 1024 {
				req.Mutations = append(req.Mutations, &kvrpcpb.Mutation{Key: fmt.Append(nil, "k", i)})
			}
			c.call(txn.Prewrite(req))
			c.crowd(beat)
			tx.lock("z").commit("z", c.now())
		})
	}
}

func TestAStoreThatMakesRoomHonoursALongTimeToLive(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.split("m")
	c.limitLocks(1024)
	silent, extended := c.client().lock("x"), c.client()
	extended.ttl = time.Second
	extended.lock("z").lock("k").beat(time.Hour)
	c.crowd(func() {})
	for range 70 { // Being refused for a large transaction costs the others nothing either.
		c.hog(0, 1, 1024, 0)
		c.run(time.Second)
	}
	silent.commit("x", c.now())
	extended.commit("z", c.now())
}

// Older transactions take the reserve only later, and must not push a newer one's locks into it.
func TestAStoreThatMakesRoomSparesALockThatWasTakenWhileItHadRoom(t *testing.T) {
	t.Parallel()
	for name, secondary := range map[string]string{"beside its primary": "x", "in another range": "k"} {
		t.Run(name, func(t *testing.T) {
			c := newRig(t, 3)
			c.split("m")
			c.limitLocks(1024)
			var older []*client
			for i := range 256 {
				tx := c.client()
				tx.ttl = 30 * time.Second
				older = append(older, tx.lock(fmt.Sprint("a", i)))
			}
			honest := c.client()
			honest.ttl = time.Second
			honest.lock("z", secondary).beat(time.Hour)
			c.run(time.Second)
			c.fill(longTTL)
			for i, tx := range older {
				tx.lock(fmt.Sprint("b", i))
			}
			c.fill(ordinaryTTL)
			if c.tryPut("y") {
				t.Fatal("the reserve is not used up")
			}
			for range 10 {
				c.run(time.Second)
				c.tryPut("y")
			}
			honest.commit("z", c.now())
		})
	}
}

// A store that only follows cannot refuse lasting locks, so those can fill the first half of its reserve.
func TestAStoreThatOtherLeadersOverfillSparesALockThatWasTakenWhileItHadRoom(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.split("m")
	honest := c.client()
	honest.ttl = time.Second
	honest.lock("z", "x").beat(time.Hour)
	c.run(time.Second)
	for range 4 {
		c.hog(0, 1, 1024, 0)
	}
	c.limitLocks(1024) // It is as if other leaders had given it those.
	for range 10 {
		c.fill(ordinaryTTL)
		c.run(time.Second)
	}
	honest.commit("z", c.now())
}

// The primary's store acknowledges a time to live of which the secondary's knows nothing.
func TestAStoreThatMakesRoomHonoursThePrimaryOfABriefLockInItsReserve(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.split("m")
	c.limitLocks(1024)
	tx := c.client().lock("z")
	c.fill(longTTL)
	tx.ttl = time.Second
	tx.lock("k")
	c.fill(ordinaryTTL)
	for range 10 {
		c.tryPut("y")
		c.run(time.Second)
	}
	tx.commit("z", c.now())
}

// overstay has a writer that passes for many fill all the room that a store whose limit is 1,024 keys makes, again
// and again, with brief secondaries of its lasting primaries. It fails unless there is room once that writer has gone.
func (c *rig) overstay(hogs []*client) {
	for round := range 4 {
		for i, tx := range hogs[round*128:][:128] {
			tx.ttl = time.Second
			for k := range 4 {
				c.call(tx.prewrite(fmt.Sprint("brief", round, "/", i, "/", k)))
			}
		}
		c.tryPut("y")
		c.run(8 * time.Second)
		if held := c.nodes[1].locks(); held > 6*1024+512 {
			c.Fatalf("the store holds %d locks", held)
		}
	}
	c.awaitRoom("y", 2*upkeepInterval)
}

func (c *rig) primaries() (hogs []*client) {
	for i := range 512 {
		hogs = append(hogs, c.client().lock(fmt.Sprint("primary", i)))
	}
	return hogs
}

func TestAStoreThatMustEvictSparesALockThatWasTakenBeforeOtherLeadersOverfilledIt(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.split("m")
	honest := c.client()
	honest.ttl = time.Second
	honest.lock("z", "k").beat(time.Hour)
	hogs := c.primaries()
	for range 4 {
		c.hog(0, 1, 1024, 0)
	}
	c.limitLocks(1024)
	c.run(2 * upkeepInterval)
	c.overstay(hogs)
	honest.commit("z", c.now())
}

func TestAStoreThatMustEvictHonoursThePrimaryOfABriefLockInItsReserve(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "A store whose reserve of locks is used up may not honour a primary's long time to live", "the commit of z was refused") {
		return
	}
	c := newRig(t, 3)
	c.split("m")
	c.limitLocks(1024)
	tx, hogs := c.client().lock("z"), c.primaries()
	c.fill(longTTL)
	tx.ttl = time.Second
	tx.lock("k")
	c.overstay(hogs)
	tx.commit("z", c.now())
}
