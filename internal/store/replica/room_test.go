package replica

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/txn"
)

func TestAFullStoreRefusesValuesAndTakesDeletes(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.put("old")
	begun := c.client().lock("begun")
	c.leader("k").host.SetRoom(engine.Full)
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
	c.right.host.SetRoom(engine.Full)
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
	c.nodes[1].host.SetRoom(engine.Full)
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
	setRoom := func(store uint64, room engine.Room) {
		for _, n := range c.running() {
			if n.host.peers.Self.Store == store {
				n.host.SetRoom(room)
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
	setRoom(2, engine.Full)
	c.put("k") // The others are a quorum, and control replaces the full store if it stops.
	setRoom(1, engine.Short)
	refusesValues("with one follower full and the leader nearly so")
	setRoom(1, engine.Ample)

	begun := c.client().lock("begun")
	setRoom(3, engine.Full)
	refusesValues("with both followers full")
	begun.commit("begun", c.now())
	c.delete("old")

	setRoom(3, engine.Ample)
	c.put("k")

	c.isolate(3)
	c.run(2 * time.Second)
	refusesValues("with one follower full and the other away")
}

// rollsBackNothing reports whether a rollback that frees no lock is written.
func (c *rig) rollsBackNothing() bool {
	log := &c.leader("k").replica("k").log
	before := log.Last()
	reply := c.call(txn.Rollback(&kvrpcpb.BatchRollbackRequest{StartVersion: uint64(c.now()), Keys: [][]byte{[]byte("k")}})).(*kvrpcpb.BatchRollbackResponse)
	written := log.Last() > before
	if written != (reply.Error == nil) {
		c.Fatalf("the rollback is answered with %v, and written: %t", reply, written)
	}
	return written
}

func TestWhatAFullStoreRefusesTakesNoRoom(t *testing.T) {
	t.Parallel()
	for name, stores := range map[string][]uint64{"the leader": {1}, "both followers": {2, 3}} {
		t.Run(name, func(t *testing.T) {
			c := newRig(t, 3)
			c.lead("k", 1)
			c.put("old")
			committed, undone := c.client().lock("committed"), c.client().lock("undone")
			setRoom := func(room engine.Room) {
				for _, id := range stores {
					c.nodes[id].host.SetRoom(room)
				}
				c.run(time.Second)
			}
			if setRoom(engine.Full); c.rollsBackNothing() {
				t.Error("the rollback of a refused prewrite takes room")
			}
			setRoom(engine.Spent)
			for _, op := range []kvrpcpb.Op{kvrpcpb.Op_Put, kvrpcpb.Op_Del, kvrpcpb.Op_Lock} {
				req := &kvrpcpb.PrewriteRequest{StartVersion: uint64(c.now()), PrimaryLock: []byte("old"), Mutations: []*kvrpcpb.Mutation{{Op: op, Key: []byte("old")}}}
				refusals := c.call(txn.Prewrite(req)).(*kvrpcpb.PrewriteResponse).Errors
				if len(refusals) == 0 || !strings.Contains(refusals[0].Retryable, "no room even for deletes: collect garbage") {
					t.Fatalf("%s is answered with %v", op, refusals)
				}
			}
			key := []byte("k")
			for what, bar := range map[string]txn.Command{
				"cancel": txn.Prepare(&kvrpcpb.PrewriteRequest{StartVersion: uint64(c.now()), PrimaryLock: key, Secondaries: [][]byte{key}}),
				"check":  txn.CheckStatus(&kvrpcpb.CheckTxnStatusRequest{LockTs: uint64(c.now()), PrimaryKey: key, RollbackIfNotExist: true}),
			} {
				a := c.nodes[1].submit(bar)
				if c.until("it is answered", func() bool { return a.done }); !errors.Is(a.err, ErrOverloaded) {
					t.Errorf("a %s is answered with %v, %v", what, a.reply, a.err)
				}
			}
			committed.commit("committed", c.now())
			c.call(undone.own(txn.Rollback(&kvrpcpb.BatchRollbackRequest{StartVersion: uint64(undone.start), Keys: [][]byte{[]byte("undone")}})))
			if locks := c.nodes[1].locks(); locks > 0 || c.rollsBackNothing() {
				t.Errorf("%d locks are left, or a needless rollback was written", locks)
			}
			if setRoom(engine.Short); !c.rollsBackNothing() {
				t.Error("with room, a rollback bars nothing")
			}
			c.delete("old")
		})
	}
}
