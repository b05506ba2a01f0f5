package replica

import (
	"cmp"
	"errors"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/store/txn"
)

func byName(command txn.Command) txn.Command {
	command.ByName = true
	return command
}

func granted(reply any) bool { return len(reply.(*kvrpcpb.PrewriteResponse).Errors) == 0 }

func TestASecondaryIsAcknowledgedOnlyUnderItsPrimarysName(t *testing.T) {
	t.Parallel()
	for name, upheaval := range upheavals {
		for _, secondary := range []string{"b", "z"} {
			c := newRig(t, 4)
			c.split("m")
			old, renamed := c.certified("a")
			old.lock("a")
			upheaval(c)
			if reply := c.call(byName(renamed.prewrite(secondary))); !txn.SaysBeginAgain(reply) {
				t.Errorf("%s, %s under another name got %v", name, secondary, reply)
			}
			if granted(c.call(byName(renamed.prewrite(secondary)))) {
				t.Errorf("%s, a copy of %s under another name was acknowledged", name, secondary)
			}
			if reply := c.call(byName(old.prewrite(secondary + "2"))); !granted(reply) {
				t.Errorf("%s, a key under the same name got %v", name, reply)
			}
		}
	}
}

func TestASecondaryThatComesFirstWaitsForItsPrimary(t *testing.T) {
	t.Parallel()
	t.Run("briefly", func(t *testing.T) { secondaryComesFirst(t, TickInterval, nil) })
	// By now it takes its primary for the loser of a hot key. So it asks rarely, and is silent if a push removes its lock.
	t.Run("long", func(t *testing.T) {
		secondaryComesFirst(t, 300*time.Millisecond, map[string]time.Duration{"the same name": 200 * time.Millisecond, "another name": maxOwnerWait})
	})
}

// secondaryComesFirst requires an answer within three ticks of what becomes of the primary, except in the slower cases.
func secondaryComesFirst(t *testing.T, lead time.Duration, slower map[string]time.Duration) {
	for _, then := range []string{"the same name", "another name", "a rollback", "nothing"} {
		c := newRig(t, 3)
		c.split("m")
		old, renamed := c.certified("a")
		a := c.nodes[1].submit(byName(old.prewrite("z")))
		if c.run(lead); a.done {
			t.Fatalf("without a primary it got %+v", a)
		}
		switch then {
		case "the same name":
			old.lock("a")
		case "another name":
			renamed.lock("a")
		case "a rollback":
			c.call(rollbackOf("a", old.start))
			c.call(old.own(rollbackOf("z", old.start)))
		case "nothing":
			if c.run(maxOwnerWait); !errors.Is(a.err, errNoPrimary) {
				t.Fatalf("in the end it got %+v", a)
			}
			old.lock("a") // As the error advises.
			a = c.nodes[1].submit(byName(old.prewrite("z")))
		}
		c.run(cmp.Or(slower[then], 3*TickInterval))
		if !a.done || a.err != nil || granted(a.reply) != (then == "the same name" || then == "nothing") {
			t.Errorf("after %s it got %+v", then, a)
		}
	}
}

// The store of a hot primary paces its losers.
func TestASecondaryDoesNotAnswerForAPrimaryThatHasLost(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.split("m")
	loser, _ := c.certified("a")
	c.put("a")
	a := c.nodes[1].submit(byName(loser.prewrite("z")))
	if c.run(time.Second); a.done || c.nodes[1].locks() > 0 {
		t.Fatalf("with %d locks left, it got %+v", c.nodes[1].locks(), a)
	}
	if c.run(maxOwnerWait); !a.done || a.err != nil || granted(a.reply) {
		t.Errorf("in the end it got %+v", a)
	}
}

// The first try was sent under the old name, and is still on its way.
func TestACommitThatIsRefusedForItsNameCanNoLongerHappen(t *testing.T) {
	t.Parallel()
	for _, unpushable := range []bool{false, true} {
		for name, upheaval := range upheavals {
			c := newRig(t, 4)
			c.split("m")
			old, renamed := c.certified("a")
			old.old = unpushable
			commit := old.lock("a").now()
			a := &answer{err: ErrBusy}
			for try := 0; try < 2 && errors.Is(a.err, ErrBusy); try++ {
				a = c.nodes[1].submit(byName(renamed.own(renamed.commitOf("a", commit))))
				c.until("the commit is answered", func() bool { return a.done })
			}
			if reply, _ := a.reply.(*kvrpcpb.CommitResponse); reply.GetError().GetAbort() == "" {
				t.Fatalf("under the new name it got %+v", a)
			}
			if upheaval(c); old.tryCommit("a", commit) == nil {
				t.Errorf("%s, the first try committed after the second was refused", name)
			}
		}
	}
}
