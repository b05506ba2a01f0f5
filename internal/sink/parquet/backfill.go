package parquet

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/objects"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// A backfill commits after this much, so that a crash does not undo all of it,
// and no manifest grows too large to read.
const (
	backfillCommitFiles = 1000
	backfillCommitBytes = 1 << 30
)

// Backfill implements sink.Backfiller. A file without a column reads as if the
// field were null in every row. So whenever a table's columns change, each of
// its files is written again from its own keys and values, and takes the old one's place.
// The same mends the files of an earlier fileVersion, and in a table that is sent again, those that were put back from an old backup.
//
// Only a new column has to wait for a file or a manifest that is missing. Otherwise the inventory reports
// that, and the table is not called uniform, so the next start looks again.
func (w *writer) Backfill(ctx context.Context, filled tables.Definitions, commit func() error) error {
	changed := slices.DeleteFunc(slices.Clone(w.layouts), func(l *layout) bool {
		// A table that joins the stored ones has no files, since a dropped table's name is never used again.
		isAdded := len(w.stored.Tables) > 0 && w.stored.Tables[l.table.Name] == ""
		return isAdded || w.stored.LeavesAlone(l.table.Name) || w.uniform[l.table.Name] == l.fingerprint && !slices.Contains(w.session.Resend, l.table.Name)
	})
	if len(changed) == 0 {
		return nil
	}
	for _, l := range changed {
		if err := w.checkKeepsValues(ctx, l.table, filled); err != nil {
			return err
		}
	}
	gains := func(l *layout) bool { return len(l.table.ChangedSince(filled)) > 0 }
	files, all, err := currentFiles(ctx, w.objects, w.session.Slot(), w.number-1, !slices.ContainsFunc(changed, gains))
	if err != nil {
		return err
	}
	var bytes int64
	seen := listings{}
	for _, l := range changed {
		delete(w.uniform, l.table.Name)
		uniform := all
		for _, old := range files {
			if old.Table != l.table.Name {
				continue
			}
			switch size, found, err := seen.sizeOf(ctx, w.objects, old); {
			case err != nil:
				return err
			case old.Columns == l.fingerprint && (!found || size == old.Bytes):
				continue
			case !found && !gains(l):
				uniform = false
				continue
			}
			if err := w.rewrite(ctx, l.table.Position, old); err != nil {
				// No manifest lists these, and a lasting fault would have each attempt add as many again.
				for _, f := range w.rewritten {
					_ = w.objects.Remove(ctx, f.Staged) // The next commit sweeps what is left.
				}
				return err
			}
			bytes += old.Bytes
			if len(w.rewritten) < w.backfillFiles && bytes < backfillCommitBytes {
				continue
			}
			if err := commit(); err != nil {
				return err
			}
			bytes = 0
		}
		if uniform {
			w.uniform[l.table.Name] = l.fingerprint
		}
	}
	return commit()
}

// checkKeepsValues refuses a further source that would change a value in any partition's files, unless another partition has taken it.
// The sink has tried it on the store's rows, but the files have their earlier versions too.
func (w *writer) checkKeepsValues(ctx context.Context, t *tables.Table, filled tables.Definitions) error {
	check, last := t.Restates(filled, true), map[uint32]uint64{w.session.Partition.Index: w.number - 1}
	for i, theirs := range w.siblings {
		if last[i] = theirs.number; theirs.Progress.Tables[t.Name] != "" && t.Restates(theirs.Progress.Columns, true) == nil {
			return nil
		}
	}
	if check == nil || w.stored.Unanswered(t.Name) {
		return nil
	}
	of := w.session
	for of.Partition.Index = range last {
		files, _, err := currentFiles(ctx, w.objects, of.Slot(), last[of.Partition.Index], false)
		for i := 0; i < len(files) && err == nil; i++ {
			if files[i].Table != t.Name {
				continue
			}
			err = readFile(ctx, w.objects, files[i], func(c client.Change, _ bool) error {
				if c.Delete {
					return ctx.Err()
				} else if err := check(c.Key, c.Value); err != nil {
					return sink.Fatal(fmt.Errorf("in the version of %s, %w; nothing has been changed", c.TS, err))
				}
				return nil
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *writer) rewrite(ctx context.Context, table int, old File) error {
	hour, _ := time.Parse(time.RFC3339, old.Hour) // Zero for the snapshot, which has none.
	if err := w.beginFile(table, hour); err != nil {
		return err
	}
	f := w.open[table]
	f.Path, f.rewritten = old.Path, true
	// A misfit was refused when it came. It is a dead letter still, or has been settled since.
	err := readFile(ctx, w.objects, old, func(c client.Change, misfit bool) error {
		if f.sum.Count%rowsPerCall == 0 && ctx.Err() != nil {
			return ctx.Err()
		}
		return f.add(c, misfit)
	})
	if err != nil {
		return err
	}
	return w.finishFile(ctx, table)
}

// currentFiles returns the files that a partition's manifests list, up to the
// one numbered last, in their order and with each rewritten one in its original's place.
// If it is lenient it passes over manifests that are missing, archived or damaged, and all says whether there were none.
func currentFiles(ctx context.Context, from objects.Store, slot string, last uint64, lenient bool) (files []File, all bool, _ error) {
	all = true
	place := map[string]int{}
	for number := uint64(1); number <= last; number++ {
		data, err := from.Read(ctx, manifestPath(slot, number))
		if passes := errors.Is(err, fs.ErrNotExist) || lenient && errors.Is(err, objects.ErrArchived); err != nil && !passes {
			return nil, false, err
		}
		m, err := parseManifest(data, manifestPath(slot, number))
		if err != nil && !lenient {
			return nil, false, err
		} else if err != nil {
			all = false
			continue
		}
		for _, f := range m.Files {
			place[f.Path], files = len(files), append(files, f)
		}
		for _, f := range m.Rewritten {
			if i, listed := place[f.Path]; listed {
				files[i] = f
			} else if all {
				return nil, false, sink.Fatal(fmt.Errorf("%s replaces %s, which no earlier manifest lists", manifestPath(slot, number), f.Path))
			}
		}
	}
	return files, all, nil
}
