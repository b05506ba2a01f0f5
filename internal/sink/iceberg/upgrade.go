package iceberg

import (
	"context"
	"log/slog"
	"slices"

	"github.com/rangefeed/rangefeed/internal/sink/parquet"
)

// This file rewrites the tables of builds that matched deletes by the key's bytes.

// textMark ends the Definitions of a share whose files have the parquet.MatchColumn. So to any build, partitions
// with and without it are amid an edit, and no snapshot has deletes of a column that its schema lacks.
const textMark = "+text"

// upgrade rewrites and commits each share that lacks only the mark. One whose columns have been edited too is left to Backfill.
func (w *writer) upgrade(ctx context.Context, commit func() error) error {
	for _, t := range w.tables {
		if w.own().Shares[t.Name].Definitions+textMark != t.definitions {
			continue
		}
		slog.Info("rewriting the table once, so that older readers apply its deletes; it gets no new snapshot until every partition has done so", "table", t.table)
		if err := w.rewrite(ctx, t, false); err != nil {
			return err
		}
		if err := commit(); err != nil {
			return err
		}
	}
	return nil
}

func (s schema) hasMatchColumn() bool {
	return slices.ContainsFunc(s.Fields, func(f field) bool { return f.Name == parquet.MatchColumn })
}

// gainsMatchColumn reports whether some fields are a table's first with that column.
func (s schema) gainsMatchColumn(fields []parquet.Field) bool {
	return !s.hasMatchColumn() && slices.ContainsFunc(fields, func(f parquet.Field) bool { return f.Name == parquet.MatchColumn })
}
