package iceberg

import (
	"context"
	"errors"
	"io/fs"
	"slices"
)

const (
	// fanIn runs of about one size are merged into one.
	fanIn = 6
	// At maxRuns in one share, a commit waits for compaction. So a table stays quick to read even if its sink is never up for long.
	maxRuns = 24
)

// plan returns the first of the newest runs that should be merged, or len(runs) if none should. It leaves alone those before free.
//
// All are merged once the deletes reach half of the rows in the oldest run, since readers must hold deletes in memory.
// Otherwise it takes runs that are small beside all newer ones together, so that each merge of a row multiplies its run's size.
func plan(runs []run, free int) int {
	var deletes int64
	for _, r := range runs {
		deletes += r.Deletes.Rows
	}
	if free == 0 && len(runs) >= fanIn && 2*deletes >= runs[0].Data.Rows {
		return 0
	}
	first := len(runs)
	var total, largest int64
	for i := len(runs) - 1; i >= free; i-- {
		total, largest = total+runs[i].keys(), max(largest, runs[i].keys())
		// A merge of a quarter of the oldest run's size would itself be rewritten too soon to pay.
		pays := 3*largest <= total && (free > 0 || deletes == 0 || i == 0 || 4*total < runs[0].Data.Rows)
		if count := len(runs) - i; count >= fanIn && pays || count == fanIn && len(runs)-free >= maxRuns {
			first = i
		}
	}
	return first
}

// A compaction merges some runs in the background. A later commit puts the result in their place.
type compaction struct {
	begun  uint64 // The last record at that time.
	newest string // The name of its last input.
	// awaitAt is the number of runs in the share at which a commit waits for it.
	awaitAt int
	done    chan struct{}
	result  draft
	err     error
}

// compact starts a merge of a table's newest runs, if one is due.
func (w *writer) compact(t *table) {
	own := w.own().Shares[t.Name]
	if own.Definitions != t.definitions { // Backfill is about to rewrite them all.
		return
	}
	free := 0
	if n := len(t.compactions); n > 0 {
		free = 1 + slices.IndexFunc(own.Runs, func(r run) bool { return r.Name == t.compactions[n-1].newest })
	}
	first := plan(own.Runs, free)
	inputs := own.Runs[first:]
	if len(inputs) == 0 {
		return
	}
	var size manifest
	for _, r := range inputs {
		size = size.plus(r.Data).plus(r.Deletes)
	}
	c := &compaction{begun: w.last.Number, newest: inputs[len(inputs)-1].Name, awaitAt: maxRuns, done: make(chan struct{})}
	turn := &w.shortMerge
	if size.Bytes > w.limits.longMergeBytes {
		if turn = &w.longMerge[min(first, 1)]; len(own.Runs)-free < maxRuns {
			c.awaitAt = 3 * maxRuns // It may take hours, in which its inputs still count.
		}
	}
	t.compactions = append(t.compactions, c)
	w.background.Go(func() {
		defer close(c.done)
		turn.Lock()
		defer turn.Unlock()
		c.result, c.err = w.writeRun(w.life, t, c.begun, t.sourcesOf(w.life, inputs, false), first == 0)
		c.result.replaces = inputs
	})
}

// collect makes drafts of a table's finished compactions. It waits for all of them if told to, and for the newest if the table has too many runs.
func (w *writer) collect(ctx context.Context, t *table, all bool) (err error) {
	for i, c := range t.compactions {
		if !all && (i < len(t.compactions)-1 || len(w.own().Shares[t.Name].Runs) < c.awaitAt) {
			continue
		}
		select {
		case <-c.done:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	t.compactions = slices.DeleteFunc(t.compactions, func(c *compaction) bool {
		select {
		case <-c.done:
			t.drafts, err = append(t.drafts, c.result), errors.Join(err, c.err)
			return true
		default:
			return false
		}
	})
	return w.explain(ctx, t, err)
}

// explain makes a missing input fatal, unless another copy has taken over, and so may have removed it rightly.
func (w *writer) explain(ctx context.Context, t *table, err error) error {
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := w.refresh(ctx); err != nil {
		return err
	}
	if missing := t.checkFiles(ctx, w.own().Shares[t.Name].Runs); missing != nil {
		return missing
	}
	return err
}
