package replica

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/store/txn"
)

// A rollback writes a record for each of its keys, whether or not they were locked.
func TestLargeRollbacksThatFreeNoLockKeepToThePaceOfBulkWrites(t *testing.T) {
	t.Parallel()
	const keys, keyBytes = 64, 4000
	c := newRig(t, 3)
	c.put("k")
	perTick := c.limits.Admission.BytesPerTick/(keys*keyBytes) + 1
	before := c.nodes[1].host.Stats().Proposals
	var answers []*answer
	for range 3 * perTick {
		req := &kvrpcpb.BatchRollbackRequest{StartVersion: uint64(c.now())}
		for i := range keys {
			req.Keys = append(req.Keys, fmt.Appendf(bytes.Repeat([]byte("k"), keyBytes), "%02d", i))
		}
		answers = append(answers, c.nodes[1].submit(txn.Rollback(req)))
	}
	c.settle()
	if written := int(c.nodes[1].host.Stats().Proposals - before); written > perTick {
		t.Errorf("%d were written within one tick, which has room for %d", written, perTick)
	}
	c.until("all are answered", func() bool { return !slices.ContainsFunc(answers, func(a *answer) bool { return !a.done }) })
}

func TestNoEntryIsProposedThatAFrameCouldNotCarry(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	n := c.nodes[1]
	before := n.host.Stats().Proposals
	rollback := n.submit(rollbackOf(strings.Repeat("k", maxEntryBytes), c.now()))
	c.until("it is answered", func() bool { return rollback.done })
	if !errors.Is(rollback.err, ErrTooLarge) || n.host.Stats().Proposals != before {
		t.Fatalf("it got %v", rollback.err)
	}
}
