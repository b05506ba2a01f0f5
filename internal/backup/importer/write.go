package importer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	tikverr "github.com/tikv/client-go/v2/error"
	"golang.org/x/sync/errgroup"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/client/kv"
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
func (f *File) Write(ctx context.Context, db *kv.DB, admin *client.Admin) (Result, error) {
	if err := f.plan(ctx, db, admin); err != nil {
		return Result{}, err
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
				if err := f.commit(ctx, db, batch, &counts[i]); err != nil {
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
		if r.place > f.lastPlace {
			return errFileChanged
		}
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
		if refusal, ok := errors.AsType[*client.AdminError](err); ok && refusal.Status == http.StatusForbidden {
			return err
		}
		final := err == nil || errors.Is(err, ErrUndecided) || errors.Is(err, ErrTooEarlyToTrust)
		if final || time.Since(began) > patience || !sleep.For(ctx, pause) {
			return err
		}
		f.options.Log.Warn("trying again", "err", err)
	}
}

// commit writes the rows that the cluster is to get, and counts them if it succeeds. The reads of each attempt wait for
// the outcome of the earlier ones, so a row enters the feed once even if that outcome was never heard.
func (f *File) commit(ctx context.Context, db *kv.DB, batch []row, count *Result) error {
	var unheard *kv.Txn // An attempt that may have committed.
	return f.retry(ctx, func() error {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		txn, err := db.Begin(ctx)
		if err != nil {
			return err
		}
		next := *count
		rows, err := f.choose(ctx, db, txn, batch, &next)
		if err == nil && unheard != nil && len(rows) > 0 && f.options.Existing != Overwrite {
			_, err = unheard.BatchGet(ctx, keysOf(rows)...) // A store refuses this if it may have forgotten a deletion since.
		}
		if err != nil {
			return err
		}
		unheard = nil // It has not written these rows.
		if err = put(ctx, txn, rows); err == nil {
			*count = next
		} else if tikverr.IsErrorUndetermined(err) {
			unheard = txn
		}
		return err
	})
}

// choose returns the rows of a batch that are to be written as of the start of txn, and counts them all.
func (f *File) choose(ctx context.Context, db *kv.DB, txn *kv.Txn, batch []row, count *Result) ([]row, error) {
	held, err := txn.BatchGet(ctx, keysOf(batch)...)
	if err != nil {
		return nil, err
	}
	var rows []row
	for _, r := range batch {
		switch old, ok := held[string(r.key)]; {
		case bytes.Equal(old, r.value):
			count.Unchanged++
			continue
		case f.options.Existing != Overwrite && (ok || !f.newRows[r.place]):
			count.Kept++
			continue
		case ok:
			count.Replaced++
		}
		rows = append(rows, r)
	}
	if f.options.Existing != Overwrite && len(rows) > 0 {
		deleted, err := oldestChanges(ctx, db, txn.Start(), rows)
		if err != nil {
			return nil, err
		}
		count.Kept += uint64(len(deleted))
		rows = slices.DeleteFunc(rows, func(r row) bool { return deleted[string(r.key)] != 0 })
	}
	count.Written += uint64(len(rows))
	return rows, nil
}

// put commits rows, unless one of their keys has had a commit since txn began.
func put(ctx context.Context, txn *kv.Txn, rows []row) error {
	for _, r := range rows {
		if err := txn.Set(r.key, r.value); err != nil {
			return err
		}
	}
	_, err := txn.Commit(ctx)
	return err
}
