package kafka

import (
	"maps"
	"slices"
	"strings"

	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// resumeColumns keeps columns in the envelopes' schemas once they have been dropped, or have left a reloaded table. A connector's
// upsert sets only the fields of the schema, so it then makes them null, where it would leave them stale. It follows resumeDeleted.
func (w *writer) resumeColumns(f *debeziumFormat, stored progressRecord) {
	if !w.cfg.Schemas {
		return
	}
	w.former = tables.Definitions{}
	maps.Copy(w.former, stored.Former)
	maps.Copy(w.former, stored.Columns)
	maps.DeleteFunc(w.former, func(column, _ string) bool {
		return w.session.Schema.Columns[column] != "" || !slices.Contains(stored.Dropped, column) && !slices.Contains(w.session.Schema.Dropped, column)
	})
	maps.Copy(w.former, w.deleted.Left)
	for i, t := range f.tables {
		var nulls []schema
		for _, column := range slices.Sorted(maps.Keys(w.former)) {
			if name, own := strings.CutPrefix(column, t.Name+"."); own {
				was, _ := w.former.TypeOf(t.Name, name)
				nulls = append(nulls, columnSchema(was).optional(name))
			}
		}
		f.tables[i].envelope = envelopeSchema(t.Table, nulls...).wrapper()
	}
}
