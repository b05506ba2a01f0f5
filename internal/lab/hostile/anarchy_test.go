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

	"github.com/rangefeed/rangefeed/internal/lab/chance"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

// A brawl is a few clients that send any request at any time about the same few keys
// and start timestamps. All of their timestamps are the oracle's, so the stores must
// judge each request on its merits.
type brawl struct {
	target
	name string
	// parts is the weight of parts among its requests, up to 8, beside 16 for all others.
	parts int

	mu     sync.Mutex
	stamps []uint64
}

// stamp returns a fresh timestamp, or one that was fresh earlier in the brawl.
func (b *brawl) stamp(ctx context.Context, r *rand.Rand, fresh bool) uint64 {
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
	return b.stamps[len(b.stamps)-1-r.IntN(1+r.IntN(len(b.stamps)))]
}

func oneOf[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

func (b *brawl) act(ctx context.Context, r *rand.Rand, starts []uint64) {
	place := oneOf(r, "a", "n", "u")
	key, start, ts := place+b.name+oneOf(r, "1", "2"), oneOf(r, starts[0], starts[0], starts[1]), b.stamp(ctx, r, r.IntN(2) == 0)
	keys := oneOf(r, []string{key}, []string{key}, []string{place + b.name + "1", place + b.name + "2"})
	primary := oneOf(r, "a"+b.name+"1", "a"+b.name+"1", "a"+b.name+"1", key, oneOf(r, "a", "n", "u")+b.name+"2")
	var cmd tikvrpc.CmdType
	var request any
	switch r.IntN(16 + b.parts) {
	case 16, 17, 18, 19, 20, 21, 22, 23:
		cmd, request = tikvrpc.CmdPrewrite, anyPart(r, start, keys, primary)
	case 0:
		cmd, request = tikvrpc.CmdBatchRollback, &kvrpcpb.BatchRollbackRequest{Keys: asBytes(keys), StartVersion: oneOf(r, start, ts)}
	case 1:
		cmd, request = tikvrpc.CmdResolveLock, &kvrpcpb.ResolveLockRequest{Keys: oneOf(r, nil, asBytes(keys)), StartVersion: start, CommitVersion: oneOf(r, 0, ts, ts)}
	case 2:
		cmd, request = tikvrpc.CmdTxnHeartBeat, &kvrpcpb.TxnHeartBeatRequest{PrimaryLock: []byte(key), StartVersion: start, AdviseLockTtl: 2000}
	case 3:
		cmd, request = tikvrpc.CmdCheckTxnStatus, &kvrpcpb.CheckTxnStatusRequest{
			PrimaryKey: []byte(key), LockTs: start, CallerStartTs: ts, CurrentTs: ts, RollbackIfNotExist: r.IntN(4) == 0}
	case 4, 5, 6, 7:
		cmd, request = tikvrpc.CmdCommit, &kvrpcpb.CommitRequest{Keys: asBytes(keys), StartVersion: start, CommitVersion: ts}
	default:
		req := handTxn{b.target, start, primary}.prewriteOf([]byte("v"), keys...)
		req.MinCommitTs, req.LockTtl = oneOf(r, 0, start+1, start+1, ts), oneOf[uint64](r, 1, 500, 2000, longTTL)
		req.Mutations[0].Op = oneOf(r, kvrpcpb.Op_Put, kvrpcpb.Op_Put, kvrpcpb.Op_Del, kvrpcpb.Op_Lock, kvrpcpb.Op_Insert)
		cmd, request = tikvrpc.CmdPrewrite, req
	}
	_, _ = b.try(ctx, key, cmd, request) // Any answer will do.
}

func (b *brawl) run(ctx context.Context) {
	const clients, actsEach = 3, 8
	b.stamps = []uint64{1} // In case the oracle does not answer.
	r := chance.Stream(b, b.name)
	starts := []uint64{b.stamp(ctx, r, true), b.stamp(ctx, r, true)}
	var all sync.WaitGroup
	for client := range clients {
		r := chance.Stream(b, fmt.Sprint(b.name, client))
		all.Go(func() {
			for i := 0; i < actsEach && sleep.For(ctx, time.Duration(r.Int64N(int64(oneOf(r, time.Millisecond, 150*time.Millisecond))))); i++ {
				b.act(ctx, r, starts)
			}
		})
	}
	all.Wait()
}

// The timing of real processes cannot be repeated, so the seed fixes only the choices.
func TestRequestsInAnyOrderStopNoNodeAndLeaveAllInAgreement(t *testing.T) {
	t.Run("in two phases", func(t *testing.T) { runBrawls(t, 0, 6*time.Second) })
	t.Run("with parts", func(t *testing.T) { runBrawls(t, 8, 4*time.Second) })
}

func runBrawls(t *testing.T, parts int, duration time.Duration) {
	const brawls = 64
	tg := startTarget(t)
	from := tg.now()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var all sync.WaitGroup
	all.Go(func() {
		const step = 100 * time.Millisecond // A stall of the machine uses up only one of these.
		for range duration / step {
			time.Sleep(step)
		}
		cancel()
	})
	for i := range brawls {
		all.Go(func() {
			for round := 0; ctx.Err() == nil; round++ {
				(&brawl{target: tg, parts: parts, name: fmt.Sprintf("%02d/%d/", i, round)}).run(ctx)
			}
		})
	}
	// A new leader or range knows less of what the feed has been promised. Any of these may be refused.
	for r := chance.Of(t); sleep.For(ctx, 100*time.Millisecond); {
		switch key := fmt.Appendf(nil, "%s%02d", oneOf(r, "a", "n", "u"), r.IntN(brawls)); r.IntN(4) {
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
