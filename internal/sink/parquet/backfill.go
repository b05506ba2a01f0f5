package parquet

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/client"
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
// field were null in every row, so each is written again from its own keys and
// values. A manifest puts the new file in the old one's place.
func (w *writer) Backfill(ctx context.Context, filled tables.Definitions) error {
	changed := func(l *layout) bool { return len(l.table.ChangedSince(filled)) > 0 }
	if !slices.ContainsFunc(w.layouts, changed) {
		return nil
	}
	files, err := currentFiles(ctx, w.objects, w.session.Slot(), w.number-1)
	if err != nil {
		return err
	}
	var bytes int64
	for _, old := range files {
		table := slices.IndexFunc(w.layouts, func(l *layout) bool { return l.table.Name == old.Table })
		if table < 0 {
			return sink.Fatal(fmt.Errorf("%s is listed under table %q, which this sink does not have", old.Path, old.Table))
		}
		if l := w.layouts[table]; old.Columns == l.fingerprint || !changed(l) {
			continue
		}
		if err := w.rewrite(ctx, table, old); err != nil {
			return err
		}
		bytes += old.Bytes
		if len(w.rewritten) < w.backfillFiles && bytes < backfillCommitBytes {
			continue
		}
		if err := w.Commit(ctx, w.stored); err != nil {
			return err
		}
		bytes = 0
	}
	return nil
}

func (w *writer) rewrite(ctx context.Context, table int, old File) error {
	hour, _ := time.Parse(time.RFC3339, old.Hour) // Zero for the snapshot, which has none.
	if err := w.beginFile(table, hour); err != nil {
		return err
	}
	f := w.open[table]
	f.Replaces = old.Path
	err := readFile(ctx, w.objects, old, func(c client.Change) error {
		if f.sum.Count%rowsPerCall == 0 && ctx.Err() != nil {
			return ctx.Err()
		}
		return f.add(c)
	})
	if err != nil {
		return err
	}
	return w.finishFile(ctx, table)
}

// currentFiles returns the files that a partition's manifests list, up to the
// one numbered last, in their order and with each rewritten one in its original's place.
func currentFiles(ctx context.Context, from objects, slot string, last uint64) ([]File, error) {
	var files []File
	place := map[string]int{}
	for number := uint64(1); number <= last; number++ {
		data, err := from.read(ctx, manifestPath(slot, number))
		if err != nil {
			return nil, err
		}
		m, err := parseManifest(data, manifestPath(slot, number))
		if err != nil {
			return nil, err
		}
		for _, f := range m.Files {
			place[f.Path], files = len(files), append(files, f)
		}
		for _, f := range m.Rewritten {
			i, listed := place[f.Replaces]
			if !listed {
				return nil, sink.Fatal(fmt.Errorf("%s replaces %s, which no earlier manifest lists", manifestPath(slot, number), f.Replaces))
			}
			delete(place, f.Replaces)
			place[f.Path], files[i] = i, f
		}
	}
	return files, nil
}
