package postgres

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// NewRows implements sink.RowSifter. Without a history a deleted key counts as new, and gets the row that the store has again.
func (w *writer) NewRows(ctx context.Context, rows []client.Change) ([]client.Change, error) {
	byTable, had := map[*table][]client.Change{}, map[string]bool{}
	for _, row := range rows {
		t := w.tableOf(row.Key)
		byTable[t] = append(byTable[t], row)
	}
	for t, some := range byTable {
		if err := w.findKeys(ctx, t, some, w.d.cfg.History, had); err != nil {
			return nil, w.classify(err)
		}
	}
	return slices.DeleteFunc(rows, func(row client.Change) bool { return had[string(row.Key)] }), nil
}

// FindRows implements sink.RowFinder.
func (w *writer) FindRows(ctx context.Context, t *tables.Table, changes []client.Change, found map[string]bool) error {
	if err := w.Flush(ctx); err != nil {
		return err
	}
	return w.classify(w.findKeys(ctx, w.d.tables[t.Position], changes, false, found))
}

// findKeys adds to found those keys of some rows that a table has. OrChanged adds those that have had a change since the rows' snapshot.
func (w *writer) findKeys(ctx context.Context, t *table, rows []client.Change, orChanged bool, found map[string]bool) error {
	if err := w.begin(ctx); err != nil {
		return err
	}
	var keys [][]byte
	for _, row := range rows {
		keys = append(keys, t.encodeKey(row.Key))
	}
	query := fmt.Sprintf(`WITH l AS (SELECT place, %s AS key FROM unnest($1::bytea[]) WITH ORDINALITY l (key, place)) SELECT l.place FROM l JOIN %s r USING (key)`, t.decodedKey(), t.rows)
	if orChanged {
		query += fmt.Sprintf(` UNION SELECT l.place FROM l JOIN %s h USING (key) WHERE h.ts > %d`, t.changes, rows[0].TS)
	}
	var place int64
	places, _ := w.conn.Query(ctx, query, keys)
	_, err := pgx.ForEachRow(places, []any{&place}, func() error { found[string(rows[place-1].Key)] = true; return nil })
	return err
}
