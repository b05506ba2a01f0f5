package tikv

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/store/txn"
)

// A read that is yet to run may be all that keeps a lock's key and value, once the lock has been released.
func TestAWaitingReadKeepsNoMoreOfReleasedLocksThanItIsChargedFor(t *testing.T) {
	// It measures the whole heap, so what earlier tests let go meanwhile would count as the reads'.
	if alone := "RANGEFEED_TEST_ALONE"; os.Getenv(alone) == "" {
		cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), alone+"=1")
		if out, err := cmd.CombinedOutput(); err != nil || !bytes.Contains(out, []byte("--- PASS: "+t.Name()+" ")) {
			t.Fatalf("%v:\n%s", err, out)
		}
		return
	}
	const reads, locks, slackBytes = 20, 500, 8 << 20
	live := func() int {
		var m runtime.MemStats
		runtime.GC() // What is left in pools outlives one collection.
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	for name, c := range map[string]struct {
		keyBytes, valueBytes int
		read                 txn.Command
	}{
		"values":      {8, 4000, txn.Scan(&kvrpcpb.ScanRequest{StartKey: []byte("m"), Limit: locks, Version: 1000})},
		"keys":        {4000, 8, txn.Scan(&kvrpcpb.ScanRequest{StartKey: []byte("m"), Limit: locks, Version: 1000})},
		"listed keys": {4000, 8, txn.ScanLocks(&kvrpcpb.ScanLockRequest{MaxVersion: 1000})},
	} {
		t.Run(name, func(t *testing.T) {
			s, charged := newStore(), 0
			var waiting []txn.Outcome
			for start := uint64(10); start < 10+reads; start++ {
				put := &kvrpcpb.PrewriteRequest{StartVersion: start, PrimaryLock: []byte("m")}
				put.Mutations = append(put.Mutations, &kvrpcpb.Mutation{Key: put.PrimaryLock, Value: k})
				for i := range locks {
					put.Mutations = append(put.Mutations, &kvrpcpb.Mutation{Key: fmt.Appendf(nil, "m%0*d", c.keyBytes, i), Value: make([]byte, c.valueBytes)})
				}
				out, _ := s.evaluate(prewrite(put).command)
				check(t, out.Err)
				out, view := s.evaluate(c.read)
				if out.ReadBytes == 0 {
					t.Fatalf("the read met no locks: %.200v", out)
				}
				view.Close()
				waiting, charged = append(waiting, out), charged+out.ReadBytes
				undo := &kvrpcpb.BatchRollbackRequest{StartVersion: start}
				for _, m := range put.Mutations {
					undo.Keys = append(undo.Keys, m.Key)
				}
				out, _ = s.evaluate(txn.Rollback(undo))
				check(t, out.Err)
			}
			held := live()
			clear(waiting)
			if held -= live(); held > charged+slackBytes {
				t.Errorf("%d reads keep %d bytes, and are charged %d", len(waiting), held, charged)
			}
			runtime.KeepAlive(waiting)
			runtime.KeepAlive(s)
		})
	}
}

// No room is ever that large, so the read would be tried again for ever.
func TestAReadThatMeetsMoreLocksThanAnyReplyCanHoldIsRefused(t *testing.T) {
	s, key := newStore(), bytes.Repeat([]byte("m"), 4000)
	put := &kvrpcpb.PrewriteRequest{StartVersion: 10, PrimaryLock: key, Mutations: []*kvrpcpb.Mutation{{Key: key, Value: k}}}
	out, _ := s.evaluate(prewrite(put).command)
	check(t, out.Err)
	out, view := s.evaluate(txn.BatchGet(&kvrpcpb.BatchGetRequest{Keys: slices.Repeat([][]byte{key}, 32_000), Version: 1000}))
	if view != nil {
		view.Close()
	}
	if reply, _ := out.Reply.(*kvrpcpb.BatchGetResponse); reply.GetError().GetAbort() == "" {
		t.Errorf("the read asks for %d bytes of room, and may have %d", out.ReadBytes, DefaultLimits().Of[replies].largest())
	}
}
