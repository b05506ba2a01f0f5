package replica

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/store/txn"
)

// In these tests an impostor takes a lock with the victim's start. A reader in the victim's own process meets
// it, and ends all locks with that start as the impostor's primary has ended. It has the victim's certificate and host.

// resolveAsTold is what TiKV's clients do about a lock of t's start on key that names primary.
func (t *client) resolveAsTold(key, primary string) {
	t.Helper()
	check := &kvrpcpb.CheckTxnStatusRequest{PrimaryKey: []byte(primary), LockTs: uint64(t.start), CurrentTs: uint64(t.now())}
	status := t.call(t.own(txn.CheckStatus(check))).(*kvrpcpb.CheckTxnStatusResponse)
	if status.Error != nil || status.LockTtl != 0 {
		t.Fatalf("the primary has not ended: %v", status)
	}
	resolve := txn.Resolve(&kvrpcpb.ResolveLockRequest{Keys: [][]byte{[]byte(key)}, StartVersion: uint64(t.start), CommitVersion: status.CommitVersion})
	t.nodes[1].submit(t.own(resolve))
	t.run(2 * TickInterval)
}

func TestAMisledReaderDoesNotRollBackASecondaryOfItsOwnWritersCommit(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.split("m")
	victim, forger := c.certified("a")
	forger.lockUnder("y", "y")
	c.call(forger.own(rollbackOf("y", forger.start)))
	commit := victim.lock("a", "z").commit("a", c.now())
	victim.resolveAsTold("z", "y")
	victim.mustHave(commit, "a", "z")
}

func TestAMisledReaderDoesNotCommitItsOwnWritersPrimary(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.split("m")
	victim, forger := c.certified("a")
	victim.lock("a")
	forger.lockUnder("y", "y")
	forged := forger.commit("y", c.now())
	victim.resolveAsTold("a", "y")
	c.call(victim.own(rollbackOf("a", victim.start)))
	victim.mustHave(forged, "y")
}

func TestAMisledReaderDoesNotCommitItsOwnWritersLockWithAnImpostorsPrimary(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.split("m")
	victim, forger := c.certified("a")
	victim.lock("z")
	forged := forger.lock("a").commit("a", c.now())
	victim.resolveAsTold("z", "a")
	victim.mustHave(forged, "a")
}
