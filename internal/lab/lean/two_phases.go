package lean

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	tikverr "github.com/tikv/client-go/v2/error"
	stockkv "github.com/tikv/client-go/v2/kv"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/tikvrpc/interceptor"
	"github.com/tikv/client-go/v2/txnkv"
	"github.com/tikv/client-go/v2/txnkv/transaction"

	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	lockTTL           = 3 * time.Second // As TiKV's clients have it.
	heartbeatInterval = time.Second
)

// An Attempt is how one try of a transaction through TiKV's client ended.
type Attempt struct {
	CommitTS timestamp.TS // Zero unless it is known to have committed.
	Unknown  bool         // The answer to its commit was lost.
	Pushed   int

	// With Unknown, these say whom to ask about.
	start   uint64
	primary []byte
}

// act is try for a transaction in two phases.
func (c *Client) act(ctx, life context.Context, t *Txn, r *Result) error {
	own := *t
	if t.Locked != nil {
		own.Locked = func(start timestamp.TS) { c.callbacks.Await(func() { t.Locked(start) }) }
	}
	a, err := TryStock(ctx, c.db.TiKV(), &own)
	if r.CommitTS, r.Pushed = a.CommitTS, r.Pushed+a.Pushed; a.Unknown {
		r.Unknown, r.CommitTS = true, a.Settle(life, c.db.TiKV())
	}
	if lost, ok := errors.AsType[*tikverr.ErrWriteConflict](err); ok && lost.GetReason() == kvrpcpb.WriteConflict_SelfRolledBack {
		r.Evicted++
	}
	return err
}

// TryStock makes one try of t through TiKV's Go client. Its Locked may block.
func TryStock(ctx context.Context, db *txnkv.Client, t *Txn) (a Attempt, _ error) {
	start, err := db.GetTimestamp(ctx) // Begin would take it without a context.
	if err != nil {
		return a, err
	}
	txn, err := db.Begin(tikv.WithStartTS(start))
	if err != nil {
		return a, err
	}
	for _, w := range t.Writes {
		switch {
		case w.Delete:
			err = txn.Delete(w.Key)
		case w.Insert:
			err = txn.GetMemBuffer().SetWithFlags(w.Key, w.Value, stockkv.SetPresumeKeyNotExists)
		default:
			err = txn.Set(w.Key, w.Value)
		}
		if err != nil {
			return a, err
		}
	}
	p := &play{Txn: t, db: db, start: start, began: time.Now()}
	p.primary = slices.MinFunc(t.Writes, func(a, b Write) int { return bytes.Compare(a.Key, b.Key) }).Key
	if t.Hold+t.RoundTrip+t.TTL > 0 {
		stage := interceptor.NewRPCInterceptor("play", p.intercept)
		txn.SetRPCInterceptor(stage)
		ctx = interceptor.WithRPCInterceptor(ctx, stage)
	}
	if t.Intent != Commit {
		return p.stopEarly(ctx, txn)
	}
	locked := sync.OnceFunc(func() { p.locked(ctx) })
	txn.SetCommitTSUpperBoundCheck(func(uint64) bool { locked(); return true }) // The one hook between the two phases.
	err = txn.Commit(ctx)
	committer := transaction.TxnProbe{KVTxn: txn}.GetCommitter()
	switch a.Pushed = int(p.pushed.Load()); {
	case err == nil:
		a.CommitTS = timestamp.TS(committer.GetCommitTS())
	case !committer.IsNil() && committer.GetCommitTS() != 0 && (committer.GetUndeterminedErr() != nil || ctx.Err() != nil):
		a.Unknown, a.start, a.primary = true, start, committer.GetPrimaryKey()
	}
	return a, err
}

// A play makes TiKV's client behave as a Txn says.
type play struct {
	*Txn
	db      *txnkv.Client
	start   uint64
	began   time.Time
	primary []byte
	pushed  atomic.Int32
}

func (p *play) ttlMillis() uint64 {
	return uint64((time.Since(p.began) + cmp.Or(p.TTL, lockTTL)).Milliseconds())
}

// locked holds the locks. The client has taken a commit timestamp by then, so a Hold has that turned back once.
func (p *play) locked(ctx context.Context) {
	if p.Locked != nil {
		p.Locked(timestamp.TS(p.start))
	}
	for end := time.Now().Add(p.Hold); sleep.For(ctx, min(cmp.Or(p.TTL/2, heartbeatInterval), time.Until(end))) && time.Now().Before(end); {
		_, _ = tikv.StoreProbe{KVStore: p.db.KVStore}.SendTxnHeartbeat(ctx, p.primary, p.start, p.ttlMillis()) // The commit will tell if it is too late.
	}
}

func (p *play) intercept(next interceptor.RPCInterceptorFunc) interceptor.RPCInterceptorFunc {
	return func(store string, req *tikvrpc.Request) (*tikvrpc.Response, error) {
		if req.Type == tikvrpc.CmdPrewrite {
			req.Prewrite().LockTtl = p.ttlMillis()
		}
		time.Sleep(p.RoundTrip)
		resp, err := next(store, req)
		if err == nil && req.Type == tikvrpc.CmdCommit && resp.Resp.(*kvrpcpb.CommitResponse).GetError().GetCommitTsExpired() != nil {
			p.pushed.Add(1)
		}
		if err == nil && req.Type != tikvrpc.CmdBatchRollback {
			time.Sleep(p.RoundTrip) // For the timestamp that follows.
		}
		return resp, err
	}
}

// stopEarly takes the steps one by one. Commit would end the secondaries in the background, where no interceptor sees them.
func (p *play) stopEarly(ctx context.Context, txn *transaction.KVTxn) (a Attempt, _ error) {
	committer, err := transaction.TxnProbe{KVTxn: txn}.NewCommitter(0)
	if err != nil {
		return a, err
	}
	err = committer.PrewriteAllMutations(ctx)
	committer.CloseTTLManager()
	var commit uint64
	if err == nil {
		if p.locked(ctx); p.Intent == AbandonSecondaries {
			commit, err = p.db.GetTimestamp(ctx)
		}
	}
	if err != nil || p.Intent == RollBack {
		committer.CleanupWithoutWait(ctx)
	} else if p.Intent == AbandonSecondaries {
		committer.SetCommitTS(commit)
		if err = committer.CommitMutations(ctx); err == nil { // That is the primary's alone.
			a.CommitTS = timestamp.TS(committer.GetCommitTS())
		} else {
			a.Unknown, a.start, a.primary = true, p.start, p.primary
		}
	}
	a.Pushed = int(p.pushed.Load())
	return a, err
}

// Settle finds out what became of a commit whose answer was lost. It returns 0 if the transaction was rolled back, or ctx has ended.
func (a Attempt) Settle(ctx context.Context, db *txnkv.Client) timestamp.TS {
	for ; ctx.Err() == nil; sleep.For(ctx, pollInterval) {
		status, err := db.GetLockResolver().GetTxnStatus(a.start, 0, a.primary)
		if err == nil && status.TTL() == 0 {
			return timestamp.TS(status.CommitTS())
		}
	}
	return 0
}
