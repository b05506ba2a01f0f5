package witness

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/tikvrpc"
)

const (
	piledHeartbeats, piledRollbacks = 1100, 10_000
	piledLocks, piledInserts        = 4000, 600
	largestValue                    = 4 << 20
)

// pileUp first builds something up, and then sends many small requests. A store would be
// busy for minutes if each of those did work in proportion to what was built.
func (w *Witness) pileUp(ctx context.Context, dice *rand.Rand) {
	mutations := w.ownKeys(dice, pileUpWriter)
	mutations[0].value = w.value(dice, largestValue)
	w.byHand(ctx, pileUpWriter, mutations, true, func(t *handTxn) {
		t.slack = callTimeout
		t.prewrite(t.mutations...)
		ttl := t.ttl()
		w.atOnce(ctx, piledHeartbeats, tikvrpc.CmdTxnHeartBeat, func(i int) (string, any) {
			return t.primary(), &kvrpcpb.TxnHeartBeatRequest{PrimaryLock: []byte(t.primary()), StartVersion: t.start(), AdviseLockTtl: ttl + uint64(i)}
		})
		t.commit()
	})

	// None of what follows writes a change, so the history need not know of it.
	buried := w.ownKeys(dice, pileUpWriter)
	primary, began := []byte(buried[0].key), w.Now()
	starts := make([]uint64, piledLocks+piledRollbacks)
	var asking sync.WaitGroup
	for i := range starts {
		asking.Go(func() {
			ts, _ := w.timestamp(ctx) // The stores refuse a zero.
			starts[i] = uint64(ts)
		})
	}
	asking.Wait()
	slices.Sort(starts)
	w.atOnce(ctx, piledRollbacks, tikvrpc.CmdBatchRollback, func(i int) (string, any) {
		return buried[0].key, &kvrpcpb.BatchRollbackRequest{Keys: [][]byte{primary}, StartVersion: starts[piledLocks+i]}
	})
	prewrite := func(key string, op kvrpcpb.Op, start uint64) (string, any) {
		return key, &kvrpcpb.PrewriteRequest{
			Mutations: []*kvrpcpb.Mutation{{Op: op, Key: []byte(key)}}, PrimaryLock: primary,
			StartVersion: start, MinCommitTs: start + 1, LockTtl: uint64((w.Now() - began + largeTTL).Milliseconds()),
		}
	}
	// These name the buried key as their primary and are abandoned, so the feed must keep asking about it.
	w.atOnce(ctx, piledLocks, tikvrpc.CmdPrewrite, func(i int) (string, any) {
		return prewrite(fmt.Sprint(buried[1].key, "/", i), kvrpcpb.Op_Lock, starts[i])
	})
	if late, err := w.timestamp(ctx); err == nil {
		w.atOnce(ctx, piledInserts, tikvrpc.CmdPrewrite, func(int) (string, any) {
			return prewrite(buried[0].key, kvrpcpb.Op_CheckNotExists, uint64(late))
		})
	}
}

// atOnce sends n requests together, each about one key, and waits for whatever comes of them.
func (w *Witness) atOnce(ctx context.Context, n int, cmd tikvrpc.CmdType, nth func(int) (key string, request any)) {
	var calls sync.WaitGroup
	for i := range n {
		key, request := nth(i)
		calls.Go(func() { _, _ = w.call(ctx, key, cmd, request) })
	}
	calls.Wait()
}
