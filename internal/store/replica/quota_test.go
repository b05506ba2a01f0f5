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

// hog sends, all at once and on one connection, the prewrites of a transaction that never ends.
// It returns the keys that were locked, and the last refusal.
func (c *rig) hog(connection txn.Writer, batches, batchKeys, valueBytes int) (locked int, refusal *kvrpcpb.KeyError) {
	start, waiting := uint64(c.now()), batches
	name := func(i int) []byte { return fmt.Appendf(nil, "%d/%05d", start, i) }
	for b := range batches {
		req := &kvrpcpb.PrewriteRequest{PrimaryLock: name(0), StartVersion: start, MinCommitTs: start + 1, LockTtl: 1 << 40}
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
	c := newRig(t, 3)
	for range 8 {
		if _, refusal := c.hog(0, 40, 250, 1024); refusal != nil {
			t.Fatal(refusal)
		}
	}
}

func TestAClientThatFillsTheStoreLocksOutNoOrdinaryWriter(t *testing.T) {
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
	for refusal = nil; refusal == nil; {
		_, refusal = c.hog(0, 1, 4, 0)
	}
	if held := c.nodes[1].locks(); held > 4*limit || held <= 4*limit-4 {
		t.Errorf("the store holds %d locks", held)
	}
}

// tryPut reports whether a new writer's small transaction gets its lock, and then commits it.
func (c *rig) tryPut(key string) bool {
	tx := c.client()
	if len(c.call(tx.prewrite(key)).(*kvrpcpb.PrewriteResponse).Errors) > 0 {
		return false
	}
	tx.commit(key, c.now())
	return true
}

func TestAWriterThatPassesForManyDoesNotKeepTheReserve(t *testing.T) {
	const limit = 1024
	// The store that refuses the others may lead the greedy writer's locks, or only follow them.
	for _, store := range []uint64{1, 2} {
		c := newRig(t, 3)
		c.split("m")
		c.lead("z", store)
		for _, n := range c.running() {
			n.host.quota.Limit = txn.Size{Keys: limit, Bytes: 1 << 20}
		}
		for _, keys := range []int{limit, 4, 1} {
			for locked := keys; locked > 0; {
				locked, _ = c.hog(0, 1, keys, 0)
			}
		}
		c.run(4 * time.Second)
		if c.tryPut("z") || c.nodes[1].locks() != 4*limit {
			t.Fatalf("the reserve is not used up, or young locks were evicted: %d are left", c.nodes[1].locks())
		}
		for began := c.oracle; !c.tryPut("z"); c.run(100 * time.Millisecond) {
			if c.oracle.Sub(began) > 4*time.Second {
				t.Fatalf("store %d still refuses other writers", store)
			}
		}
		if c.run(5 * time.Second); c.nodes[1].locks() != 3*limit {
			t.Errorf("%d locks are left, though freeing the reserve takes only one transaction", c.nodes[1].locks())
		}
	}
}

func TestAWriterThatHasGoneDoesNotKeepAStoreFullButALiveOneIsSpared(t *testing.T) {
	const limit = 1024
	c := newRig(t, 3)
	c.nodes[1].host.quota.Limit = txn.Size{Keys: limit, Bytes: 1 << 20}
	live := c.client().lock("k")
	for _, keys := range []int{limit, limit, limit - 1} {
		c.hog(0, 1, keys, 0)
	}
	for began, locked := c.oracle, 0; locked == 0; c.run(time.Second) {
		c.call(txn.Heartbeat(&kvrpcpb.TxnHeartBeatRequest{PrimaryLock: []byte("k"), StartVersion: uint64(live.start)}))
		locked, _ = c.hog(0, 1, limit, 0)
		if waited := c.oracle.Sub(began); locked > 0 && waited < time.Minute || waited > 70*time.Second {
			t.Fatalf("after %s, a large transaction locked %d keys", waited, locked)
		}
	}
	live.commit("k", c.now())
}

func TestAWriterThatStaysAndPassesForManyDoesNotStopTheOthers(t *testing.T) {
	if knownbug.Expected(t, "A writer that stays, and passes for many, can keep a store full of young locks") {
		return
	}
	const limit = 1024
	c := newRig(t, 3)
	c.nodes[1].host.quota.Limit = txn.Size{Keys: limit, Bytes: 1 << 20}
	for range 10 {
		for _, keys := range []int{limit, 4, 1} {
			for locked := keys; locked > 0; {
				locked, _ = c.hog(0, 1, keys, 0)
			}
		}
		if c.tryPut("z") {
			return
		}
		c.run(time.Second)
	}
	t.Fatal("another writer has been refused for ten seconds")
}

func TestASmallTransactionDoesNotCostOneOfTheLargestItsLastPrewrite(t *testing.T) {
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

// crowd uses up the reserve of a store whose limit is 1,024 keys, and has the store make room for ten seconds.
func (c *rig) crowd(eachSecond func()) {
	for _, keys := range []int{1024, 4, 1} {
		for locked := keys; locked > 0; {
			locked, _ = c.hog(0, 1, keys, 0)
		}
	}
	room := false
	for range 10 {
		eachSecond()
		c.run(time.Second)
		room = c.tryPut("y") || room
	}
	if !room {
		c.Fatal("the store has made no room")
	}
}

// The victim is the oldest and, unless its primary is still to be locked, large enough to free the reserve by itself.
func TestAStoreThatMakesRoomHonoursAnOrdinaryTimeToLive(t *testing.T) {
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

// A prewrite's reply cannot grant less than was asked for.
func TestAStoreThatMakesRoomHonoursALongTimeToLive(t *testing.T) {
	if knownbug.Expected(t, "A store that is full of locks may not honour a time to live of over half a minute") {
		return
	}
	c := newRig(t, 3)
	c.nodes[1].host.quota.Limit = txn.Size{Keys: 1024, Bytes: 1 << 20}
	tx := c.client().lock("z")
	c.crowd(func() {})
	tx.commit("z", c.now())
}
