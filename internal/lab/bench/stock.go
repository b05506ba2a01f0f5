package bench

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/pingcap/log"
	"github.com/tikv/client-go/v2/config"
	"github.com/tikv/client-go/v2/kv"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/txnkv"
	"github.com/tikv/client-go/v2/txnkv/transaction"
	"go.uber.org/zap"

	"github.com/rangefeed/rangefeed/internal/lab/lean"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const loadRangesBackoffMillis = 2000

// The client's log narrates every retry, on the standard output.
var silenceStockClient = sync.OnceFunc(func() {
	log.ReplaceGlobals(zap.NewNop(), &log.ZapProperties{Level: zap.NewAtomicLevelAt(zap.FatalLevel)})
})

// openStockClient opens TiKV's Go client as any application would. It does not go
// through client/kv, which shortens the back-offs of the whole process.
func (s *Session) openStockClient() (*txnkv.Client, error) {
	if s.certs != nil {
		ca, cert, key := s.certs.Files()
		config.UpdateGlobal(func(c *config.Config) { c.Security = config.NewSecurity(ca, cert, key, nil) })
	}
	return OpenStock(func() (*txnkv.Client, error) { return txnkv.NewClient(s.target.Control) })
}

// OpenStock has open make a client of TiKV's, silences its log, and loads its ranges.
func OpenStock(open func() (*txnkv.Client, error)) (*txnkv.Client, error) {
	silenceStockClient()
	db, err := open()
	if err != nil {
		return nil, fmt.Errorf("open TiKV's client: %w", err)
	}
	// A long-running application knows its ranges. What this fails to load is looked up when needed.
	_, _ = db.GetRegionCache().LoadRegionsInKeyRange(tikv.NewBackoffer(context.Background(), loadRangesBackoffMillis), nil, nil)
	return db, nil
}

// stockClient returns the session's one client. It stays open to the end, because
// it commits secondaries and rolls back losers in the background.
func (s *Session) stockClient() (*txnkv.Client, error) {
	s.stockOnce.Do(func() { s.stock, s.stockErr = s.openStockClient() })
	return s.stock, s.stockErr
}

// A stock driver gives each transaction a goroutine and TiKV's Go client. The client's
// own retries are all there; the driver adds only an application's starting over.
// Of a Txn it heeds Writes, Once, Deadline, Locked, which may block, and the
// intents Commit, RollBack and AbandonLocks. It cannot see refusals, which the client hides.
type stock struct {
	db      *txnkv.Client
	ctx     context.Context //nolint:containedctx // Transactions outlive the calls that submit them, and end with the driver.
	stop    context.CancelFunc
	running sync.WaitGroup
}

func newStock(db *txnkv.Client) *stock {
	d := &stock{db: db}
	d.ctx, d.stop = context.WithCancel(context.Background())
	return d
}

func (d *stock) Submit(txns ...*lean.Txn) {
	for _, t := range txns {
		d.running.Go(func() {
			r, known := d.run(t)
			if known {
				t.Done(r)
			}
		})
	}
}

func (d *stock) Drain(ctx context.Context) error {
	defer context.AfterFunc(ctx, d.stop)()
	d.running.Wait()
	return ctx.Err()
}

func (*stock) Stats() lean.Stats { return lean.Stats{} }

func (d *stock) Close() {
	d.stop()
	d.running.Wait()
}

// run reports false if the driver was stopped before the transaction had an outcome.
func (d *stock) run(t *lean.Txn) (r lean.Result, known bool) {
	ctx := d.ctx
	if !t.Deadline.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, t.Deadline)
		defer cancel()
	}
	for began := time.Now(); ; r.Retries++ {
		a, err := TryStock(ctx, d.db, t)
		if r.CommitTS = a.CommitTS; a.Unknown {
			r.Unknown, r.CommitTS = true, d.settle(a.start, a.primary)
		}
		switch {
		case r.CommitTS != 0:
			r.Outcome = lean.Committed
		case d.ctx.Err() != nil:
			return r, false
		case t.Intent != lean.Commit && (err == nil || t.Once || ctx.Err() != nil):
			r.Outcome = lean.Aborted
		case ctx.Err() != nil:
			r.Outcome = lean.TimedOut
		case t.Once || time.Since(began) > retryPatience:
			r.Outcome = lean.Conflicted
		default:
			sleep.For(ctx, lean.RetryPause(r.Retries))
			continue
		}
		return r, true
	}
}

// An Attempt is how one try of a transaction ended.
type Attempt struct {
	CommitTS timestamp.TS // Zero unless it is known to have committed.
	Unknown  bool         // The answer to its commit was lost.

	// With Unknown, these say whom to ask about.
	start   uint64
	primary []byte
}

// TryStock makes one try of t through TiKV's Go client. Of t it heeds Writes, Intent and Locked.
func TryStock(ctx context.Context, db *txnkv.Client, t *lean.Txn) (a Attempt, _ error) {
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
			err = txn.GetMemBuffer().SetWithFlags(w.Key, w.Value, kv.SetPresumeKeyNotExists)
		default:
			err = txn.Set(w.Key, w.Value)
		}
		if err != nil {
			return a, err
		}
	}
	locked := sync.OnceFunc(func() {
		if t.Locked != nil {
			t.Locked(timestamp.TS(start))
		}
	})
	if t.Intent != lean.Commit {
		return a, prewriteOnly(ctx, txn, t.Intent, locked)
	}
	txn.SetCommitTSUpperBoundCheck(func(uint64) bool { locked(); return true }) // The one hook between the two phases.
	err = txn.Commit(ctx)
	committer := transaction.TxnProbe{KVTxn: txn}.GetCommitter()
	switch {
	case err == nil:
		a.CommitTS = timestamp.TS(committer.GetCommitTS())
	case !committer.IsNil() && committer.GetCommitTS() != 0 && (committer.GetUndeterminedErr() != nil || ctx.Err() != nil):
		a.Unknown, a.start, a.primary = true, start, committer.GetPrimaryKey()
	}
	return a, err
}

func prewriteOnly(ctx context.Context, txn *transaction.KVTxn, intent lean.Intent, locked func()) error {
	committer, err := transaction.TxnProbe{KVTxn: txn}.NewCommitter(0)
	if err != nil {
		return err
	}
	err = committer.PrewriteAllMutations(ctx)
	committer.CloseTTLManager()
	if err == nil {
		locked()
	}
	if err != nil || intent == lean.RollBack {
		committer.CleanupWithoutWait(ctx)
	}
	return err
}

// settle finds out what became of a commit whose answer was lost. It returns 0
// if the transaction was rolled back, or the driver was stopped.
func (d *stock) settle(start uint64, primary []byte) timestamp.TS {
	for ; d.ctx.Err() == nil; sleep.For(d.ctx, pollInterval) {
		status, err := d.db.GetLockResolver().GetTxnStatus(start, 0, primary)
		if err == nil && status.TTL() == 0 {
			return timestamp.TS(status.CommitTS())
		}
	}
	return 0
}
