package replica

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

func TestAPartHoldsNeitherWatermarksNorReadsBelowItsSessionsFence(t *testing.T) {
	c := newPartsRig(t)
	tx := c.inParts("ab", "z")
	first, second := tx.vote(0), tx.vote(1)
	passed := c.now()
	read := c.left.submit(get("b", passed))
	if c.runInSession(2 * TickInterval); c.left.resolved("a") < passed || !read.done {
		t.Fatalf("the range is resolved to %d of %d, and the read has got %v", c.left.resolved("a"), passed, read)
	}

	commit := c.now()
	read, latest := c.left.submit(get("b", commit)), c.left.submit(get("b", timestamp.Max))
	c.run(4 * TickInterval) // These fences overtake the stamp.
	c.left.staysBelow("a", commit)
	if read.done || latest.done {
		t.Fatalf("a read has passed a stamp that is on its way: %v, %v", read, latest)
	}
	tx.stamp(c.left, 0, commit)
	tx.stamp(c.right, 1, commit)
	c.expectOutcome(first, commit)
	c.expectOutcome(second, commit)
	c.expectEnd("abz", commit)
	c.expectOutcome(c.left.submit(tx.part(0)), commit)
	c.expectOutcome(c.right.submit(tx.cancel(1)), commit)
}

func TestAVotesFloorCoversWhatWasResolvedWhileItsLocksWereInFlight(t *testing.T) {
	c := newPartsRig(t)
	tx := c.inParts("a", "z")
	c.holdDisks(true)
	c.left.submit(tx.part(0))
	c.run(3 * TickInterval)
	c.holdDisks(false)
	c.until("the part votes", func() bool { return tx.ticket(c.left, 0) >= 0 })
	if resolved, floor := c.left.resolved("a"), c.lines[c.left].floor; resolved <= tx.start || floor < resolved {
		t.Fatalf("the transaction began at %d, the range is resolved to %d, and the floor is %d", tx.start, resolved, floor)
	}
	commit := c.now()
	c.left.mute = true
	c.hangUp(c.left)
	c.run(200 * time.Millisecond)
	c.left.staysBelow("a", commit)
}

func TestARefusedPartVotesAgainstAndADroppedOneRollsBack(t *testing.T) {
	c := newPartsRig(t)
	readAt := c.now()
	c.put("z")
	tx := c.inParts("a", "z")
	tx.readAt = uint64(readAt)
	first := tx.vote(0)
	if reply := c.replyTo(c.right.submit(tx.part(1))); reply.Errors[0].Conflict == nil {
		t.Fatalf("a write after the transaction's read was no conflict: %v", reply)
	}
	if votes := c.lines[c.right].votes; len(votes) != 1 || !votes[0].Against || votes[0].Name != c.lines[c.left].votes[0].Name {
		t.Fatalf("the refusal led to the votes %v", votes)
	}
	tx.stamp(c.left, 0, 0)
	c.expectOutcome(first, 0)
	c.expectOutcome(c.left.submit(tx.part(0)), 0)
	c.expectEnd("a", 0)
}

func TestAPartThatCannotVoteIsRefusedOrRolledBack(t *testing.T) {
	c := newPartsRig(t)
	c.holdDisks(true)
	locked := c.left.submit(c.inParts("a", "z").part(0))
	c.settle()
	c.hangUp(c.left)
	c.holdDisks(false)
	if reply := c.replyTo(c.left.submit(c.inParts("b").part(0))); reply.Errors[0].Retryable != sequence.Unavailable {
		t.Fatalf("a store without a session answered %v", reply)
	}
	c.expectOutcome(locked, 0)
	c.expectEnd("ab", 0)
}

func TestPartsBeyondTheWindowOfVotesTakeNoLocks(t *testing.T) {
	c := newPartsRig(t)
	c.left.clockStopped = true
	for i := range 1000 {
		a := c.left.submit(c.blind(string(rune('a'+i%8)), "z").part(0))
		if c.run(TickInterval); a.done {
			if s := c.left.host.Stats(); !txn.SaysBeginAgain(a.reply) || s.Locks.Keys != i || s.Parts.Pending != i+1 || s.Parts.Refused != 1 { // The last vote is against.
				t.Fatalf("part %d was told %v, with %d locks and %+v", i, a.reply, s.Locks.Keys, s.Parts)
			}
			return
		}
	}
	t.Fatal("the store took any number of parts")
}

func TestOnlyWidePartsAreRefusedOnceTheyListTooManyAnchors(t *testing.T) {
	c := newPartsRig(t)
	c.left.clockStopped = true
	c.left.host.Sequenced(c.lines[c.left], &sequence.Down{Window: 1000})
	var others []string
	for i := range sequence.MaxParts - 1 {
		others = append(others, string(rune('A'+i)))
	}
	for i := range 500 {
		a := c.left.submit(c.blind(append([]string{string(rune('0' + i%8))}, others...)...).part(0))
		if c.run(TickInterval); a.done {
			if why := c.replyTo(a).Errors[0].Retryable; why != sequence.Unavailable || i < 200 {
				t.Fatalf("part %d was told %q", i, why)
			}
			c.inParts("a", "z").vote(0)
			return
		}
	}
	t.Fatal("the store took any number of wide parts")
}

func TestASealedPartLearnsOfAnotherPartsCommit(t *testing.T) {
	for name, seal := range map[string]func(*partsRig){
		"its session breaks":   func(c *partsRig) { c.hangUp(c.left) },
		"the oracle is silent": func(c *partsRig) { c.until("the store hangs up", func() bool { return c.lines[c.left].closed }) },
		"its leader changes":   func(c *partsRig) { c.lead("a", 3) },
		"all stores restart": func(c *partsRig) {
			c.split("c") // That saves the locks.
			for _, n := range c.running() {
				n.restart()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newPartsRig(t)
			tx := c.blind("abd", "z")
			c.put("z") // The transaction's commit is not the first since its start.
			tx.vote(0)
			second := tx.vote(1)
			c.runInSession(2 * TickInterval)
			commit := c.now()
			tx.stamp(c.right, 1, commit)
			c.expectOutcome(second, commit)
			c.right.collect(c.left.resolved("a")) // The horizon passes the start.
			seal(c)
			c.expectEnd("abd", commit)
			if tx.ticket(c.nodes[3], 0) >= 0 {
				t.Error("a leader has voted for a lock that it inherited")
			}
		})
	}
}

func TestRecoveryNeedsNeitherTheOracleNorATick(t *testing.T) {
	c := newPartsRig(t)
	tx := c.inParts("a", "z")
	first, second := tx.vote(0), tx.vote(1)
	c.hangUp(c.left)
	if c.settle(); !first.done || !second.done {
		t.Fatalf("the parts have been told %v and %v", first, second)
	}
	c.expectEnd("az", 0)
}

func TestAnAnchorThatHasBeenAskedIgnoresItsStamp(t *testing.T) {
	c := newPartsRig(t)
	tx := c.inParts("a", "z")
	first, second := tx.vote(0), tx.vote(1)
	c.right.mute = true
	c.hangUp(c.left)
	c.expectOutcome(first, 0)
	tx.stamp(c.right, 1, c.now())
	c.settle()
	c.right.mute = false
	c.expectOutcome(second, 0)
}

func TestAnAnchorWhoseCommitIsInFlightGivesNoAnswer(t *testing.T) {
	c := newPartsRig(t)
	tx := c.inParts("a", "z")
	first, second := tx.vote(0), tx.vote(1)
	commit := c.now()
	c.holdDisks(true)
	tx.stamp(c.right, 1, commit)
	c.settle()
	c.hangUp(c.left)
	if c.run(2 * TickInterval); second.done || c.right.sent("z", commit) {
		t.Fatal("a stamp was made known before it was replicated")
	}
	c.holdDisks(false)
	c.expectOutcome(first, commit)
}

func TestAnAbsentAnchorIsBarredBeforeItAnswers(t *testing.T) {
	for _, written := range []string{"y", "z"} { // Another's commit of z would not bar a blind part.
		t.Run(written, func(t *testing.T) {
			c := newPartsRig(t)
			tx := c.blind("a", "z")
			c.put(written)
			first := tx.vote(0)
			c.hangUp(c.left)
			c.expectOutcome(first, 0)
			if c.expectOutcome(c.right.submit(tx.part(1)), 0); tx.ticket(c.right, 1) >= 0 {
				t.Error("the late part was locked")
			}
		})
	}
}

// A sealed part holds the checkpoint until its absent anchor is barred. Abandoned two-phase transactions hold nothing up.
func TestAnAbsentAnchorIsBarredBeforeAbandonedTransactionsAreCleanedUp(t *testing.T) {
	c := newPartsRig(t)
	c.limits.Admission.Window = 1 // As in a busy store, cleaning up then gets only the turns that keep it from starving.
	c.right.losePower(0)
	c.right.start()
	c.run(time.Second)
	c.lead("z", 2)
	tx, abandoned := c.inParts("a", "z"), make([]txn.Push, 100)
	first := tx.vote(0)
	for i := range abandoned {
		abandoned[i] = txn.Push{ID: txn.ID{Start: c.now(), Primary: fmt.Sprint("y", i)}, Abandoned: true}
	}
	c.right.host.Push(abandoned, func([]txn.Status) {})
	c.hangUp(c.left)
	c.expectOutcome(first, 0)
	if left := len(c.right.host.pushes.expiring); left < len(abandoned)/2 {
		t.Errorf("the part has waited until only %d of %d were left", left, len(abandoned))
	}
}

func TestACommitWithTheSameStartIsNotAPartsOwn(t *testing.T) {
	for name, forge := range map[string]func(*partsTxn){
		"with another list": func(tx *partsTxn) {
			other := &partsTxn{partsRig: tx.partsRig, start: tx.start, parts: []string{"z"}}
			a, commit := other.vote(0), tx.now()
			other.stamp(tx.right, 0, commit)
			tx.expectOutcome(a, commit)
		},
		"in two phases, below the horizon": func(tx *partsTxn) {
			(&client{rig: tx.rig, start: tx.start, ttl: time.Hour}).lock("z").commit("z", tx.now())
			tx.runInSession(3 * TickInterval)
			tx.right.collect(tx.left.resolved("a"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newPartsRig(t)
			tx := c.inParts("a", "z")
			first := tx.vote(0)
			forge(tx)
			c.hangUp(c.left)
			c.expectOutcome(first, 0)
		})
	}
}

func TestADeposedLeaderHoldsItsWatermarkThoughItFindsNoCommit(t *testing.T) {
	c := newPartsRig(t)
	tx := c.inParts("a", "z")
	first, second := tx.vote(0), tx.vote(1)
	c.settle()
	commit := c.now()
	c.left.mute = true
	c.hangUp(c.left)
	tx.stamp(c.right, 1, commit)
	c.expectOutcome(second, commit)
	c.run(3 * TickInterval) // The old leader has a later fence confirmed.
	c.isolate(1)
	c.replace(c.left, "a").passes("a", commit)
	c.right.collect(commit)
	c.left.mute = false
	c.run(time.Second)
	if c.left.staysBelow("a", commit); first.done && first.err == nil {
		t.Errorf("the deposed leader has answered %v", first.reply)
	}
}

func TestAVoteOutlastsASplitAndThePartedLocksFollowTheirAnchor(t *testing.T) {
	c := newPartsRig(t)
	tx := c.inParts("bf")
	a := tx.vote(0)
	c.split("b", "e")
	commit := c.now()
	c.run(2 * TickInterval)
	c.left.staysBelow("f", commit)
	tx.stamp(c.left, 0, commit)
	c.expectOutcome(a, commit)
	c.expectEnd("bf", commit)
}

func TestALockThatAMergeBringsBackTooLateStillEnds(t *testing.T) {
	c := newPartsRig(t)
	c.left.clockStopped = true
	tx := c.inParts("af")
	a := tx.vote(0)
	c.split("e")
	left := c.left.replica("a")
	c.begin("a", c.mergeWith("f"))
	c.until("the merge's last entry is in flight", func() bool { return len(left.leader.merge.frozen) == 3 && left.leader.adminInFlight })
	commit := c.now()
	c.left.mute, c.left.clockStopped = true, false
	tx.stamp(c.left, 0, commit)
	c.expectOutcome(a, commit)
	c.run(200 * time.Millisecond)
	c.left.staysBelow("f", commit)
	c.left.mute = false
	c.expectEnd("af", commit)
}

func TestATransferWaitsForOpenParts(t *testing.T) {
	c := newPartsRig(t)
	tx := c.inParts("a")
	a := tx.vote(0)
	c.begin("a", transferTo(3))
	c.runInSession(2 * TickInterval)
	commit := c.now()
	tx.stamp(c.left, 0, commit)
	c.expectOutcome(a, commit)
	c.replace(c.left, "a")
}

func TestANewLeaderEndsTheInheritedPartsBeforeItHandsOver(t *testing.T) {
	c := newPartsRig(t)
	c.inParts("a", "z").vote(0)
	heir := c.nodes[3]
	heir.mute, c.left.mute = true, true
	c.lead("a", 3)
	c.begin("a", transferTo(1))
	c.run(300 * time.Millisecond)
	heir.mute = false
	if c.replace(heir, "a"); heir.host.Stats().Locks.Keys != 0 {
		t.Error("the range has moved on with a part in doubt")
	}
}

func TestNoTwoPhaseRequestEndsAPart(t *testing.T) {
	c := newPartsRig(t)
	tx := c.inParts("ab")
	a, start, keys := tx.vote(0), uint64(tx.start), [][]byte{[]byte("a")}
	if (&client{rig: c.rig, start: tx.start}).tryCommit("a", c.now()) == nil {
		t.Error("a client has committed a part")
	}
	c.call(txn.Resolve(&kvrpcpb.ResolveLockRequest{StartVersion: start, Keys: keys}))
	abort := txn.Rollback(&kvrpcpb.BatchRollbackRequest{StartVersion: start, Keys: keys})
	check := txn.CheckStatus(&kvrpcpb.CheckTxnStatusRequest{PrimaryKey: keys[0], LockTs: start, CurrentTs: uint64(timestamp.Max), RollbackIfNotExist: true})
	aborted, checked := c.left.submit(abort), c.left.submit(check)
	c.runInSession(2 * time.Second)
	if reply, _ := aborted.reply.(*kvrpcpb.BatchRollbackResponse); reply.GetError() == nil || !errors.Is(checked.err, ErrBusy) {
		t.Errorf("the rollback got %v, and the check %v", aborted, checked)
	}
	commit := c.now()
	tx.stamp(c.left, 0, commit)
	c.expectOutcome(a, commit)
	if c.call(abort).(*kvrpcpb.BatchRollbackResponse).Error == nil || c.call(check).(*kvrpcpb.CheckTxnStatusResponse).CommitVersion != uint64(commit) {
		t.Error("a rollback or a check has missed the commit")
	}
}

func TestNoPartEndsATwoPhaseLock(t *testing.T) {
	c := newPartsRig(t)
	victim := c.client().lock("b", "z")
	impostor := &partsTxn{partsRig: c, start: victim.start, parts: []string{"a", "z"}}
	c.expectOutcome(c.right.submit(impostor.cancel(1)), 0)
	c.expectEnd("bz", victim.commit("z", victim.commit("b", c.now())))
}

// expectOrder demands that the left range's leader has committed key at just these timestamps, and in this order.
func (c *partsRig) expectOrder(key string, want ...timestamp.TS) {
	c.Helper()
	var got []timestamp.TS
	c.expectEnd("", 0)
	for _, change := range c.left.changes {
		if string(change.Key) == key {
			got = append(got, change.TS)
		}
	}
	if !slices.Equal(got, want) {
		c.Fatalf("%s was committed at %v, want %v", key, got, want)
	}
}

func TestBlindPartsShareAKeyAndTheirRoundsOfRaft(t *testing.T) {
	c := newPartsRig(t)
	syncs := c.left.host.Stats().Syncs
	var all []*partsTxn
	for range 50 {
		all = append(all, c.blind("h", "z"))
		c.left.submit(all[len(all)-1].part(0))
	}
	c.settle()
	var stamps []timestamp.TS
	for _, tx := range slices.Backward(all) {
		stamps = append(stamps, c.now())
		tx.stamp(c.left, 0, stamps[len(stamps)-1])
	}
	c.settle()
	if used := c.left.host.Stats().Syncs - syncs; len(c.left.changes) != len(all) || used > 4 {
		t.Fatalf("%d syncs have committed %d writes", used, len(c.left.changes))
	}
	c.expectOrder("h", stamps...)
}

func TestASharedKeyExcludesWritersThatHaveRead(t *testing.T) {
	c := newPartsRig(t)
	reader, twoPhase := c.inParts("h"), c.client()
	c.holdDisks(true)
	c.left.submit(c.blind("h").part(0))
	others := []*answer{c.left.submit(reader.part(0)), c.left.submit(twoPhase.prewrite("h"))}
	c.settle()
	c.holdDisks(false)
	for _, a := range others {
		if reply := c.replyTo(a); len(reply.Errors) == 0 || reply.Errors[0].Locked == nil {
			t.Errorf("a writer that met a shared lock was told %v", reply)
		}
	}
}

func TestAStampWaitsForASealedPartOnItsKey(t *testing.T) {
	c := newPartsRig(t)
	earlier, later := c.blind("h", "z"), c.blind("h")
	earlier.vote(0)
	earlier.vote(1)
	first := c.now()
	earlier.stamp(c.right, 1, first)
	c.left.mute = true
	c.dial(c.left)
	later.vote(0)
	second := c.now()
	later.stamp(c.left, 0, second)
	c.run(3 * TickInterval)
	c.left.mute = false
	c.expectOrder("h", first, second)
}

func TestAStampWaitsForAnEarlierCommitThatASplitMayVoid(t *testing.T) {
	c := newPartsRig(t)
	earlier, later := c.blind("ah"), c.blind("a")
	earlier.vote(0)
	later.vote(0)
	first, second := c.now(), c.now()
	c.begin("a", c.splitAt("e"))
	earlier.stamp(c.left, 0, first)
	later.stamp(c.left, 0, second)
	c.expectOrder("a", first, second)
}

func TestABlindPartsFloorCoversItsKeysNewestVersion(t *testing.T) {
	c := newPartsRig(t)
	tx := c.blind("a")
	newest := c.put("a")
	if tx.vote(0); c.lines[c.left].floor < newest {
		t.Errorf("the floor is %d, and the key has a version at %d", c.lines[c.left].floor, newest)
	}
}

func TestABlindPartThatGivesWayIsBarred(t *testing.T) {
	c := newPartsRig(t)
	tx := c.blind("a", "z")
	younger := c.inParts("a")
	a := younger.vote(0)
	loser := c.left.submit(tx.part(0))
	c.expectOutcome(loser, 0)
	if told := c.replyTo(loser).Errors; told[len(told)-1].Retryable != sequence.Contended {
		t.Errorf("the part was told %v, which does not name the cause", told)
	}
	younger.stamp(c.left, 0, 0)
	c.expectOutcome(a, 0)
	if c.expectOutcome(c.left.submit(tx.part(0)), 0); tx.ticket(c.left, 0) >= 0 {
		t.Error("a copy of a part that was dropped has been locked")
	}
}
