package replica

import (
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/store/txn"
)

func TestABulkyEntryIsNotSentAgainWhileItIsOnItsWayAndIsOnceItIsLost(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	slow, writer := c.link(1, 3), c.client()
	slow.held = true
	writer.call(writer.own(txn.Prewrite(&kvrpcpb.PrewriteRequest{
		StartVersion: uint64(writer.start), PrimaryLock: []byte("k"), LockTtl: 60_000,
		Mutations: []*kvrpcpb.Mutation{{Key: []byte("k"), Value: make([]byte, 2*bulkyBytes)}},
	})))
	c.run(10 * time.Second)
	copies := 0
	for _, frame := range slow.frames {
		if len(frame) > bulkyBytes {
			copies++
		}
	}
	if copies == 0 || copies > 2 {
		t.Fatalf("%d copies of the entry are on the link", copies)
	}
	slow.frames, slow.held = nil, false
	c.until("the follower has the entry", func() bool { return c.nodes[3].replica("k").log.Last() == c.nodes[1].replica("k").log.Last() })
}
