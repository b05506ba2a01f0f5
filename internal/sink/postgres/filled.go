package postgres

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
)

// Filling in a column moves no mark and no tally, and the next close has no earlier sum for it. So a backup from before
// that has them all, if the table has had no change since. It shows only by a column that is null in every row.

// noteFilled tells checkWhole which of the columns that have just been filled in have any values.
func (w *writer) noteFilled(ctx context.Context, r relation) error {
	if !w.d.balances() {
		return nil
	}
	place := 1
	if r.isHistory() {
		place = 2
	}
	for _, c := range r.columns {
		_, err := w.conn.Exec(ctx, fmt.Sprintf(`DELETE FROM %[1]s WHERE name = %[2]s AND ts = %[3]d;
			INSERT INTO %[1]s SELECT %[2]s, %[3]d, 0, 0, 0, 0, 0 WHERE EXISTS (SELECT FROM %[4]s WHERE %[5]s IS NOT NULL)`,
			w.d.sql("{states}"), literal(r.of.Name+filledSuffix+c.name), place, r.name, quote(c.name)))
		if err != nil {
			return err
		}
	}
	return nil
}

// checkFilled fails if a typed column is null in every row, though some value has a field for it.
func (w *writer) checkFilled(ctx context.Context, r relation) error {
	for _, c := range r.columns {
		if c.typed == nil {
			continue
		}
		value := r.of.valueBytes(ownName)
		if c.previous != "" {
			value = r.of.valueBytes(beforeName)
		}
		var key, stored []byte
		rows, _ := w.conn.Query(ctx, fmt.Sprintf(`SELECT key, %[1]s FROM %[2]s WHERE %[1]s IS NOT NULL AND (SELECT true FROM %[2]s WHERE %[3]s IS NOT NULL LIMIT 1) IS NULL`,
			value, r.name, quote(c.name)), pgx.QueryExecModeDescribeExec)
		_, err := pgx.ForEachRow(rows, []any{&key, &stored}, func() error {
			if e, _ := w.encoder.typedOnly(r.of, client.Change{Key: r.of.decodeKey(key), Value: stored}); e.cells[c.cell] == nil {
				return nil
			}
			return sink.Fatal(fmt.Errorf("%s has been replaced, and lacks the values of its column %s; restore all of the sink's tables from one backup, "+
				"or if only the rows were set back, empty them and start each partition once with --resend %s", r.name, c.name, r.of.Name))
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// checkContents looks at all of a table, and then notes the files that it was in.
func (w *writer) checkContents(ctx context.Context, t *table) error {
	m := &w.marks[t.Position]
	watched, filesSQL := w.d.relationsOf([]*table{t}), t.filesSQL()
	if !w.d.balances() { // Anybody may empty its history.
		watched, filesSQL = watched[:1], `md5(`+t.rows.filesSQL()+`)`
	}
	var files string
	err := w.conn.QueryRow(ctx, `SELECT `+filesSQL+`::text`).Scan(&files)
	if err != nil {
		return err
	}
	replaced := m.Files != "" && m.Files != files
	for _, r := range watched {
		if replaced && err == nil {
			err = w.checkFilled(ctx, r)
		}
	}
	if err == nil && !w.d.balances() {
		err = w.checkTally(ctx, t, replaced)
	}
	if err == nil {
		m.Files = files
	}
	return err
}
