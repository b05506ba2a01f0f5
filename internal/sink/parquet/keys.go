package parquet

import (
	"context"
	"errors"
	"io/fs"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/objects"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// ListKeys implements sink.KeyLister.
func (w *writer) ListKeys(ctx context.Context, t *tables.Table, visit func(key []byte)) (bool, error) {
	files, whole, err := currentFiles(ctx, w.objects, w.session.Slot(), w.number-1, true)
	if err != nil {
		return false, err
	}
	for _, f := range files {
		if f.Table != t.Name {
			continue
		}
		err := readFile(ctx, w.objects, f, func(c client.Change, _ bool) error { visit(c.Key); return nil })
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, objects.ErrArchived) {
			whole = false
		} else if err != nil {
			return false, err
		}
	}
	return whole, nil
}
