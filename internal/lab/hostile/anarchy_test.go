package hostile

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/rangefeed/rangefeed/internal/sleep"
)

// A brawl is a few clients that send any request at any time about the same few keys
// and start timestamps. All of their timestamps are the oracle's, so the stores must
// judge each request on its merits.
type brawl struct {
	target
	name string

	mu     sync.Mutex
	stamps []uint64
}

// stamp returns a fresh timestamp, or one that was fresh earlier in the brawl.
func (b *brawl) stamp(ctx context.Context, fresh bool) uint64 {
	if fresh {
		if ts, err := b.db.GetOracle().GetTimestamp(ctx, &oracle.Option{TxnScope: oracle.GlobalTxnScope}); err == nil {
			b.mu.Lock()
			defer b.mu.Unlock()
			b.stamps = append(b.stamps, ts)
			return ts
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.stamps[len(b.stamps)-1-rand.N(1+rand.N(len(b.stamps)))]
}

func oneOf[T any](from ...T) T { return from[rand.N(len(from))] }

func (b *brawl) act(ctx context.Context, starts []uint64) {
	place := oneOf("a", "n", "u")
	key, start, ts := place+b.name+oneOf("1", "2"), oneOf(starts[0], starts[0], starts[1]), b.stamp(ctx, rand.N(2) == 0)
	keys := oneOf([]string{key}, []string{key}, []string{place + b.name + "1", place + b.name + "2"})
	primary := oneOf("a"+b.name+"1", "a"+b.name+"1", "a"+b.name+"1", key, oneOf("a", "n", "u")+b.name+"2")
	var cmd tikvrpc.CmdType
	var request any
	switch rand.N(16) {
	case 0:
		cmd, request = tikvrpc.CmdBatchRollback, &kvrpcpb.BatchRollbackRequest{Keys: asBytes(keys), StartVersion: oneOf(start, ts)}
	case 1:
		cmd, request = tikvrpc.CmdResolveLock, &kvrpcpb.ResolveLockRequest{Keys: oneOf(nil, asBytes(keys)), StartVersion: start, CommitVersion: oneOf(0, ts, ts)}
	case 2:
		cmd, request = tikvrpc.CmdTxnHeartBeat, &kvrpcpb.TxnHeartBeatRequest{PrimaryLock: []byte(key), StartVersion: start, AdviseLockTtl: 2000}
	case 3:
		cmd, request = tikvrpc.CmdCheckTxnStatus, &kvrpcpb.CheckTxnStatusRequest{
			PrimaryKey: []byte(key), LockTs: start, CallerStartTs: ts, CurrentTs: ts, RollbackIfNotExist: rand.N(4) == 0}
	case 4, 5, 6, 7:
		cmd, request = tikvrpc.CmdCommit, &kvrpcpb.CommitRequest{Keys: asBytes(keys), StartVersion: start, CommitVersion: ts}
	default:
		req := handTxn{b.target, start, primary}.prewriteOf([]byte("v"), keys...)
		req.MinCommitTs, req.LockTtl = oneOf(0, start+1, start+1, ts), oneOf[uint64](1, 500, 2000, longTTL)
		req.Mutations[0].Op = oneOf(kvrpcpb.Op_Put, kvrpcpb.Op_Put, kvrpcpb.Op_Del, kvrpcpb.Op_Lock, kvrpcpb.Op_Insert)
		cmd, request = tikvrpc.CmdPrewrite, req
	}
	_, _ = b.try(ctx, key, cmd, request) // Any answer will do.
}

func (b *brawl) run(ctx context.Context) {
	const clients, actsEach = 3, 8
	b.stamps = []uint64{1} // In case the oracle does not answer.
	starts := []uint64{b.stamp(ctx, true), b.stamp(ctx, true)}
	var all sync.WaitGroup
	for range clients {
		all.Go(func() {
			for i := 0; i < actsEach && sleep.For(ctx, rand.N(oneOf(time.Millisecond, 150*time.Millisecond))); i++ {
				b.act(ctx, starts)
			}
		})
	}
	all.Wait()
}

// The timing of real processes cannot be repeated, so this has no seed.
func TestRequestsInAnyOrderStopNoNodeAndLeaveAllInAgreement(t *testing.T) {
	const brawls, duration = 64, 6 * time.Second
	tg := startTarget(t)
	from := tg.now()
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	var all sync.WaitGroup
	for i := range brawls {
		all.Go(func() {
			for round := 0; ctx.Err() == nil; round++ {
				(&brawl{target: tg, name: fmt.Sprintf("%02d/%d/", i, round)}).run(ctx)
			}
		})
	}
	// A new leader or range knows less of what the feed has been promised. Any of these may be refused.
	for sleep.For(ctx, 100*time.Millisecond) {
		switch key := fmt.Appendf(nil, "%s%02d", oneOf("a", "n", "u"), rand.N(brawls)); rand.N(4) {
		case 0:
			_ = tg.admin.Split(ctx, key)
		case 1:
			_, _ = tg.admin.Merge(ctx, key)
		default:
			_, _ = tg.admin.Transfer(ctx, key, 0)
		}
	}
	all.Wait()
	until := tg.now()
	tg.mustServe()
	if tg.agreed(from, until).count == 0 {
		t.Error("nothing was committed")
	}
}
