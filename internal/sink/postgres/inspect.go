package postgres

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/rangefeed/rangefeed/internal/sink"
)

// An actualColumn is a column as the database has it.
type actualColumn struct {
	Name, Type, Comment string
	Number              int
	// Demands says that an INSERT must give the column a value.
	Demands, Generated bool
}

// readColumns returns nothing for a table that does not exist.
func readColumns(ctx context.Context, conn *pgx.Conn, n name) (map[string]actualColumn, error) {
	rows, _ := conn.Query(ctx, `
		SELECT attname::text, format_type(atttypid, atttypmod), coalesce(col_description(attrelid, attnum), ''), attnum,
		       attnotnull AND NOT atthasdef AND attidentity = '', attgenerated <> ''
		FROM pg_attribute WHERE attrelid = to_regclass($1) AND attnum > 0 AND NOT attisdropped`, n.String())
	all, err := pgx.CollectRows(rows, pgx.RowToStructByPos[actualColumn])
	found := map[string]actualColumn{}
	for _, c := range all {
		found[c.Name] = c
	}
	return found, err
}

// inspect refuses tables that the sink could not keep equal to the store. It is
// better to say so at the start than to stop at some valid change, days later.
func (w *writer) inspect(ctx context.Context) error {
	if encoding := w.conn.PgConn().ParameterStatus("server_encoding"); encoding != "UTF8" && encoding != "SQL_ASCII" {
		return sink.Fatal(fmt.Errorf("the database's encoding is %s, which cannot hold every key and value; create one with ENCODING 'UTF8'", encoding))
	}
	for _, r := range w.relations() {
		found, err := readColumns(ctx, w.conn, r.name)
		if err != nil {
			return err
		}
		if err := w.checkColumns(r, found); err != nil {
			return sink.Fatal(fmt.Errorf("table %s %w", r.name, err))
		}
	}
	return w.checkConstraints(ctx)
}

var errGone = errors.New("is gone")

// checkColumns returns an error that completes a sentence about the table.
func (w *writer) checkColumns(r relation, found map[string]actualColumn) error {
	loaded := w.known().Tables[r.of.Name] != ""
	switch {
	case len(found) == 0 && loaded:
		return fmt.Errorf("%w, though %s says that it is loaded; restore it, or load new tables under another --name", errGone, w.d.sql("{progress}"))
	case len(found) == 0:
		return nil
	}
	if comment := found[tsColumn.name].Comment; strings.HasPrefix(comment, ownerComment) && comment != w.comment(tsColumn) {
		return fmt.Errorf("is kept by the sink %q, and a second sink would not delete the rows of the first; run this one under that --name, or load a new table",
			strings.TrimSuffix(strings.TrimPrefix(comment, ownerComment), "."))
	}
	others := maps.Clone(found)
	for _, c := range r.columns {
		have, ok := found[c.name]
		delete(others, c.name)
		switch ours := c.typed != nil && (w.hasWritten(r.of, have) || w.known().Columns[r.of.Name+"."+c.typed.Name] != ""); {
		case !ok && c.typed == nil:
			return fmt.Errorf("has no column %s %s; add it, or let the sink create the table", c.name, c.sqlType)
		case !ok || ours:
		case have.Generated || c.typed != nil && loaded:
			return fmt.Errorf("has a column %s of your own, which the sink would overwrite; rename it, or use another name in the tables file", c.name)
		case have.Type != c.sqlType:
			return fmt.Errorf("has the column %s as %s, and the sink needs %s, so that nothing is rounded or rewritten", c.name, have.Type, c.sqlType)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(others)) {
		if others[name].Demands && !w.hasWritten(r.of, others[name]) {
			return fmt.Errorf("has the column %s, which is NOT NULL and has no default, so no row of the sink's could go in; give it a default", name)
		}
	}
	return nil
}

// hasWritten reports whether a column came from this or an earlier tables file.
func (w *writer) hasWritten(t *table, c actualColumn) bool {
	return strings.HasPrefix(c.Comment, columnComment) || w.known().Columns[t.Name+"."+c.Name] != ""
}

// A rule is a constraint or an index of the user's that ties rows to each other.
type rule struct {
	Table, Name string
	Foreign     bool // A foreign key, and otherwise UNIQUE or EXCLUDE.
	Deferrable  bool
}

// collationsSQL objects to each of the tables in $1 that could take two keys for one.
const collationsSQL = `SELECT format('table %s compares keys by the collation %I, to which two keys can be equal; give key and its indexes the collation "C"', attrelid::regclass, collname)
	FROM pg_attribute, LATERAL (SELECT attcollation UNION SELECT indcollation[0] FROM pg_index WHERE indrelid = attrelid AND indisunique AND indkey[0] = attnum) used (id)
	JOIN pg_collation l ON l.oid = used.id
	WHERE attrelid = ANY($1::text[]::regclass[]) AND attname = 'key' AND NOT collisdeterministic`

// checkCollations comes before a commit, since one may have been changed under the running sink.
func (w *writer) checkCollations(ctx context.Context) error {
	var names []string
	for _, r := range w.relations() {
		names = append(names, r.String())
	}
	var objection string
	switch err := w.conn.QueryRow(ctx, collationsSQL, names).Scan(&objection); {
	case errors.Is(err, pgx.ErrNoRows):
		return nil
	case err != nil:
		return err
	}
	return sink.Fatal(errors.New(objection))
}

// checkConstraints leaves alone what judges one row at a time, such as CHECK,
// or a foreign key to a table of the user's. Those refuse a row with its key.
func (w *writer) checkConstraints(ctx context.Context) error {
	var all, rowTables []string
	for _, r := range w.relations() {
		found, err := exists(ctx, w.conn, r.name)
		if err != nil {
			return err
		}
		if !found {
			continue // The migration is about to create it.
		}
		all = append(all, r.String())
		if !r.isHistory() {
			rowTables = append(rowTables, r.String())
		}
	}
	var objection *string
	err := w.conn.QueryRow(ctx, `
		SELECT min(objection) FROM (
			SELECT format('table %s needs PRIMARY KEY (key), which must not be deferrable', t) FROM unnest($2::text[]::regclass[]) t
			WHERE NOT EXISTS (SELECT FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = indkey[0]
				WHERE indrelid = t AND indisunique AND indimmediate AND indnkeyatts = 1 AND attname = 'key' AND indpred IS NULL)
			UNION ALL
			SELECT format('the foreign key %I of %s would change or delete rows that the store has; declare it without CASCADE, SET NULL or SET DEFAULT',
				conname, conrelid::regclass)
			FROM pg_constraint WHERE conrelid = ANY($1::text[]::regclass[]) AND contype = 'f' AND (confdeltype IN ('c', 'n', 'd') OR confupdtype IN ('c', 'n', 'd'))
			UNION ALL
			`+collationsSQL+`
			UNION ALL
			SELECT format('table %s inherits from %s, whose guard does not reach it; move its rows there and drop it, or use declarative partitions', inhrelid::regclass, inhparent::regclass)
			FROM pg_inherits JOIN pg_class c ON c.oid = inhparent WHERE inhparent = ANY($1::text[]::regclass[]) AND relkind = 'r'
			UNION ALL
			SELECT format('by the search path, %s is the name of two tables of the file; rename one', t) FROM unnest($1::text[]::regclass[]) t GROUP BY t HAVING count(*) > 1
		) o (objection)`, all, rowTables).Scan(&objection)
	if err != nil {
		return err
	}
	if objection != nil {
		return sink.Fatal(errors.New(*objection))
	}
	rows, _ := w.conn.Query(ctx, `
		SELECT indrelid::regclass::text, indexrelid::regclass::text, false, NOT indimmediate
		FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attname = 'key'
		WHERE indrelid = ANY($2::text[]::regclass[]) AND (indisexclusion OR indisunique AND attnum <> ALL(indkey[0:indnkeyatts - 1]))
		UNION ALL
		SELECT conrelid::regclass::text, conname::text, true, condeferrable AND 'r' NOT IN (confdeltype, confupdtype)
		FROM pg_constraint WHERE contype = 'f' AND conrelid = ANY($1::text[]::regclass[]) AND confrelid = ANY($1::text[]::regclass[])`, all, rowTables)
	rules, err := pgx.CollectRows(rows, pgx.RowToStructByPos[rule])
	if err != nil {
		return err
	}
	for _, r := range rules {
		if reason := w.objectTo(r); reason != "" {
			return sink.Fatal(fmt.Errorf("%s on table %s would refuse valid changes, because %s", r.Name, r.Table, reason))
		}
	}
	return nil
}

// objectTo says why a rule that holds in the store might not hold in the tables.
func (w *writer) objectTo(r rule) string {
	switch {
	case w.session.Partition.Of > 1:
		return "it ties rows together, and each partition applies its rows at its own pace; drop it, or use a sink without partitions"
	case r.Foreign && (w.stored.Version == 0 || w.stored.LoadsFromStart()):
		return "the snapshot is loaded in several transactions, in no order; drop it, and add it once the snapshot is in"
	case r.Foreign && !r.Deferrable:
		return "it is checked row by row, and a transaction may write the two rows in either order; declare it DEFERRABLE, and without RESTRICT"
	case r.Foreign && w.session.DeadLetters:
		return "with --dead-letter, a row that is set aside would be missing for those that refer to it; drop it, or leave that flag out"
	case !r.Deferrable:
		return "it is checked row by row, and a transaction may swap the values of two rows; replace it with a constraint that is DEFERRABLE"
	}
	return ""
}

const staleRowsRemedy = "a snapshot cannot say which of them were deleted, so they could stay for ever; " +
	"if they are this sink's, go back to its old --name and search path, and otherwise load a new table"

// checkUnused is for a table that is new to the sink, which must have no rows.
func (w *writer) checkUnused(ctx context.Context, r relation) error {
	var used bool
	err := w.conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM `+r.String()+`)`).Scan(&used)
	if err == nil && used {
		return sink.Fatal(fmt.Errorf("table %s has rows that this sink did not write; %s", r.name, staleRowsRemedy))
	}
	return err
}

// checkPartitionUnused is for a partition without progress, which must have no rows either.
func (w *writer) checkPartitionUnused(ctx context.Context) error {
	for _, r := range w.relations() {
		if w.known().Tables[r.of.Name] == "" { // The migration makes sure that it is empty.
			continue
		}
		var stored []byte
		rows, _ := w.conn.Query(ctx, `SELECT key FROM `+r.String())
		_, err := pgx.ForEachRow(rows, []any{&stored}, func() error {
			if key := r.of.decodeKey(stored); w.session.Partition.Contains(key) {
				return sink.Fatal(fmt.Errorf("table %s has rows such as %q, but their partition has no progress; %s", r.name, key, staleRowsRemedy))
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// checkDeferred runs the deferred constraints while the transaction can still
// be asked which rows break one. COMMIT would only fail, and take them along.
func (w *writer) checkDeferred(ctx context.Context, letters []sink.DeadLetter) error {
	_, err := w.conn.Exec(ctx, `SAVEPOINT deferred; SET CONSTRAINTS ALL IMMEDIATE`)
	if timedOut(err) { // They run for all rows of the transaction at once.
		return sink.TooSlow(timeoutSetting, err)
	}
	violation, ok := asRefusal(err)
	if !ok || w.mayPass(err) {
		return err
	}
	if _, err := w.conn.Exec(ctx, `ROLLBACK TO deferred`); err != nil {
		return err
	}
	keys, err := w.violators(ctx, violation)
	if err != nil {
		return err
	}
	culprit := "the store's rows"
	if len(keys) > 0 {
		culprit = fmt.Sprintf("the keys %q", keys)
	}
	if i := slices.IndexFunc(letters, func(l sink.DeadLetter) bool { return l.Key != "" }); i >= 0 {
		return sink.Fatal(fmt.Errorf("%s break a deferred constraint: %w; the store's may not, since the tables lack %d dead letters, such as that of %q, because %s: "+
			"make those fit, or drop the constraint until the sink has passed the store's correction",
			strings.Replace(culprit, "the store's", "the tables'", 1), detailed{violation}, len(letters), letters[i].Key, letters[i].Reason))
	}
	return sink.Fatal(fmt.Errorf("%s break a deferred constraint: %w; no single change is at fault, so none can be set aside: "+
		"drop the constraint until the sink has passed the store's correction", culprit, detailed{violation}))
}

// violators returns a few keys whose rows break a UNIQUE constraint or a foreign
// key of one of the sink's tables. For other rules, PostgreSQL's detail must do.
func (w *writer) violators(ctx context.Context, violation *pgconn.PgError) ([]string, error) {
	var all []string
	for _, r := range w.relations() {
		all = append(all, r.String())
	}
	// A foreign key is reported under the table that has it, whichever side has changed.
	rows, _ := w.conn.Query(ctx, `
		SELECT CASE contype
			WHEN 'u' THEN format('SELECT key FROM %1$s WHERE (%2$s) IN (SELECT %2$s FROM %1$s GROUP BY %2$s HAVING count(*) > 1 LIMIT 1)', conrelid::regclass, own)
			ELSE format('SELECT key FROM (SELECT key, %2$s FROM %1$s) c (key, %5$s) WHERE (%5$s) IS NOT NULL AND NOT EXISTS (SELECT FROM %3$s WHERE (%4$s) = (%5$s))',
				conrelid::regclass, own, confrelid::regclass, other, aliases) END
		FROM pg_constraint JOIN pg_class t ON t.oid = conrelid, LATERAL (
			SELECT string_agg(quote_ident(a.attname), ', ' ORDER BY n), string_agg(quote_ident(b.attname), ', ' ORDER BY n), string_agg('"#' || n || '"', ', ' ORDER BY n)
			FROM unnest(conkey, confkey) WITH ORDINALITY k (here, there, n)
			JOIN pg_attribute a ON a.attrelid = conrelid AND a.attnum = here
			LEFT JOIN pg_attribute b ON b.attrelid = confrelid AND b.attnum = there) c (own, other, aliases)
		WHERE contype IN ('u', 'f') AND conname = $1 AND relname = $2 AND conrelid = ANY($3::text[]::regclass[])`,
		violation.ConstraintName, violation.TableName, all)
	queries, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil || len(queries) == 0 {
		return nil, err
	}
	rows, _ = w.conn.Query(ctx, queries[0]+` ORDER BY key LIMIT 5`)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (string, error) {
		var key []byte
		err := row.Scan(&key)
		return string(key), err
	})
}
