package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/store/txn"
)

// cleanUp is how TiKV's Python client asks for a primary's fate.
func (t *client) cleanUp(key string) *kvrpcpb.CleanupResponse {
	return t.call(txn.Cleanup(&kvrpcpb.CleanupRequest{Key: []byte(key), StartVersion: uint64(t.start)})).(*kvrpcpb.CleanupResponse)
}

func TestACleanupEndsNeitherALivePrimaryNorASecondary(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	tx := c.client().lock("a", "z")
	a := c.nodes[1].submit(txn.Cleanup(&kvrpcpb.CleanupRequest{Key: []byte("a"), StartVersion: uint64(tx.start)}))
	if c.until("it is answered", func() bool { return a.done }); !errors.Is(a.err, ErrBusy) {
		t.Fatalf("a live primary's cleanup got %+v", a)
	}
	if reply := tx.cleanUp("z"); reply.Error == nil {
		t.Fatalf("a secondary's cleanup got %v", reply)
	}
	commit := tx.commit("a", c.now())
	if reply := tx.cleanUp("a"); reply.Error != nil || reply.CommitVersion != uint64(commit) {
		t.Fatalf("after a commit at %d, the cleanup got %v", commit, reply)
	}
	tx.mustHave(commit, "a", "z")
}

func TestACleanupRollsBackAPrimaryOnceItHasExpired(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.nodes[1].mute = true // Or the feed would do it.
	tx := c.client()
	tx.ttl = 500 * time.Millisecond
	if reply := tx.lock("a").cleanUp("a"); reply.Error != nil || reply.CommitVersion != 0 || c.oracle.Sub(tx.start) < tx.ttl {
		t.Fatalf("after %s the cleanup got %v", c.oracle.Sub(tx.start), reply)
	}
	if tx.tryCommit("a", c.now()) == nil {
		t.Fatal("it has committed all the same")
	}
}

func TestACleanupBarsAPrimaryThatIsNotLockedYet(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	tx := c.client()
	if reply := tx.cleanUp("a"); reply.Error != nil || reply.CommitVersion != 0 {
		t.Fatalf("the cleanup got %v", reply)
	}
	if reply := c.call(tx.prewrite("a")).(*kvrpcpb.PrewriteResponse); len(reply.Errors) == 0 {
		t.Fatal("it has taken the lock all the same")
	}
}
