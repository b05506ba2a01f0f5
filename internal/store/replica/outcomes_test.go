package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
	"github.com/rangefeed/rangefeed/internal/store/txn"
)

func TestAPartUnderAnotherOwnerIsNeverToldThatItsCommitWasDropped(t *testing.T) {
	for name, request := range map[string]func(*partsTxn, int) txn.Command{"a copy": (*partsTxn).part, "a cancel": (*partsTxn).cancel} {
		t.Run(name, func(t *testing.T) {
			c := newPartsRig(t)
			tx := c.blind("a", "z")
			renamed := func() *answer {
				command := request(tx, 0)
				command.Owner++
				a := c.left.submit(command)
				c.runInSession(3 * TickInterval)
				return a
			}
			first := tx.vote(0)
			whileLocked, commit := renamed(), c.now()
			tx.stamp(c.left, 0, commit)
			c.expectOutcome(first, commit)
			for _, a := range []*answer{whileLocked, renamed()} {
				if c.until("it is answered", func() bool { return a.done }); !errors.Is(a.err, txn.ErrCommittedApart) {
					t.Errorf("it was told %v, with the error %v", a.reply, a.err)
				}
			}
		})
	}
}

func TestABlindPartIsBarredOnceItHasBeenCalledRolledBack(t *testing.T) {
	key := []byte("a")
	for name, ask := range map[string]func(start uint64) txn.Command{
		"by a rollback": func(start uint64) txn.Command {
			return txn.Rollback(&kvrpcpb.BatchRollbackRequest{StartVersion: start, Keys: [][]byte{key}})
		},
		"by a check": func(start uint64) txn.Command {
			return txn.CheckStatus(&kvrpcpb.CheckTxnStatusRequest{LockTs: start, PrimaryKey: key})
		},
		"by a cleanup": func(start uint64) txn.Command {
			return txn.Cleanup(&kvrpcpb.CleanupRequest{StartVersion: start, Key: key})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newPartsRig(t)
			tx := c.blind("a")
			c.put("a")
			c.call(ask(uint64(tx.start)))
			late := c.left.submit(tx.part(0))
			if c.runInSession(3 * TickInterval); tx.ticket(c.left, 0) >= 0 {
				t.Fatal("the late part was locked")
			}
			c.expectOutcome(late, 0)
		})
	}
}

func TestAPartInDoubtDoesNotSpread(t *testing.T) {
	c := newPartsRig(t)
	doubtful, behind := c.blind("a", "z"), c.blind("ab")
	doubtful.vote(0)
	c.left.mute = true
	c.dial(c.left)
	behind.vote(0)
	commit := c.now()
	behind.stamp(c.left, 0, commit)
	c.runInSession(300 * time.Millisecond)
	for _, keys := range []string{"ac", "bc"} {
		tx := c.blind(keys, "y")
		a := c.left.submit(tx.part(0))
		if c.runInSession(300 * time.Millisecond); tx.ticket(c.left, 0) >= 0 {
			t.Fatalf("a part has locked %s", keys)
		}
		c.expectOutcome(a, 0)
	}
	c.left.mute = false
	c.expectEnd("ab", commit)
}

func TestASealedPartEndsOnceAnyAnchorHasRolledBack(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "A sealed part of a sequenced commit waits for every anchor, even once one has rolled back", "the part still waits for the range without a quorum") {
		return
	}
	c := &partsRig{rig: newRig(t, 5), lines: map[*node]*line{}}
	c.split("m", "t")
	c.lead("n", 2)
	c.lead("z", 3)
	c.move("z", 1, 4)
	c.move("z", 2, 5)
	for _, n := range c.running() {
		c.dial(n)
	}
	c.isolate(4)
	c.isolate(5)
	c.runInSession(3 * time.Second)
	tx, sealed := c.inParts("a", "n", "z"), c.leader("a")
	tx.vote(0)
	c.call(tx.cancel(1))
	c.hangUp(sealed)
	c.dial(sealed)
	c.runInSession(10 * time.Second)
	waited := sealed.host.Stats().Locks.Keys > 0
	c.heal()
	c.runInSession(5 * time.Second)
	if c.expectEnd("anz", 0); waited {
		t.Error("after ten seconds, the part still waits for the range without a quorum")
	}
}
