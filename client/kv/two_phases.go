package kv

import (
	"context"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	tikverr "github.com/tikv/client-go/v2/error"
	stockkv "github.com/tikv/client-go/v2/kv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/tikvrpc/interceptor"
	"github.com/tikv/client-go/v2/txnkv/transaction"

	"github.com/rangefeed/rangefeed/internal/committer"
)

// placeholder stands for an empty value in the stock client, which refuses those.
var placeholder = []byte{0}

// stage copies the writes into the stock client's transaction.
func (t *Txn) stage() (err error) {
	for _, m := range t.mutations {
		switch {
		case m.Op == kvrpcpb.Op_Lock:
			t.stock.GetMemBuffer().UpdateFlags(m.Key, stockkv.SetKeyLocked)
		case m.Op == kvrpcpb.Op_Del:
			err = t.stock.Delete(m.Key)
		case len(m.Value) == 0:
			err = t.stock.Set(m.Key, placeholder)
		default:
			err = t.stock.Set(m.Key, m.Value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (t *Txn) replacePlaceholders(next interceptor.RPCInterceptorFunc) interceptor.RPCInterceptorFunc {
	return func(store string, req *tikvrpc.Request) (*tikvrpc.Response, error) {
		if req.Type == tikvrpc.CmdPrewrite {
			for _, m := range req.Prewrite().GetMutations() {
				if len(m.Value) == len(placeholder) && len(t.mutations[string(m.Key)].GetValue()) == 0 {
					m.Value = nil
				}
			}
		}
		return next(store, req)
	}
}

func (t *Txn) commitInTwoPhases(ctx context.Context) (Timestamp, error) {
	if trace := committer.TraceOf(ctx); trace != nil && trace.Spoil {
		return 0, committer.ErrNotSpoiled
	}
	if t.stock == nil {
		if err := t.begin(t.db.starts.admitted(ctx, 1)); err != nil {
			return 0, err
		}
	}
	if err := t.stage(); err != nil {
		return 0, err
	}
	t.stock.SetRPCInterceptor(interceptor.NewRPCInterceptor("empty values", t.replacePlaceholders))
	t.stock.SetBackgroundGoroutineLifecycleHooks(transaction.LifecycleHooks{Pre: func() { t.db.tidying.Add(1) }, Post: t.db.tidying.Done})
	err := t.stock.Commit(ctx)
	sent := transaction.TxnProbe{KVTxn: t.stock}.GetCommitter()
	switch {
	case err == nil:
		return Timestamp(sent.GetCommitTS()), nil
	case sent.IsNil() || sent.GetCommitTS() == 0 || !tikverr.IsErrorUndetermined(err) && ctx.Err() == nil:
		return 0, err
	}
	return 0, &UnknownError{err, func(ctx context.Context) (Timestamp, error) {
		return t.db.endPrimary(ctx, t.Start(), sent.GetPrimaryKey())
	}}
}

// endPrimary rolls back a two-phase transaction unless it has committed, and returns its commit timestamp or zero.
func (db *DB) endPrimary(ctx context.Context, start Timestamp, primary []byte) (Timestamp, error) {
	reply, err := db.newCourier(ctx).deliver(primary, func(func([]byte) bool) *tikvrpc.Request {
		return tikvrpc.NewRequest(tikvrpc.CmdCleanup, &kvrpcpb.CleanupRequest{Key: primary, StartVersion: uint64(start)})
	})
	if err != nil {
		return 0, err
	}
	ended := reply.(*kvrpcpb.CleanupResponse)
	if ended.Error != nil {
		return 0, tikverr.ExtractKeyErr(ended.Error)
	}
	return Timestamp(ended.CommitVersion), nil
}
