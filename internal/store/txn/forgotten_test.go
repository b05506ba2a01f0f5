package txn

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A client that is told of a lock asks its primary, and gives its caller any error that it hears there.
func TestAReaderThatIsToldOfALockLearnsItsOutcome(t *testing.T) {
	if knownbug.Expected(t, "A stock TiKV client can fail at a lock which is about as old as the horizon, or older", "outcome is no longer known") {
		return
	}
	const start, horizon, now = 1000 << timestamp.LogicalBits, 2000 << timestamp.LogicalBits, 3000 << timestamp.LogicalBits
	primary, secondary := []byte("a"), []byte("z")
	for name, atTheRead := range map[string]timestamp.TS{"the horizon passes it after the read": 0, "the read has waited long enough": horizon} {
		t.Run(name, func(t *testing.T) {
			l := newLeader(t)
			l.Fence, l.Confirmed = start, start
			l.run(Prewrite(&kvrpcpb.PrewriteRequest{StartVersion: start, PrimaryLock: primary, LockTtl: 3000, Mutations: []*kvrpcpb.Mutation{{Key: primary}, {Key: secondary}}}))
			l.Fence, l.Confirmed, l.Horizon, l.Impatient = now, now, atTheRead, atTheRead != 0
			read, _ := l.run(Get(&kvrpcpb.GetRequest{Key: secondary, Version: now}))
			if reply, _ := read.Reply.(*kvrpcpb.GetResponse); reply.GetError().GetLocked() == nil {
				return
			}
			l.run(Rollback(&kvrpcpb.BatchRollbackRequest{StartVersion: start, Keys: [][]byte{primary}}))
			l.collect(horizon)
			status, _ := l.run(CheckStatus(&kvrpcpb.CheckTxnStatusRequest{PrimaryKey: primary, LockTs: start, CallerStartTs: now, CurrentTs: now}))
			if refusal := status.Reply.(*kvrpcpb.CheckTxnStatusResponse).Error; refusal != nil {
				t.Errorf("the reader was told of the lock, and its primary says: %v", refusal)
			}
		})
	}
}
