package postgres

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
)

// A table that was set back may have every row that the marks name. A sink that balances its books finds that out by
// them. Any other keeps a tally among its marks: the sum of a hash of the timestamp of each of its partition's rows.
// Every put and every delete moves it, so two versions of a table have different tallies unless they have the same rows.
// Two more sums, of the values and of the typed columns, show a row that has been altered and has kept its timestamp.

// balances reports whether each close balances the books.
func (d *Destination) balances() bool { return d.cfg.History && d.cfg.Period != 0 }

// tallyField names the first column of a result that adds to a tally. The second has the table's Position.
const tallyField = "tally"

// sharesSQL returns a row's share in each of the three sums. Those of its value must be the same on any server. The
// text of its typed columns may depend on the settings, but that sum only says when to compare them with the values.
func (t *table) sharesSQL(typed []column) string {
	key := "key"
	if t.key.sqlType == textType {
		key = "convert_to(key, 'UTF8')"
	}
	return fmt.Sprintf(`hashint8(ts) AS tally, coalesce(('x' || left(md5(%s || %s), 8))::bit(32)::int, 0) AS of_value, hashtext(ROW(%s)::text COLLATE "C") AS typed`,
		key, t.valueBytes(ownName), names(slices.Concat([]column{t.key}, typed)))
}

// tallying returns a statement that gives the share of some keys in a table's tally, with
// a sign. The LIMIT keeps the planner from joining by a scan of the table.
func tallying(t *table, sign int) statement {
	keys := []column{t.key}
	return statement{fmt.Sprintf(`
		SELECT %[1]d * coalesce(sum(r.tally), 0) AS %[2]s, %[3]d, %[1]d * coalesce(sum(r.of_value), 0), %[1]d * coalesce(sum(r.typed), 0)
		FROM %[4]s, LATERAL (SELECT %[5]s FROM %[6]s WHERE key = c.key LIMIT 1) r`,
		sign, tallyField, t.Position, input(keys), t.sharesSQL(t.typed), t.rows), keys}
}

// tallyingPut returns a put that gives its own share in the tally, and finds each row only once for both. See recordAndPut.
func tallyingPut(t *table) statement {
	rows, shared := t.rowColumns(), slices.Concat([]column{t.key, tsColumn}, t.values, t.typed)
	of := func(alias string, columns []column) string {
		return list(columns, func(c column) string { return alias + quote(c.name) })
	}
	return statement{fmt.Sprintf(`
		WITH c AS (SELECT * FROM %[1]s LEFT JOIN LATERAL (SELECT %[2]s FROM %[3]s WHERE key = c.key LIMIT 1) r ("old tally", "old value", "old typed") ON true),
		updated AS (UPDATE %[3]s r SET (%[4]s) = ROW(%[5]s) FROM c WHERE "old tally" IS NOT NULL AND r.key = ANY(ARRAY[c.key]) RETURNING %[6]s),
		put AS (INSERT INTO %[3]s AS r (%[7]s) SELECT %[7]s FROM c WHERE "old tally" IS NULL RETURNING %[6]s)
		SELECT coalesce(sum(tally), 0) AS %[8]s, %[9]d, coalesce(sum(of_value), 0), coalesce(sum(typed), 0) FROM (
			SELECT %[2]s FROM (TABLE updated UNION ALL TABLE put) r UNION ALL SELECT -"old tally"::bigint, -"old value"::bigint, -"old typed"::bigint FROM c) shares`,
		input(rows), t.sharesSQL(t.typed), t.rows, names(rows[1:]), of("c.", rows[1:]), of("r.", shared), names(rows), tallyField, t.Position), rows}
}

// tallyingDelete makes a delete give its own share in the tally.
func tallyingDelete(t *table, plain statement) statement {
	return statement{fmt.Sprintf(`WITH r AS (%s RETURNING %s) SELECT -coalesce(sum(tally), 0) AS %s, %d, -coalesce(sum(of_value), 0), -coalesce(sum(typed), 0) FROM r`,
		plain.sql, t.sharesSQL(t.typed), tallyField, t.Position), plain.columns}
}

// moveTallies takes the results of a chunk that has been applied.
func (w *writer) moveTallies(results []*pgconn.Result) error {
	for _, r := range results {
		if len(r.Rows) == 0 || r.FieldDescriptions[0].Name != tallyField {
			continue
		}
		var share census
		var position int
		if _, err := fmt.Sscanf(string(bytes.Join(r.Rows[0], []byte(" "))), "%d %d %d %d", &share.tally, &position, &share.values, &share.typed); err != nil {
			return err
		}
		m := &w.marks[position]
		m.Tally, m.Values, m.Typed = m.Tally+share.tally, m.Values+share.values, m.Typed+share.typed
	}
	return nil
}

// A census is what a scan has found of a partition's rows.
type census struct{ rows, tally, values, typed int64 }

// censusPages are read by one statement.
const censusPages = 8192

// takeCensus is told the typed columns to sum, since the table may not have all of the file's yet.
// To show its progress it reads the table in parts, and then needs a transaction that sees them as of one moment.
func (w *writer) takeCensus(ctx context.Context, t *table, typed []column) (c census, err error) {
	var pages int64
	if w.progress != nil {
		err = w.conn.QueryRow(ctx, `SELECT max(pg_relation_size(id)) / current_setting('block_size')::int
			FROM (SELECT $1::text::regclass UNION SELECT relid FROM pg_partition_tree($1::text::regclass)) r (id)`, t.rows.String()).Scan(&pages)
	}
	for page := int64(0); err == nil; page += censusPages {
		shares := fmt.Sprintf(`SELECT key, %s FROM %s WHERE ctid >= '(%d,0)'`, t.sharesSQL(typed), t.rows, page)
		if page+censusPages >= pages {
			return c, w.addShares(ctx, t, shares, &c)
		}
		w.progress(checking(t, page, pages))
		err = w.addShares(ctx, t, fmt.Sprintf(`%s AND ctid < '(%d,0)'`, shares, page+censusPages), &c)
	}
	return c, err
}

// addShares adds this partition's rows of a query to a census.
func (w *writer) addShares(ctx context.Context, t *table, shares string, c *census) error {
	whole := w.session.Partition.Of == 1
	if whole { // The keys need not be sent.
		shares = `SELECT count(*), '', coalesce(sum(tally), 0), coalesce(sum(of_value), 0), coalesce(sum(typed), 0) FROM (` + shares + `) r`
	} else {
		shares = `SELECT 1, * FROM (` + shares + `) r`
	}
	var key []byte
	var share census
	rows, _ := w.conn.Query(ctx, shares, pgx.QueryExecModeDescribeExec)
	_, err := pgx.ForEachRow(rows, []any{&share.rows, &key, &share.tally, &share.values, &share.typed}, func() error {
		if whole || w.session.Partition.Contains(t.decodeKey(key)) {
			*c = census{c.rows + share.rows, c.tally + share.tally, c.values + share.values, c.typed + share.typed}
		}
		return nil
	})
	return err
}

// contradicts reports whether the rows are not those that the marks have a tally of, if they have one yet.
func (c census) contradicts(m tableMarks) bool {
	return m.Files != "" && (c.tally != m.Tally || m.HasValues && c.values != m.Values)
}

// checkTallySoon leaves checkTally to the background if the table is large, and nothing says that it has changed.
func (w *writer) checkTallySoon(ctx context.Context, t *table, replaced bool) error {
	if w.stored.Reloading(t.Name) {
		return nil
	}
	m := w.marks[t.Position]
	edited := m.TypedFor != 0 && m.TypedFor != balanceOf(t).fingerprint()
	if !replaced && !edited && m.Files != "" && m.HasValues && !slices.Contains(w.mending, t.Name) {
		if large, err := w.d.isLarge(ctx, w.conn, t); large || err != nil {
			w.d.uncounted.Store(true)
			return err
		}
	}
	return w.checkTally(ctx, t, replaced)
}

// checkTalliesBehind compares a partition's rows with the marks that were committed with them, while the writer goes on.
func (d *Destination) checkTalliesBehind(ctx context.Context, conn *pgx.Conn, partition client.Partition, show func(string)) error {
	all, err := d.readPartitions(ctx, conn)
	own := slices.IndexFunc(all, func(p partitionRow) bool { return p.Index == partition.Index })
	if own < 0 || err != nil {
		return err
	}
	for _, t := range d.keptTables(all[own].Progress) {
		err := pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{IsoLevel: pgx.RepeatableRead}, func(pgx.Tx) error {
			partitions, err := d.beginLooking(ctx, conn, []*table{t})
			if err = cmp.Or(err, d.takeLane(ctx, conn, t, partition.Index)); err != nil {
				return err
			}
			w := &writer{d: d, conn: conn, session: sink.Session{Partition: partition}, marks: make([]tableMarks, len(d.tables)), progress: show}
			for _, p := range partitions {
				if p.Index == partition.Index {
					w.stored, w.storedMarks, w.marks[t.Position] = p.Progress, p.Marks, p.Marks[t.Name]
				}
			}
			if passed, err := w.hasPassed(ctx, t); !passed || w.stored.Reloading(t.Name) || err != nil { // The writer looks at a table that has been replaced.
				return err
			}
			was, is := w.marks[t.Position], &w.marks[t.Position]
			if err = w.checkTally(ctx, t, false); err == nil && was.Recount != 0 {
				d.recounts.Store(t.Name, recount{was.Recount, census{tally: is.Tally - was.Tally, values: is.Values - was.Values, typed: is.Typed - was.Typed}})
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// checkTally fails unless the table has its tally, or is about to be sent again. A load deletes no
// row, so one that has been replaced, and may have keys that were deleted since, must first be emptied.
func (w *writer) checkTally(ctx context.Context, t *table, replaced bool) error {
	m := &w.marks[t.Position]
	c, err := w.takeCensus(ctx, t, t.typed)
	if m.Recount != 0 && err == nil {
		if m.Tally = c.tally; m.RecountAll {
			m.Values, m.Typed = c.values, c.typed
		}
		m.Recount, m.RecountAll = 0, false
	}
	switch {
	case err != nil:
		return err
	case !c.contradicts(*m):
	case c.rows > 0 && replaced:
		return sink.Fatal(fmt.Errorf("%s has been replaced, and its rows are not those that the sink wrote; "+
			"restore all of the sink's tables from one backup, or empty it and start each partition once with --resend %s", t.rows, t.Name))
	case !slices.Contains(w.mending, t.Name):
		return sink.Fatal(fmt.Errorf("the rows of %s are not those that the sink wrote; undo whatever has altered it; "+
			"or run `rangefeed sink reload NAME TABLE` and start the sink again; --resend TABLE mends its rows too, but empty it first if it was set back, since it may have keys that were deleted since", t.rows))
	case m.Sound == nil:
		m.Sound = new(m.Values)
	}
	m.Tally, m.Values, m.HasValues = c.tally, c.values, true
	switch {
	case c.typed == m.Typed, replaced, m.Files == "": // The caller has compared the last two.
	case slices.Contains(w.mending, t.Name), loadsOf(w.stored, t) > 0: // They are compared once the load has had its turn to mend them.
		return nil
	default:
		err = w.compareDerived(ctx, w.d.relationsOf([]*table{t})[0], func(fault error) error {
			return sink.Fatal(fmt.Errorf("%s has been altered, and %w; undo that, or start each partition once with --resend %s", t.rows, fault, t.Name))
		})
	}
	if err == nil {
		m.Typed, m.TypedFor = c.typed, balanceOf(t).fingerprint()
	}
	return err
}

// checkMended comes before the commit that ends a table's last load. That has not sent the keys whose versions in the store are dead letters,
// or were discarded. Their rows are believed only if the load has brought back the sum that the table had before it was altered.
func (w *writer) checkMended(ctx context.Context, t *table, p sink.Progress) error {
	m := &w.marks[t.Position]
	unsent, err := w.unsentRows(ctx, t, p)
	if err != nil || len(unsent) == 0 {
		return err
	}
	refuse := func(fault error) error {
		return sink.Fatal(fmt.Errorf("%s has been altered, and %w; --resend cannot mend the row of a key whose version in the store is a dead letter or was discarded, such as %q; "+
			"in a session that says SET %s = on, put the rows of all such keys back as they were, or delete them, and then start this partition again with --resend %s",
			t.rows, fault, unsent[:min(len(unsent), 5)], writingSetting, t.Name))
	}
	if m.Sound != nil && *m.Sound != m.Values {
		return refuse(errors.New("still does not have the values that the sink wrote"))
	}
	var keys []string
	for _, key := range unsent {
		keys = append(keys, t.keySQL(fmt.Sprintf(`decode('%x', 'hex')`, key)))
	}
	return w.compareDerivedWhere(ctx, w.d.relationsOf([]*table{t})[0], "key IN ("+strings.Join(keys, ", ")+")", refuse)
}

// unsentRows returns the keys of this partition's rows that a load at p's checkpoint has had no version for.
func (w *writer) unsentRows(ctx context.Context, t *table, p sink.Progress) ([][]byte, error) {
	var keys [][]byte
	if w.d.cfg.History {
		standing, err := w.standingDiscards(ctx, p.Checkpoint, nil)
		if err != nil {
			return nil, err
		}
		for _, d := range standing {
			keys = append(keys, []byte(d.key))
		}
	}
	for _, l := range p.Letters {
		if l.Key != "" && l.Next == 0 {
			keys = append(keys, []byte(l.Key))
		}
	}
	var encoded [][]byte
	for _, key := range keys {
		if w.session.Partition.Contains(key) {
			encoded = append(encoded, t.encodeKey(key))
		}
	}
	if len(encoded) == 0 {
		return nil, nil
	}
	rows, _ := w.conn.Query(ctx, fmt.Sprintf(`SELECT key FROM %s WHERE key = ANY(ARRAY(SELECT %s FROM unnest($1::bytea[]) k)) ORDER BY key`, t.rows, t.keySQL("k")), encoded)
	return pgx.CollectRows(rows, pgx.RowTo[[]byte])
}

// keySQL turns an expression for the bytes of an encoded key into one of the key column's type.
func (t *table) keySQL(encoded string) string {
	if t.key.sqlType == textType {
		return fmt.Sprintf(`convert_from(%s, 'UTF8')`, encoded)
	}
	return encoded
}
