package replica

import (
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// salvageOrder returns the order that makes a new range, on the given stores, from the first store's replica of a key.
func (c *rig) salvageOrder(key string, stores ...uint64) *pb.Replacement {
	c.rangeIDs++
	order := &pb.Replacement{Barred: uint64(c.now())}
	for _, held := range c.nodes[stores[0]].host.ListReplicas() {
		if held.Range != nil && held.Range.Span().Contains([]byte(key)) {
			order.Old = held
		}
	}
	old := order.Old.Range
	desc := &pb.Range{Id: c.rangeIDs, Start: old.Start, End: old.End, Version: old.Version + 100, ConfVersion: 1}
	for _, store := range stores {
		desc.Voters = append(desc.Voters, pb.ReplicaID(1, store))
	}
	order.Ranges = []*pb.Range{desc}
	return order
}

// strandedRig has a range with the key a, of which only store 1's replica is left.
func strandedRig(t *testing.T) *rig {
	t.Parallel()
	c := newRig(t, 5)
	c.put("a")
	c.nodes[2].losePower(0)
	c.nodes[3].losePower(0)
	c.run(time.Second)
	return c
}

func (n *node) resolvesNow(key string) bool {
	now := n.rig.now()
	n.rig.run(3 * upkeepInterval)
	return n.resolved(key) > now
}

func TestARecoveredRangeIsResolvedAndReadButNotWrittenUntilItIsCopied(t *testing.T) {
	c := strandedRig(t)
	source, order := c.nodes[1], c.salvageOrder("a", 1, 4, 5)
	c.withheld = order.Ranges[0].Id
	c.must(source.host.Replace(order))
	c.run(2 * emptyLife)
	if !source.resolvesNow("a") || c.call(get("a", c.now())).(*kvrpcpb.GetResponse).NotFound {
		t.Fatal("the range waits for its copy")
	}
	c.begin("a", c.splitAt("m"))
	if reply := c.call(c.client().prewrite("b")); !txn.SaysBeginAgain(reply) || source.replica("a").log.Last() != firstIndex+1 {
		t.Fatalf("the range has one disk, and has proposed something; a prewrite got %v", reply)
	}

	c.isolate(1)
	if c.run(TickInterval); source.resolvesNow("a") {
		t.Fatal("the leader resolves without a quorum")
	}
	if c.heal(); !source.resolvesNow("a") {
		t.Fatal("support has not come back after lost frames")
	}
	for _, n := range c.nodes[4:] {
		n.losePower(0)
		n.start()
	}
	if !source.resolvesNow("a") {
		t.Fatal("support has not come back after the empty voters' restarts")
	}

	c.withheld = 0
	c.until("the range is copied", func() bool { return !source.replica("a").leader.uncopied })
	c.put("b")
	c.run(time.Second)
	source.losePower(0)
	c.put("c")
}

func TestARecoveredRangeEndsEarlierTransactionsWithoutAWrite(t *testing.T) {
	c := newPartsRig(t)
	earlier := c.blind("a", "z")
	earlier.vote(0)
	c.client().lock("y", "b")
	order := c.salvageOrder("z", 2, 1, 3)
	for _, store := range []uint64{1, 3} {
		c.must(c.nodes[store].host.Replace(&pb.Replacement{Old: c.salvageOrder("z", store).Old}))
	}
	c.withheld = order.Ranges[0].Id
	c.must(c.right.host.Replace(order))
	c.hangUp(c.left)
	c.expectEnd("abyz", 0)

	c.withheld = 0
	c.runInSession(time.Second)
	late := earlier.part(1)
	late.First = timestamp.TS(order.Barred) + 1
	if reply := c.replyTo(c.right.submit(late)); !txn.SaysBeginAgain(reply) || c.right.replica("z").leader.uncopied {
		t.Errorf("the transaction has ended, and its late part got %v", reply)
	}
}

// The first recovery's range looks lost to a second, since its other voters have yet to hear of it.
func TestARangeThatHasComeToLifeSinceItWasListedIsNotReplaced(t *testing.T) {
	c := strandedRig(t)
	source := c.nodes[1]
	c.isolate(1)
	c.must(source.host.Replace(c.salvageOrder("a", 1, 4, 5)))
	c.run(time.Second)
	late := c.salvageOrder("a", 1, 4, 5)
	c.heal()
	c.until("a second store has the range", func() bool { return c.nodes[4].replica("a") != nil })
	if source.host.Replace(late) == nil {
		t.Fatal("the range was replaced, though its other voters can go on without this store")
	}
	c.run(time.Second)
	if c.put("b"); source.host.Replace(late) == nil {
		t.Fatal("the range was replaced, though it has committed since the loss")
	}
}

func TestASurvivorThatWasIdleWhenItLostPowerHasItsLastCommitForARecovery(t *testing.T) {
	for survivor := 1; survivor <= 3; survivor++ {
		c := newRig(t, 3)
		c.put("a")
		c.run(3 * saveInterval)
		n := c.nodes[survivor]
		applied := n.host.ListReplicas()[0].Applied
		for _, n := range c.running() {
			n.losePower(0)
		}
		n.start()
		c.run(time.Second)
		if now := n.host.ListReplicas()[0].Applied; now != applied || len(n.versions("a")) != 1 {
			t.Errorf("store %d had applied entry %d, and is back at %d with the versions %v", survivor, applied, now, n.versions("a"))
		}
	}
}
