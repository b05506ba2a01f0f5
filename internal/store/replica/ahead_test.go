package replica

import (
	"testing"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// lockAhead has store 1 lock key as far ahead of the oracle as it ever does. No time passes.
func (t *client) lockAhead(key string) (a *answer, minCommit timestamp.TS) {
	t.Helper()
	n := t.nodes[1]
	n.host.scheduler.ahead.by = maxLockAhead
	a = n.submit(t.prewrite(key))
	t.settle()
	minCommit = n.replica(key).table.Holders()[0].MinCommit()
	if minCommit <= t.oracle.Add(TickInterval) {
		t.Fatal("the lock is not ahead of the oracle, so nothing is tested")
	}
	return a, minCommit
}

// commitOnAnswer takes a commit timestamp at the first moment when an honest client could.
// Were that below a secondary's min_commit_ts, the transaction would be torn.
func (t *client) commitOnAnswer(a *answer, minCommit timestamp.TS, keys ...string) {
	t.Helper()
	t.until("the prewrite is answered", func() bool { return a.done })
	t.must(a.err)
	commit := t.now()
	if commit < minCommit {
		t.Fatalf("the prewrite was answered %s before its min_commit_ts", minCommit.Sub(commit))
	}
	for _, key := range keys {
		t.commit(key, commit)
	}
}

func TestAPrewriteIsAnsweredOnlyOnceTheOracleHasReachedItsMinCommitTS(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.split("m")
	txn := c.client().lock("a")
	a, minCommit := txn.lockAhead("z")
	txn.commitOnAnswer(a, minCommit, "a", "z")
}

// The new leader has learned nothing of how far ahead to lock, so only the lock can tell it how long to wait.
func TestACopyOfAPrewriteWaitsAsLongAtTheNextLeaderAndTheFirstIsStillAnswered(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.split("m")
	txn := c.client().lock("a")
	first, minCommit := txn.lockAhead("z")
	c.begin("z", transferTo(2))
	if c.settle(); !c.nodes[2].leads("z") || first.done {
		t.Fatal("the lead did not pass while the answer was held, so nothing is tested")
	}
	txn.commitOnAnswer(c.nodes[2].submit(txn.prewrite("z")), minCommit, "a", "z")
	if c.run(TickInterval); !first.done || first.err != nil {
		t.Fatalf("the old leader's answer is %+v", first)
	}
}
