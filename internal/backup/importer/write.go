package importer

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/tikv/client-go/v2/txnkv"
	"github.com/tikv/client-go/v2/txnkv/transaction"
	"golang.org/x/sync/errgroup"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

const (
	// A transaction ends once it has batchRows or batchBytes. All the writers together stay well within a store's limit on locks.
	writers    = 8
	batchRows  = 1024
	batchBytes = 512 << 10
	// patience is how long one step is tried.
	patience = 2 * time.Minute
)

// A Result accounts for every row: Rows is the sum of Written, Unchanged, Kept and Superseded.
type Result struct {
	Rows    uint64 `json:"rows"`
	Written uint64 `json:"written"`
	// Replaced counts the written rows whose keys had another value.
	Replaced uint64 `json:"replaced"`
	// Unchanged counts the rows that the cluster had already.
	Unchanged uint64 `json:"unchanged"`
	// Kept counts the rows that were left out because their keys have another value, or were deleted.
	Kept uint64 `json:"kept"`
	// Superseded counts the rows that gave way to a later one with the same key.
	Superseded uint64 `json:"superseded"`
}

// Write commits the rows that the cluster does not have yet. So to resume, call it again.
func (f *File) Write(ctx context.Context, db *txnkv.Client, admin *client.Admin) (Result, error) {
	if f.options.Existing != Overwrite {
		err := f.retry(ctx, func() (err error) {
			f.changed, err = f.changedKeys(ctx, admin)
			return err
		})
		if err == nil && f.options.Existing == "" {
			err = f.checkHistory(ctx, db)
		}
		if err != nil {
			return Result{}, err
		}
	}
	if len(f.splits) > 0 {
		f.options.Log.Info("splitting and scattering", "ranges", len(f.splits)+1)
		if err := f.retry(ctx, func() error { return admin.SplitAndScatter(ctx, f.splits...) }); err != nil {
			return Result{}, fmt.Errorf("splitting ranges: %w", err)
		}
	}
	f.meter.Begin("importing", f.bytes)
	group, ctx := errgroup.WithContext(ctx)
	batches, counts := make(chan []row), make([]Result, writers)
	for i := range counts {
		group.Go(func() error {
			for batch := range batches {
				if err := f.retry(ctx, func() error { return f.commit(ctx, db, batch, &counts[i]) }); err != nil {
					return fmt.Errorf("writing the rows from %s: %w", f.describe(batch[0].place), err)
				}
				f.meter.Add(sizeOf(batch))
			}
			return nil
		})
	}
	total := Result{Rows: f.rows}
	group.Go(func() (err error) {
		defer close(batches)
		total.Superseded, err = f.eachBatch(ctx, func(batch []row) error {
			select {
			case batches <- batch:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
		return err
	})
	err := group.Wait()
	for _, c := range counts {
		total.Written += c.Written
		total.Replaced += c.Replaced
		total.Unchanged += c.Unchanged
		total.Kept += c.Kept
	}
	if err == nil && total.Kept > 0 && f.options.Existing == "" {
		err = fmt.Errorf("all rows are imported but %d, whose keys have another value or were deleted: %w", total.Kept, ErrUndecided)
	}
	return total, err
}

// eachBatch cuts the file into batches. No key comes twice, so they may commit in any order.
func (f *File) eachBatch(ctx context.Context, visit func([]row) error) (superseded uint64, err error) {
	var batch []row
	var size uint64
	flush := func() error {
		whole := batch
		batch, size = nil, 0
		return visit(whole)
	}
	err = f.each(ctx, func(uint64) {}, func(r row) error {
		if r.place < f.last[string(r.key)] {
			superseded++
			f.meter.Add(r.size())
			return nil
		}
		if batch, size = append(batch, r), size+r.size(); len(batch) < batchRows && size < batchBytes {
			return nil
		}
		return flush()
	})
	if err == nil && len(batch) > 0 {
		err = flush()
	}
	return superseded, err
}

func (f *File) retry(ctx context.Context, step func() error) error {
	began := time.Now()
	for pause := 50 * time.Millisecond; ; pause = min(2*pause, 5*time.Second) {
		err := step()
		if err == nil || time.Since(began) > patience || !sleep.For(ctx, pause) {
			return err
		}
		f.options.Log.Warn("trying again", "err", err)
	}
}

// commit writes the rows that the cluster is to get, and counts them if it succeeds. Its read waits for
// the outcome of any earlier attempt, so a row enters the feed once even if that outcome was never heard.
func (f *File) commit(ctx context.Context, db *txnkv.Client, batch []row, count *Result) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	txn, err := db.Begin()
	if err != nil {
		return err
	}
	// The client commits all keys but the first in the background. Waiting for it bounds the locks that are held.
	var background sync.WaitGroup
	defer func() { _ = txn.Rollback() }() // This does nothing after Commit.
	txn.SetBackgroundGoroutineLifecycleHooks(transaction.LifecycleHooks{Pre: func() { background.Add(1) }, Post: background.Done})
	held, err := txn.BatchGet(ctx, keysOf(batch))
	if err != nil {
		return err
	}
	next := *count
	for _, r := range batch {
		switch old, ok := held[string(r.key)]; {
		case bytes.Equal(old.Value, r.value):
			next.Unchanged++
			continue
		case f.options.Existing != Overwrite && (ok || f.changed[string(r.key)]):
			next.Kept++
			continue
		case ok:
			next.Replaced++
		}
		next.Written++
		if err := txn.Set(r.key, r.value); err != nil {
			return err
		}
	}
	err = txn.Commit(ctx)
	background.Wait()
	if err != nil {
		return err
	}
	*count = next
	return nil
}
