package postgres

import (
	"context"
	"fmt"
	"slices"

	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// checkClosedKeepValues comes before a column that has gained a source is filled in again.
func (w *writer) checkClosedKeepValues(ctx context.Context, r relation) error {
	r.columns = slices.DeleteFunc(slices.Clone(r.columns), func(c column) bool {
		return !tables.GainsSource(w.known().Columns[r.of.Name+"."+c.typed.Name], c.typed.Definition())
	})
	if !w.d.balances() || len(r.columns) == 0 || !w.isLoaded(r.of) {
		return nil
	}
	closed := w.d.sql(`(SELECT max(until_ts) FROM {closed})`)
	for _, c := range r.columns {
		filter := "ts <= " + closed
		if c.previous != "" { // A later change has the version that a closed period's state is worked out from.
			filter = "before_ts <= " + closed
		}
		err := w.compareDerivedWhere(ctx, relation{r.name, r.of, []column{c}}, filter, func(error) error {
			return sink.Fatal(fmt.Errorf("with the sources %s, the column %s.%s would have other values in periods that are closed; nothing has been changed: "+
				"put the new source last if some rows have both fields; otherwise add a column with a new name and these sources, bill from that one, and make %[3]s \"null\" or --drop it",
				c.typed.Source(), r.of.Name, c.typed.Name))
		})
		if err != nil {
			return err
		}
	}
	return nil
}
