package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
	"github.com/rangefeed/rangefeed/internal/shed"
	"github.com/rangefeed/rangefeed/internal/store/txn"
)

// open has a writer begin so many transactions at once, each on a new key. It returns those that got their locks.
func (c *rig) open(w txn.Writer, count int) (opened []*client) {
	waiting := count
	for range count {
		tx := c.client()
		c.nodes[1].host.Submit(&Request{Command: from(w, tx.prewrite(fmt.Sprint("k", tx.start))), Done: func(reply any, err error) {
			c.must(err)
			waiting--
			switch refusals := reply.(*kvrpcpb.PrewriteResponse).Errors; {
			case len(refusals) == 0:
				opened = append(opened, tx)
			case refusals[0].Retryable == "":
				c.Fatal(refusals)
			}
		}})
	}
	c.until("the prewrites are answered", func() bool { return waiting == 0 })
	return opened
}

const greedy, modest txn.Writer = 1, 2

func TestAWriterThatEndsNothingCanOpenOnlySoManyTransactionsAndStopsNoOther(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	opened := c.open(greedy, 5000)
	if len(opened) != 4096+64 {
		t.Fatalf("it opened %d", len(opened))
	}
	// In time the other writer opens many times its share. Nor is it shed for the first one's refusals.
	for range 50 {
		if more := len(c.open(greedy, 100)); more > 0 {
			t.Fatalf("it opened %d more", more)
		}
		others := c.open(modest, 4)
		if len(others) != 4 {
			t.Fatalf("the other writer opened %d of 4", len(others))
		}
		for _, tx := range others {
			tx.commit(tx.primary, c.now())
		}
		c.run(TickInterval)
		if delay := c.nodes[1].host.Delay(); delay > shed.Target {
			t.Fatalf("the store tells the oracle of a delay of %s", delay)
		}
	}
	// What is open may go on, and what ends makes room.
	last := opened[len(opened)-1]
	if reply := c.call(from(greedy, last.prewrite("another"))).(*kvrpcpb.PrewriteResponse); len(reply.Errors) > 0 {
		t.Fatal(reply)
	}
	for _, tx := range opened[len(opened)-11 : len(opened)-1] {
		tx.commit(tx.primary, c.now())
	}
	c.run(TickInterval)
	if more := len(c.open(greedy, 100)); more != 10 {
		t.Fatalf("it ended 10, and opened %d", more)
	}
}

// Stores that each refused by themselves would refuse different transactions, and few would get all their locks.
func TestAStoreThatRefusesMostWritersForItsCrowdHasTheOracleShed(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.open(greedy, 4096)
	for range 3 {
		c.open(greedy, 100)
		c.open(modest, 100)
	}
	c.run(TickInterval)
	if delay := c.nodes[1].host.Delay(); delay <= shed.Onset {
		t.Fatalf("the store tells the oracle of a delay of %s", delay)
	}
	c.run(time.Second)
	if delay := c.nodes[1].host.Delay(); delay > shed.Target {
		t.Fatalf("a second after the last refusal, the delay is %s", delay)
	}
}

func TestRequestsThatEndNoLockDoNotComeBeforeTheCommitsOfOthers(t *testing.T) {
	t.Parallel()
	floods := map[string]func(tx *client, key []byte) txn.Command{
		"checks that write a rollback": func(tx *client, key []byte) txn.Command {
			return txn.CheckStatus(&kvrpcpb.CheckTxnStatusRequest{PrimaryKey: key, LockTs: uint64(tx.start), RollbackIfNotExist: true})
		},
		"checks": func(tx *client, key []byte) txn.Command {
			return txn.CheckStatus(&kvrpcpb.CheckTxnStatusRequest{PrimaryKey: key, LockTs: uint64(tx.start)})
		},
		"rollbacks": func(tx *client, key []byte) txn.Command { return rollbackOf(string(key), tx.start) },
		"commits":   func(tx *client, key []byte) txn.Command { return tx.commitOf(string(key), tx.start+1) },
		"heartbeats": func(tx *client, key []byte) txn.Command {
			return txn.Heartbeat(&kvrpcpb.TxnHeartBeatRequest{PrimaryLock: key, StartVersion: uint64(tx.start)})
		},
	}
	for name, request := range floods {
		t.Run(name, func(t *testing.T) {
			c := newRig(t, 3)
			// One lock of its own must not win the flood a better place.
			n, honest, hostile, before := c.nodes[1], c.client().lock("a"), c.client().lock("b"), 0
			var commit *answer
			for i := range 10_000 {
				n.host.Submit(&Request{Command: request(hostile, fmt.Append(nil, "k", i)), Done: func(any, error) {
					if !commit.done {
						before++
					}
				}})
			}
			commit = n.submit(honest.commitOf("a", c.now()))
			c.until("the commit is answered", func() bool { return commit.done })
			if c.must(commit.err); before > 1000 {
				t.Fatalf("%d were answered before the commit", before)
			}
		})
	}
}

func TestACrowdedStoreTakesASmallTransactionHoweverItsKeysAreSpread(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	var keys []string
	for i := range 100 {
		keys = append(keys, fmt.Sprintf("r%03d", i))
	}
	c.split(keys...)
	c.open(greedy, 4096)
	c.client().lock(keys...)
}

func TestATransactionCountsAgainstItsWriterUntilItHasEndedInEveryRange(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.split("m")
	c.open(greedy, 4096)
	left := 0
	for range 3 {
		for _, tx := range c.open(greedy, 64) {
			first := tx.primary
			tx.primary = ""
			if reply := c.call(from(greedy, tx.prewrite(fmt.Sprint("z", tx.start)))).(*kvrpcpb.PrewriteResponse); len(reply.Errors) == 0 {
				left++
			}
			c.call(txn.Rollback(&kvrpcpb.BatchRollbackRequest{StartVersion: uint64(tx.start), Keys: [][]byte{[]byte(first)}}))
		}
		c.run(2 * TickInterval)
	}
	if left != 64 {
		t.Errorf("in a crowded store, a writer has left %d transactions open", left)
	}
}

// Without certificates each connection is a writer, and TiKV's Go client has four.
const hoarders, firstHoarder txn.Writer = 4, 10

// hoard has a client crowd the store, and then use up the share of each of its connections. It returns those transactions.
func (c *rig) hoard() (shares [hoarders][]*client) {
	c.open(firstHoarder, 4096)
	for w := range hoarders {
		shares[w] = c.open(firstHoarder+w, 64)
	}
	return shares
}

// mustShedNobody has the hoarder ask for more, and another writer commit so many transactions in each tick.
func (c *rig) mustShedNobody(others int, meanwhile func()) {
	for range 30 {
		meanwhile()
		for w := range hoarders {
			c.open(firstHoarder+w, 10)
		}
		for _, tx := range c.open(modest, others) {
			tx.commit(tx.primary, c.now())
		}
		c.run(TickInterval)
		if delay := c.nodes[1].host.Delay(); delay > shed.Target {
			c.Fatalf("the store tells the oracle of a delay of %s", delay)
		}
	}
}

func TestAClientThatEndsNothingHasNobodyShed(t *testing.T) {
	t.Parallel()
	for _, others := range []int{0, 1} {
		t.Run(fmt.Sprint(others, " other writers"), func(t *testing.T) {
			c := newRig(t, 3)
			c.hoard()
			c.run(4 * time.Second)
			c.mustShedNobody(others, func() {})
		})
	}
}

func TestAClientThatEndsLittleHasNobodyShed(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	shares := c.hoard()
	c.run(4 * time.Second)
	c.endLittle(shares)
}

func TestAClientThatEndsLittleHasNobodyShedThoughItsLocksDoNotLast(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	shares := c.hoard()
	c.oracle = c.oracle.Add(time.Hour - 50*time.Second)
	c.run(13 * time.Second)
	c.endLittle(shares)
}

func (c *rig) endLittle(shares [hoarders][]*client) {
	c.mustShedNobody(1, func() {
		for w, open := range shares {
			for _, tx := range open[:2] {
				tx.commit(tx.primary, c.now())
			}
			shares[w] = open[2:]
		}
	})
}

// To the store this is a surge: the whole crowd is new, and most writers are refused.
func TestAClientWhoseCrowdIsNewHasNobodyShed(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "A writer that crowds the stores can have everybody's transactions shed", "the store tells the oracle of a delay") {
		return
	}
	c := newRig(t, 3)
	c.hoard()
	c.mustShedNobody(1, func() {})
}

// TiKV's Java client asks for an hour to live. Here 500 transactions begin each second, and take eight to end.
func TestASurgeOfLastingTransactionsIsShedLikeAnyOther(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	for range 82 {
		c.open(greedy, 50)
		c.run(100 * time.Millisecond)
	}
	for range 3 {
		c.open(greedy, 100)
		c.open(modest, 100)
	}
	c.run(TickInterval)
	if delay := c.nodes[1].host.Delay(); delay <= shed.Onset {
		t.Fatalf("the store tells the oracle of a delay of %s", delay)
	}
}

// On real processes, 135,000 open transactions took all of a store's core, and held the checkpoint for 5 s.
func TestNewConnectionsCannotOpenEverMoreTransactions(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "A writer with thousands of connections can hold the checkpoint for over two seconds", "transactions are open, and the store takes more") {
		return
	}
	const most = 4 * 4096
	c := newRig(t, 3)
	for w, open := firstHoarder, 0; open <= most; w++ {
		more := len(c.open(w, 64))
		if open += more; more == 0 {
			return
		}
	}
	t.Fatalf("over %d transactions are open, and the store takes more", most)
}
