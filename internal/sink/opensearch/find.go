package opensearch

import (
	"context"
	"slices"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// FindRows implements sink.RowFinder.
func (w *writer) FindRows(ctx context.Context, t *tables.Table, changes []client.Change, found map[string]bool) error {
	if err := w.Flush(ctx); err != nil {
		return err
	}
	var ids []string
	for _, c := range changes {
		ids = append(ids, string(DocumentID(c.Key)))
	}
	for some := range slices.Chunk(ids, maxFetchDocuments) {
		_, err := w.d.fetch(ctx, t, some, "&_source_includes=key,key_base64,ts,deleted", func(_ string, doc document) error {
			if c := doc.change(t.Value); !c.Delete {
				found[string(c.Key)] = true
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
