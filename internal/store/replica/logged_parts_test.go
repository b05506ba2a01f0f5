package replica

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// newLoggedRig is a partsRig whose parts are logged. The test also plays the log.
func newLoggedRig(t *testing.T) *partsRig {
	c := newPartsRig(t)
	for _, n := range c.running() {
		n.host.SetDecisionLog(&pb.DecisionLog{Mode: pb.DecisionLog_MODE_ON})
	}
	return c
}

// rule gives a store a new session, and answers the one question that it puts there.
func (t *partsTxn) rule(n *node, v sequence.Verdict) {
	t.Helper()
	t.dial(n)
	l := t.lines[n]
	if t.until("the store asks the log", func() bool { return len(l.questions) > 0 }); len(l.questions) > 1 || l.questions[0].Start != t.start {
		t.Fatalf("the store has asked about %v", l.questions)
	}
	n.host.Sequenced(l, &sequence.Down{Verdicts: []sequence.Verdict{v}})
}

func (c *partsRig) staysLocked(n *node) {
	c.Helper()
	if c.run(time.Second); len(n.replica("a").table.Holders()) == 0 { // The store has the other part's lock too.
		c.Fatal("the part has ended")
	}
}

func TestASealedLoggedPartWaitsForTheLogAndThenNeedsNoOtherAnchor(t *testing.T) {
	for name, seal := range map[string]func(*partsRig){
		"its session breaks": func(c *partsRig) { c.hangUp(c.left) },
		"its leader changes": func(c *partsRig) { c.lead("a", 3) },
		"its stores restart, and have not heard of the log": func(c *partsRig) {
			c.split("c") // That saves the locks.
			for _, n := range c.running() {
				n.restart()
			}
			c.until("there is a leader", func() bool { return c.leader("a") != nil })
		},
	} {
		for _, stamped := range []bool{true, false} {
			t.Run(name, func(t *testing.T) {
				c := newLoggedRig(t)
				tx := c.inParts("abd")
				tx.vote(0)
				if votes := c.lines[c.left].votes; votes[0].Serial != 1 {
					t.Fatalf("the votes are %+v", votes)
				}
				var commit timestamp.TS
				if stamped {
					commit = c.now()
				}
				seal(c)
				c.staysLocked(c.leader("a")) // If it were not logged, it would roll back, since it has nobody to ask.
				tx.rule(c.leader("a"), sequence.Verdict{Later: true})
				c.staysLocked(c.leader("a"))
				tx.rule(c.leader("a"), sequence.Verdict{Commit: commit})
				c.expectEnd("abd", commit)
			})
		}
	}
}

func TestPartsEndAlikeWhenTheLogIsUnsure(t *testing.T) {
	const none, stamp, sure, lost = "no stamp", "a stamp", "a stamp from before the restore", "its lock is lost"
	for _, c := range []struct {
		left, right string
		commits     bool
	}{{stamp, stamp, true}, {none, none, false}, {stamp, none, true}, {none, stamp, false}, {stamp, lost, false}, {none, sure, true}, {stamp, sure, true}} {
		t.Run(c.left+", and "+c.right, func(t *testing.T) {
			r := newLoggedRig(t)
			tx := r.inParts("a", "z")
			if tx.vote(0); c.right != lost {
				tx.vote(1)
			}
			commit := r.now()
			verdicts := map[string]sequence.Verdict{none: {Unsure: true}, stamp: {Commit: commit, Unsure: true}, sure: {Commit: commit}}
			tx.rule(r.left, verdicts[c.left])
			if c.right != lost {
				r.hangUp(r.right)
				r.staysLocked(r.left) // The other anchor may yet hear anything.
				tx.rule(r.right, verdicts[c.right])
			}
			if !c.commits {
				commit = 0
			}
			r.expectEnd("az", commit)
		})
	}
}

func TestADeposedLeaderDoesNotSpeakForALoggedPart(t *testing.T) {
	for name, stale := range map[string]func(commit timestamp.TS) sequence.Verdict{
		"it has no stamp": func(timestamp.TS) sequence.Verdict { return sequence.Verdict{Unsure: true} },
		"it has a stamp":  func(commit timestamp.TS) sequence.Verdict { return sequence.Verdict{Commit: commit} },
	} {
		t.Run(name, func(t *testing.T) {
			c := newLoggedRig(t)
			tx := c.inParts("a", "z")
			tx.vote(0)
			tx.vote(1)
			id := c.left.replica("a").table.Holders()[0].ID
			c.isolate(1)
			tx.rule(c.left, stale(c.now()))
			c.settle()
			var status txn.Status
			c.left.host.Push([]txn.Push{{ID: id, Question: true}}, func(answers []txn.Status) { status = answers[0] })
			if status.Decided || status.Willing || status.MinCommit == 0 {
				t.Errorf("a leader that may have a successor answers %+v", status)
			}
		})
	}
}

func TestOnlyTheFirstAnchorGoesByAnUnsureVerdict(t *testing.T) {
	c := newLoggedRig(t)
	tx := c.inParts("a", "z")
	tx.vote(0)
	tx.vote(1)
	c.left.mute = true
	tx.rule(c.left, sequence.Verdict{Unsure: true})
	tx.rule(c.right, sequence.Verdict{Commit: c.now(), Unsure: true})
	if c.run(time.Second); len(c.right.replica("z").table.Holders()) == 0 {
		t.Fatal("the second part has ended before the first")
	}
	c.left.mute = false
	c.expectEnd("az", 0)
}

// Control has been restored from older disks, and then from newer ones.
func TestAnUnsureRefusalIsNotToldBeforeItIsReplicated(t *testing.T) {
	c := newLoggedRig(t)
	tx := c.inParts("a", "z")
	tx.vote(0)
	tx.vote(1)
	deposed, holder, commit := c.left, c.left.replica("a").table.Holders()[0], c.now()
	deposed.mute = true
	tx.rule(deposed, sequence.Verdict{Unsure: true})
	tx.rule(c.right, sequence.Verdict{Commit: commit, Unsure: true})
	c.until("the first anchor is willing", func() bool { return holder.Anchor().Stance() == txn.Willing })
	deposed.mute = false
	c.isolate(1)
	c.until("it refuses", func() bool { return holder.Anchor().Stance() == txn.Refusing })
	var status txn.Status
	deposed.host.Push([]txn.Push{{ID: holder.ID, Question: true}}, func(answers []txn.Status) { status = answers[0] })
	if status.Decided || status.Willing || status.MinCommit == 0 {
		t.Fatalf("a leader that may have a successor answers %+v", status)
	}
	c.until("it has a successor", func() bool { return c.leader("a") != nil && c.leader("a") != deposed })
	tx.rule(c.leader("a"), sequence.Verdict{Commit: commit, Unsure: true})
	c.heal()
	c.expectEnd("az", commit)
}
