package clients

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/rangefeed/rangefeed/internal/lab/history"
	"github.com/rangefeed/rangefeed/internal/lab/rawtxn"
)

// strayScripts break the two-phase protocol. Each leaves what locks remain to the stores.
var strayScripts = []script{
	{"secondary-after-refusal", func(t *manualTxn, dice *rand.Rand) {
		t.prewrite(t.mutations...)
		ts := t.timestamp()
		t.wait(strayPause(dice))
		if t.commitAt(ts, callTimeout) {
			t.strayCommit(dice, ts)
		}
	}},
	{"secondary-first", func(t *manualTxn, dice *rand.Rand) {
		t.prewrite(t.mutations...)
		ts := t.timestamp()
		t.wait(strayPause(dice))
		t.strayCommit(dice, ts)
		if oneIn(dice, 2) {
			t.commitAt(pick(dice, ts, t.timestamp()), callTimeout)
		}
	}},
	{"secondary-apart", func(t *manualTxn, dice *rand.Rand) {
		beforeLocks := t.timestamp()
		t.prewrite(t.mutations...)
		beforeCommit := t.timestamp()
		t.wait(strayPause(dice))
		t.commitPrimary(0, callTimeout)
		t.strayCommit(dice, pick(dice, beforeLocks, beforeCommit, t.timestamp()))
	}},
	{"secondary-rolled-back", func(t *manualTxn, dice *rand.Rand) {
		t.prewrite(t.mutations...)
		t.commitPrimary(0, callTimeout)
		t.strayCommit(dice, 0)
	}},
	{"secondary-locked-late", func(t *manualTxn, dice *rand.Rand) {
		late := t.mutations[1]
		t.prewrite(t.mutations[0])
		t.prewrite(t.mutations[2:]...)
		// The breach is to commit without this lock, whatever becomes of its prewrite.
		t.record.Strays = []history.Stray{{Interval: t.w.Since(t.w.Now()), Key: history.Key(late.key), Request: "Prewrite"}}
		t.commitPrimary(0, callTimeout)
		t.wait(strayPause(dice))
		t.prewrite(late)
		if oneIn(dice, 2) {
			t.strayCommit(dice, t.record.CommitTS)
		}
	}},
}

// strayPause puts a stray well above the resolved timestamp, at it, or well below.
func strayPause(dice *rand.Rand) time.Duration {
	return upTo(dice, pick(dice, 0, 100*time.Millisecond, 600*time.Millisecond))
}

// outOfTurn plays one of the strayScripts. Nobody reads the secondaries before
// the end of the run: a reader that passes a lock trusts its primary, and so may
// miss a commit that the primary did not decide.
func (w *Workload) outOfTurn(ctx context.Context, dice *rand.Rand) {
	s := pick(dice, strayScripts...)
	primary := pick(dice, w.keys.lonely(dice), w.keys.plain(dice.IntN(plainKeys))) + "/strays"
	secondaries := w.mutations(dice, 1+dice.IntN(3), func(dice *rand.Rand) string { return w.keys.lonely(dice) + "/stray" })
	w.runManual(ctx, s.kind, slices.Insert(secondaries, 0, mutation{primary, w.value(dice, 0)}), !oneIn(dice, 4), func(t *manualTxn) {
		t.pin()
		s.act(t, dice)
	})
}

// strayCommit commits the first secondary at ts, or rolls it back if that is
// zero, either directly or as a client that has met its lock would.
func (t *manualTxn) strayCommit(dice *rand.Rand, ts history.TS) {
	if t.err != nil {
		return
	}
	key := t.mutations[1].key
	cmd, request := t.endingOf(key, uint64(ts), oneIn(dice, 2))
	call := t.w.Now()
	reply, _ := t.send.Call(t.ctx, key, cmd, request) // With no answer, it may have taken effect.
	t.record.Strays = append(t.record.Strays,
		history.Stray{Interval: t.w.Since(call), Key: history.Key(key), Request: cmd.String(), CommitTS: ts, Refused: rawtxn.Refusal(reply) != nil})
}

// endingOf returns a request that commits key at ts, or rolls it back if that is zero.
func (t *manualTxn) endingOf(key string, ts uint64, resolve bool) (tikvrpc.CmdType, any) {
	keys := [][]byte{[]byte(key)}
	switch {
	case resolve:
		return tikvrpc.CmdResolveLock, &kvrpcpb.ResolveLockRequest{Keys: keys, StartVersion: t.start(), CommitVersion: ts}
	case ts == 0:
		return tikvrpc.CmdBatchRollback, &kvrpcpb.BatchRollbackRequest{Keys: keys, StartVersion: t.start()}
	}
	return tikvrpc.CmdCommit, &kvrpcpb.CommitRequest{Keys: keys, StartVersion: t.start(), CommitVersion: ts}
}

// A forgery makes a request about key, one of a transaction's, with ts in a field.
type forgery struct {
	field string
	build func(t *manualTxn, key string, ts uint64) (tikvrpc.CmdType, any)
}

var forgeries = []forgery{
	{"a prewrite's start_version", func(t *manualTxn, key string, ts uint64) (tikvrpc.CmdType, any) {
		req := t.prewriteOf(mutation{key: key})
		req.StartVersion, req.MinCommitTs = ts, 0
		return tikvrpc.CmdPrewrite, req
	}},
	{"min_commit_ts", func(t *manualTxn, key string, ts uint64) (tikvrpc.CmdType, any) {
		req := t.prewriteOf(mutation{key: key})
		req.MinCommitTs = ts
		return tikvrpc.CmdPrewrite, req
	}},
	{"a commit's commit_version", func(t *manualTxn, key string, ts uint64) (tikvrpc.CmdType, any) { return t.endingOf(key, ts, false) }},
	{"ResolveLock's commit_version", func(t *manualTxn, key string, ts uint64) (tikvrpc.CmdType, any) { return t.endingOf(key, ts, true) }},
	{"a rollback's start_version", func(_ *manualTxn, key string, ts uint64) (tikvrpc.CmdType, any) {
		return tikvrpc.CmdBatchRollback, &kvrpcpb.BatchRollbackRequest{Keys: [][]byte{[]byte(key)}, StartVersion: ts}
	}},
	{"lock_ts", func(_ *manualTxn, key string, ts uint64) (tikvrpc.CmdType, any) {
		return tikvrpc.CmdCheckTxnStatus, &kvrpcpb.CheckTxnStatusRequest{PrimaryKey: []byte(key), LockTs: ts, RollbackIfNotExist: true}
	}},
	{"caller_start_ts", func(t *manualTxn, key string, ts uint64) (tikvrpc.CmdType, any) {
		return tikvrpc.CmdCheckTxnStatus, &kvrpcpb.CheckTxnStatusRequest{PrimaryKey: []byte(key), LockTs: t.start(), CallerStartTs: ts}
	}},
	{"current_ts", func(t *manualTxn, key string, ts uint64) (tikvrpc.CmdType, any) {
		return tikvrpc.CmdCheckTxnStatus, &kvrpcpb.CheckTxnStatusRequest{PrimaryKey: []byte(key), LockTs: t.start(), CurrentTs: ts}
	}},
}

// forge sends a timestamp from the future in the middle of an honest transaction,
// which must go on as if it had not. No wrong clock takes the oracle that far ahead.
// The very last timestamp is left out, since clients use it to mean "latest".
func (w *Workload) forge(ctx context.Context, dice *rand.Rand) {
	const week, decade = 7 * 24 * time.Hour, 10 * 365 * 24 * time.Hour
	mutations := w.mutations(dice, 2, func(dice *rand.Rand) string { return w.keys.lonely(dice) + "/forged" })
	w.runManual(ctx, "forger", mutations, true, func(t *manualTxn) {
		t.prewrite(t.mutations...)
		f, key := pick(dice, forgeries...), pick(dice, t.mutations...).key
		ts := pick(dice, t.record.StartTS+ticks(week), t.record.StartTS+ticks(decade), math.MaxUint64-1)
		cmd, request := f.build(t, key, uint64(ts))
		call := w.Now()
		reply, err := t.send.Call(ctx, key, cmd, request)
		if now := t.timestamp(); err == nil && t.err == nil {
			record := history.Forgery{Interval: w.Since(call), Field: f.field, TS: ts, Refused: rawtxn.Refusal(reply) != nil, Oracle: now}
			w.Update(func(h *history.History) { h.Forgeries = append(h.Forgeries, record) })
		}
		t.commit()
	})
}
