package postgres

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/rangefeed/rangefeed/internal/sink"
)

// A table that was set back may have every row that the marks name. A sink that balances its books finds that out by
// them. Any other keeps a tally among its marks: the sum of a hash of the timestamp of each of its partition's rows.
// Every put and every delete moves it, so two versions of a table have different tallies unless they have the same rows.

// balances reports whether each close balances the books.
func (d *Destination) balances() bool { return d.cfg.History && d.cfg.Period != 0 }

// tallyField names the first column of a result that adds to a tally. The second has the table's Position.
const tallyField = "tally"

// tallying returns a statement that gives the share of some keys in a table's tally, with
// a sign. The LIMIT keeps the planner from joining by a scan of the table.
func tallying(t *table, sign int) statement {
	keys := []column{t.key}
	return statement{fmt.Sprintf(`SELECT %d * coalesce(sum(hashint8(r.ts)), 0) AS %s, %d FROM %s, LATERAL (SELECT ts FROM %s WHERE key = c.key LIMIT 1) r`,
		sign, tallyField, t.Position, input(keys), t.rows), keys}
}

// moveTallies takes the results of a chunk that has been applied.
func (w *writer) moveTallies(results []*pgconn.Result) error {
	for _, r := range results {
		if len(r.Rows) == 0 || r.FieldDescriptions[0].Name != tallyField {
			continue
		}
		var share int64
		var position int
		if _, err := fmt.Sscanf(string(r.Rows[0][0])+" "+string(r.Rows[0][1]), "%d %d", &share, &position); err != nil {
			return err
		}
		w.marks[position].Tally += share
	}
	return nil
}

// A census is what a scan has found of a partition's rows.
type census struct{ rows, tally int64 }

func (w *writer) takeCensus(ctx context.Context, t *table) (c census, err error) {
	if w.session.Partition.Of == 1 { // The keys need not be sent.
		err = w.conn.QueryRow(ctx, `SELECT count(*), coalesce(sum(hashint8(ts)), 0) FROM `+t.rows.String()).Scan(&c.rows, &c.tally)
		return c, err
	}
	var key []byte
	var share int64
	rows, _ := w.conn.Query(ctx, `SELECT key, hashint8(ts) FROM `+t.rows.String())
	_, err = pgx.ForEachRow(rows, []any{&key, &share}, func() error {
		if w.session.Partition.Contains(t.decodeKey(key)) {
			c.rows, c.tally = c.rows+1, c.tally+share
		}
		return nil
	})
	return c, err
}

// contradicts reports whether the rows are not those that the marks have a tally of, if they have one yet.
func (c census) contradicts(m sink.Mark) bool { return m.Files != "" && c.tally != m.Tally }

// checkTally fails unless the table has its tally, or is about to be sent again. A load deletes no
// row, so one that has been replaced, and may have keys that were deleted since, must first be emptied.
func (w *writer) checkTally(ctx context.Context, t *table, replaced bool) error {
	m := &w.marks[t.Position]
	c, err := w.takeCensus(ctx, t)
	switch {
	case err != nil:
		return err
	case !c.contradicts(*m):
	case c.rows > 0 && replaced:
		return sink.Fatal(fmt.Errorf("%s has been replaced, and its rows are not those that the sink wrote; "+
			"restore all of the sink's tables from one backup, or empty it and start each partition once with --resend %s", t.rows, t.Name))
	case !slices.Contains(w.mending, t.Name):
		return sink.Fatal(fmt.Errorf("the rows of %s are not those that the sink wrote; undo whatever has altered it; "+
			"or --resend TABLE mends its rows, but empty it first if it was set back, since it may have keys that were deleted since", t.rows))
	}
	m.Tally = c.tally
	return nil
}
