package iceberg

import (
	"context"
	"slices"

	"github.com/rangefeed/rangefeed/internal/sink"
)

// Many readers refuse equality deletes. A merge of all of a share's runs has none, so a sink can publish only such merges.
// The commit log records that choice, since a reader that ignores deletes would count deleted rows once a restart had forgotten it.

// The values of Config.Deletes.
const (
	EqualityDeletes = "equality"
	NoDeletes       = "none"
)

func (w *writer) publishesNoDeletes() bool {
	return w.cfg.Deletes == NoDeletes || w.cfg.Deletes == "" && w.last.NoDeletes
}

// mustShedDeletes reports whether a commit is to leave no deletes in a table. Nobody can read one amid its first load, and one
// with other columns is about to be rewritten. The commit with which a copy takes over must be quick, or the running copy would always be first.
func (w *writer) mustShedDeletes(t *table, p sink.Progress) bool {
	own := w.own()
	return w.publishesNoDeletes() && !p.Unanswered(t.Name) && own.Progress.Owner == p.Owner && (t.refilled || own.Shares[t.Name].Definitions == t.definitions)
}

// withoutDeletes merges a share's runs into one, if any has deletes. No compaction of them may be under way.
func (w *writer) withoutDeletes(ctx context.Context, t *table, runs []run, snapshot int64) ([]run, error) {
	if !slices.ContainsFunc(runs, func(r run) bool { return r.Deletes.Files > 0 }) {
		return runs, nil
	}
	if err := w.prepare(ctx, t); err != nil {
		return nil, err
	}
	d, err := w.writeRun(ctx, t, w.last.Number, t.sourcesOf(ctx, runs, false), true)
	if err != nil || len(d.data) == 0 {
		return nil, err
	}
	merged, err := t.list(ctx, d, snapshot)
	return []run{merged}, err
}
