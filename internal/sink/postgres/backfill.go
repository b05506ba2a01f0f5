package postgres

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// backfillRows are read at a time.
const backfillRows = 5000

// Backfill implements sink.Backfiller. Columns are added in a short transaction
// of their own, because that locks out readers. They are filled in the one that
// the next Commit ends, so a partition's rows get their values all at once.
func (w *writer) Backfill(ctx context.Context, filled tables.Definitions) error {
	// Most starts have nothing to change, and must not wait for the lock behind a copy that is paused.
	pending, err := w.planMigration(ctx)
	if len(pending) > 0 {
		err = pgx.BeginTxFunc(ctx, w.conn, pgx.TxOptions{IsoLevel: pgx.ReadCommitted}, func(pgx.Tx) error {
			if _, err := w.conn.Exec(ctx, lockSchema); err != nil {
				return err
			}
			return w.migrate(ctx)
		})
	}
	if _, refused := asRefusal(err); refused {
		return sink.Fatal(fmt.Errorf("%w; drop the column, and the sink will add and fill it again", err))
	}
	if err != nil {
		return classify(err)
	}
	for _, r := range w.d.relations() {
		changed := r.of.ChangedSince(filled)
		columns := slices.DeleteFunc(r.columns, func(c column) bool {
			return !slices.ContainsFunc(changed, func(i int) bool { return c.typed == &r.of.Columns[i] })
		})
		if len(columns) == 0 {
			continue
		}
		err := w.fill(ctx, r, columns)
		if refusal, refused := asRefusal(err); refused {
			return sink.Fatal(fmt.Errorf("fill the new columns of %s: %w", r.name, detailed{refusal}))
		}
		if err != nil {
			return classify(err)
		}
	}
	return nil
}

// fill computes these columns for this partition's rows of one table.
func (w *writer) fill(ctx context.Context, r relation, columns []column) error {
	if err := w.begin(ctx); err != nil {
		return err
	}
	t, before := r.of, "NULL::bytea"
	if r.isHistory() {
		before = t.valueBytes(beforeName)
	}
	// Without these settings, the planner may scan the whole table for each UPDATE.
	_, err := w.conn.Exec(ctx, fmt.Sprintf(`SET LOCAL enable_hashjoin = off; SET LOCAL enable_mergejoin = off;
		DECLARE backfill NO SCROLL CURSOR FOR SELECT ctid::text, key, ts, %s, %s FROM %s`, t.valueBytes(ownName), before, r.name))
	if err != nil {
		return err
	}
	// The history has no index on its keys, so a row is found by its address,
	// which travels in the cell of op. In a partitioned table that is not unique.
	inputs := slices.Concat([]column{{name: "op", sqlType: "tid", cell: opCell}, t.key, tsColumn}, columns)
	update := statement{fmt.Sprintf(`UPDATE %s t SET %s FROM %s WHERE t.ctid = c.op AND t.key = c.key AND t.ts = c.ts`, r.name,
		list(columns, func(c column) string { return quote(c.name) + " = c." + quote(c.name) }), input(inputs)), inputs}
	for {
		var entries, previous []*entry
		var address, storedKey, value, before []byte
		var ts int64
		rows, _ := w.conn.Query(ctx, fmt.Sprintf(`FETCH %d FROM backfill`, backfillRows), pgx.QueryExecModeDescribeExec)
		fetched, err := pgx.ForEachRow(rows, []any{&address, &storedKey, &ts, &value, &before}, func() error {
			key := t.decodeKey(storedKey)
			if !w.session.Partition.Contains(key) || w.d.set.Lookup(key) != t.Table {
				return nil
			}
			change := client.Change{TS: client.Timestamp(ts), Key: key, Value: value, Delete: value == nil}
			e, misfit := w.encoder.typedOnly(t, change)
			e.cells[opCell], e.cells[keyCell], e.cells[tsCell] = address, storedKey, w.encoder.integer(ts)
			// A previous value that does not fit was reported as a value already, or is no longer anybody's.
			p, _ := w.encoder.typedOnly(t, client.Change{Key: key, Value: before, Delete: before == nil})
			entries, previous = append(entries, e), append(previous, p)
			if misfit != nil {
				return w.session.Refuse(change, misfit)
			}
			return nil
		})
		if err != nil {
			return err
		}
		if fetched.RowsAffected() == 0 {
			_, err := w.conn.Exec(ctx, `CLOSE backfill`)
			return err
		}
		var batch pgconn.Batch
		update.queue(&batch, entries, previous)
		if err := w.conn.PgConn().ExecBatch(ctx, &batch).Close(); err != nil {
			return err
		}
	}
}

// typedOnly returns an entry that has only the typed cells, with null for each
// misfit. It does not keep the value alive, so a batch of them is small.
func (e *encoder) typedOnly(t *table, c client.Change) (*entry, error) {
	var misfit error
	e.row, misfit = t.Row(e.row, c.Key, c.Value, c.Delete)
	for i := range e.row {
		e.row[i].Bytes = slices.Clone(e.row[i].Bytes)
	}
	cells := e.newCells(t)
	e.setTyped(t, cells)
	return &entry{cells: cells}, misfit
}
