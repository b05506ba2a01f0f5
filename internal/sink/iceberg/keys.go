package iceberg

import (
	"context"

	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// ListKeys implements sink.KeyLister.
func (w *writer) ListKeys(ctx context.Context, of *tables.Table, visit func(key []byte)) (bool, error) {
	t := w.byPosition[of.Position]
	if err := w.prepare(ctx, t); err != nil {
		return false, w.judge(err)
	}
	return true, w.explain(ctx, t, merge(ctx, t.sourcesOf(ctx, w.own().Shares[t.Name].Runs, false), func(e entry) error {
		if e.flags&deleted == 0 {
			visit(e.key)
		}
		return nil
	}))
}
