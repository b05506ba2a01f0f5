package replica

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/store/txn"
)

func TestAFullStoreRefusesValuesAndTakesDeletes(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.put("old")
	begun := c.client().lock("begun")
	c.leader("k").host.SetFull(true)
	for _, op := range []kvrpcpb.Op{kvrpcpb.Op_Put, kvrpcpb.Op_Insert} {
		req := &kvrpcpb.PrewriteRequest{StartVersion: uint64(c.now()), PrimaryLock: []byte("k"), Mutations: []*kvrpcpb.Mutation{{Op: op, Key: []byte("k")}}}
		refusals := c.call(txn.Prewrite(req)).(*kvrpcpb.PrewriteResponse).Errors
		if len(refusals) == 0 || !strings.Contains(refusals[0].Retryable, errDiskFull.Error()) {
			t.Errorf("%s is answered with %v", op, refusals)
		}
	}
	begun.commit("begun", c.now())
	c.delete("old")
}

func TestAFullStoreVotesAgainstThePartsThatItRefuses(t *testing.T) {
	c := newPartsRig(t)
	c.right.host.SetFull(true)
	tx := c.inParts("a", "z")
	tx.vote(0)
	if reply := c.replyTo(c.right.submit(tx.part(1))); !txn.SaysBeginAgain(reply) {
		t.Fatalf("the part was told %v", reply)
	}
	if votes := c.lines[c.right].votes; len(votes) != 1 || !votes[0].Against || votes[0].Name != c.lines[c.left].votes[0].Name {
		t.Fatalf("the refusal led to the votes %v", votes)
	}
}

// Control takes the leaders from a full store. A client that was refused there would never find them.
func TestAFullStoreSendsWritersToTheNewLeader(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.lead("k", 2)
	c.nodes[1].host.SetFull(true)
	a := c.nodes[1].submit(c.client().prewrite("k"))
	c.until("the full store answers", func() bool { return a.done })
	if e, ok := errors.AsType[*NotLeaderError](a.err); !ok || e.Leader == 0 {
		t.Fatalf("the writer was told %v, %v", a.reply, a.err)
	}
}

func TestALeaderWithRoomDoesNotFillAQuorumOfItsFollowers(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.put("old")
	c.lead("k", 1)
	setFull := func(store uint64, full bool) {
		for _, n := range c.running() {
			if n.host.peers.Self.Store == store {
				n.host.SetFull(full)
			}
		}
		c.run(time.Second)
	}
	refusesValues := func(when string) {
		t.Helper()
		refusals := c.call(c.client().prewrite("k")).(*kvrpcpb.PrewriteResponse).Errors
		if len(refusals) == 0 || !strings.Contains(refusals[0].Retryable, "nearly full") {
			t.Fatalf("%s, a value is answered with %v", when, refusals)
		}
	}
	setFull(2, true)
	c.put("k") // The others are a quorum, and control replaces the full store if it stops.

	begun := c.client().lock("begun")
	setFull(3, true)
	refusesValues("with both followers full")
	begun.commit("begun", c.now())
	c.delete("old")

	setFull(3, false)
	c.put("k")

	c.isolate(3)
	c.run(2 * time.Second)
	refusesValues("with one follower full and the other away")
}
