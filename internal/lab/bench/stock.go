package bench

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/pingcap/log"
	"github.com/tikv/client-go/v2/config"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/txnkv"
	"go.uber.org/zap"

	"github.com/rangefeed/rangefeed/internal/lab/lean"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

const loadRangesBackoffMillis = 2000

// The client's log narrates every retry, on the standard output.
var silenceStockClient = sync.OnceFunc(func() {
	log.ReplaceGlobals(zap.NewNop(), &log.ZapProperties{Level: zap.NewAtomicLevelAt(zap.FatalLevel)})
})

// openStockClient opens TiKV's Go client as any application would. It does not go
// through client/kv. That shortens the back-offs of the whole process, once a scenario uses it too.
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
		a, err := lean.TryStock(ctx, d.db, t)
		if r.CommitTS = a.CommitTS; a.Unknown {
			r.Unknown, r.CommitTS = true, a.Settle(d.ctx, d.db)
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
