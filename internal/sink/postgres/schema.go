package postgres

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/rangefeed/rangefeed/internal/sink"
)

// Timestamps are bigint, which holds them until the year 3084. Digests need
// all 64 bits, and add modulo 2^64.
const ownTables = `
	CREATE TABLE IF NOT EXISTS {progress} (
		sink       text,
		partition  integer,
		partitions integer NOT NULL,
		checkpoint bigint, -- Null during the first load.
		progress   jsonb NOT NULL,
		PRIMARY KEY (sink, partition)
	);
	CREATE TABLE IF NOT EXISTS {sums} (
		sink           text,
		period_start   timestamptz,
		partition      integer,
		count          bigint NOT NULL,
		digest         numeric(20) NOT NULL,
		refused        bigint NOT NULL, -- Of count.
		refused_digest numeric(20) NOT NULL DEFAULT 0,
		PRIMARY KEY (sink, period_start, partition)
	);
	CREATE TABLE IF NOT EXISTS {states} ( -- See state.go.
		name           text,
		ts             bigint,
		partition      integer,
		columns        bigint,
		count          bigint NOT NULL,
		values_digest  numeric NOT NULL,
		columns_digest numeric NOT NULL,
		PRIMARY KEY (name, ts, partition, columns)
	);
	CREATE TABLE IF NOT EXISTS {closed} (
		sink         text,
		period_start timestamptz,
		period_end   timestamptz NOT NULL,
		from_ts      bigint NOT NULL, -- Exclusive.
		until_ts     bigint NOT NULL, -- Inclusive.
		count        bigint NOT NULL,
		digest       text NOT NULL,
		refused      bigint NOT NULL,
		closed_at    timestamptz NOT NULL DEFAULT now(),
		PRIMARY KEY (sink, period_start)
	);`

// The suffixes of the sink's own tables, and of the function that checks that a period is closed.
var ownSuffixes = map[string]string{
	"{progress}": "_progress", "{sums}": "_period_sums", "{states}": "_state_sums", "{closed}": "_closed_periods", "{is_closed}": "_is_closed",
}

// sql fills in the names of the sink's own tables.
func (d *Destination) sql(statement string) string { return d.ownNames.Replace(statement) }

// lockSchema makes partitions that start together take turns. IF NOT EXISTS
// does not stop two creations from colliding.
const lockSchema = `SELECT pg_advisory_xact_lock(hashtext('rangefeed'), 0)`

// A relation is one table of rows or of changes.
type relation struct {
	name
	of      *table
	columns []column
}

func (r relation) isHistory() bool { return r.name == r.of.changes }

func (d *Destination) relations() []relation {
	var all []relation
	for _, t := range d.tables {
		all = append(all, relation{t.rows, t, t.rowColumns()})
		if d.cfg.History {
			all = append(all, relation{t.changes, t, t.changeColumns()})
		}
	}
	return all
}

func exists(ctx context.Context, conn *pgx.Conn, n name) (found bool, err error) {
	err = conn.QueryRow(ctx, `SELECT to_regclass($1) IS NOT NULL`, n.String()).Scan(&found)
	return found, err
}

// setUp creates the tables, unless some partition of the sink has progress. It
// needs privileges that a running sink can do without, and CREATE INDEX would
// wait for a paused copy. If it refuses the user's tables, it leaves nothing behind.
func (w *writer) setUp(ctx context.Context) error {
	if started, err := w.hasStarted(ctx); started || err != nil {
		return err
	}
	return pgx.BeginTxFunc(ctx, w.conn, pgx.TxOptions{IsoLevel: pgx.ReadCommitted}, func(pgx.Tx) error {
		if _, err := w.conn.Exec(ctx, lockSchema); err != nil {
			return err
		}
		if started, err := w.hasStarted(ctx); started || err != nil {
			return err
		}
		if err := w.createSchema(ctx, w.d.own); err != nil {
			return err
		}
		if _, err := w.conn.Exec(ctx, w.d.sql(ownTables)); err != nil {
			return err
		}
		for _, r := range w.d.relations() {
			if err := w.create(ctx, r); err != nil {
				return err
			}
		}
		if err := w.inspect(ctx); err != nil {
			return err
		}
		return w.migrate(ctx)
	})
}

func (w *writer) hasStarted(ctx context.Context) (bool, error) {
	if found, err := exists(ctx, w.conn, w.d.own.plus(ownSuffixes["{progress}"])); !found || err != nil {
		return false, err
	}
	var owner *string
	if err := w.conn.QueryRow(ctx, w.d.sql(`SELECT min(sink) FROM {progress}`)).Scan(&owner); owner == nil || err != nil {
		return false, err
	}
	if *owner != w.session.Name {
		return true, sink.Fatal(fmt.Errorf(w.d.sql("{progress} says that these tables are kept by the sink %q, and a second sink would not delete the rows of the first; "+
			"run this one with --name %[1]s, or load a new table"), *owner))
	}
	found, err := exists(ctx, w.conn, w.d.own.plus(ownSuffixes["{states}"]))
	if err == nil && !found {
		err = sink.Fatal(fmt.Errorf("%s is missing, so the tables are of an earlier build, without commit times and previous values; load a new table",
			w.d.sql("{states}")))
	}
	return true, err
}

// createSchema looks first, since even IF NOT EXISTS needs the privilege to create one.
func (w *writer) createSchema(ctx context.Context, n name) error {
	if n.schema == "" {
		return nil
	}
	var found bool
	if err := w.conn.QueryRow(ctx, `SELECT to_regnamespace($1) IS NOT NULL`, quote(n.schema)).Scan(&found); found || err != nil {
		return err
	}
	_, err := w.conn.Exec(ctx, `CREATE SCHEMA `+quote(n.schema))
	return err
}

// create makes a table, or adopts an empty one that the user has made.
func (w *writer) create(ctx context.Context, r relation) error {
	if err := w.createSchema(ctx, r.name); err != nil {
		return err
	}
	found, err := exists(ctx, w.conn, r.name)
	if err != nil {
		return err
	}
	if found {
		return w.checkUnused(ctx, r)
	}
	columns := list(r.columns, func(c column) string {
		if c.notNull {
			return c.declaration() + " NOT NULL"
		}
		return c.declaration()
	})
	statement := fmt.Sprintf(`CREATE TABLE %s (%s, PRIMARY KEY (key)) WITH (fillfactor = 80)`, r.name, columns)
	if r.isHistory() {
		statement = fmt.Sprintf(`CREATE TABLE %[1]s (%s); CREATE INDEX ON %[1]s USING brin (ts) WITH (autosummarize = on)`, r.name, columns)
	}
	_, err = w.conn.Exec(ctx, statement)
	return err
}

// The sink leaves comments on columns. They tell people where a column comes
// from, and tell a sink which tables are another's, and which columns the user's.
const (
	ownerComment  = "The commit timestamp. This table is kept by the Rangefeed sink "
	columnComment = "From Rangefeed's tables file: "
)

func (w *writer) comment(c column) string {
	switch {
	case c.name == tsColumn.name:
		return ownerComment + w.session.Name + "."
	case c.typed != nil:
		return columnComment + c.typed.Definition()
	}
	return ""
}

func literal(text string) string {
	return "E'" + strings.NewReplacer(`\`, `\\`, `'`, `\'`).Replace(text) + "'"
}

// migrate gives the tables and functions the columns of the file. The caller holds lockSchema.
func (w *writer) migrate(ctx context.Context) error {
	statements, err := w.planMigration(ctx)
	if err != nil {
		return err
	}
	for _, statement := range statements {
		_, err := w.conn.Exec(ctx, statement)
		if inClass(err, dependentObjectsClass) {
			return fmt.Errorf("%.80s: %w; the function's columns have changed, so drop the views that use it, start the sink, and create them again", statement, err)
		}
		if err != nil {
			return fmt.Errorf("%.200s: %w", statement, err)
		}
	}
	return nil
}

// planMigration returns no statement unless the file has changed, so a sink
// that merely resumes needs no privilege to alter anything.
func (w *writer) planMigration(ctx context.Context) ([]string, error) {
	var statements []string
	for _, r := range w.d.relations() {
		found, err := readColumns(ctx, w.conn, r.name)
		if err != nil {
			return nil, err
		}
		for _, c := range r.columns {
			switch have, ok := found[c.name]; {
			case !ok:
				statements = append(statements, fmt.Sprintf(`ALTER TABLE %s ADD COLUMN %s %s`, r.name, quote(c.name), c.sqlType))
			case have.Type != c.sqlType: // Backfill corrects whatever the cast rounds or rewrites.
				statements = append(statements, fmt.Sprintf(`ALTER TABLE %s ALTER COLUMN %s TYPE %s USING %[2]s::text::%[3]s`, r.name, quote(c.name), c.sqlType))
			}
			// An owner's comment that the user has replaced stays so.
			if comment := w.comment(c); comment != "" && comment != found[c.name].Comment && (c.typed != nil || w.stored.Version == 0) {
				statements = append(statements, fmt.Sprintf(`COMMENT ON COLUMN %s.%s IS %s`, r.name, quote(c.name), literal(comment)))
			}
		}
	}
	if !w.d.cfg.History || w.d.cfg.Period == 0 {
		return statements, nil
	}
	functions, err := w.functions(ctx)
	if err != nil {
		return nil, err
	}
	for _, f := range functions {
		// The result's columns are repeated in the body, so that one comparison covers both.
		signature, body := f.String()+"(timestamptz)", "-- "+f.columns+"\n"+f.body
		var current bool
		err := w.conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_proc WHERE oid = to_regprocedure($1) AND prosrc = $2)`, signature, body).Scan(&current)
		if err != nil {
			return nil, err
		}
		if current {
			continue
		}
		result := "boolean"
		statements = append(statements, `DROP FUNCTION IF EXISTS `+signature)
		if f.columns != "" {
			// RETURNS TABLE cannot give the key its collation, without which a lookup would not use the index.
			result = "SETOF " + f.name.String()
			statements = append(statements, fmt.Sprintf(`DROP TYPE IF EXISTS %[1]s; CREATE TYPE %[1]s AS (%s)`, f.name, f.columns))
		}
		statements = append(statements, fmt.Sprintf(`CREATE FUNCTION %s RETURNS %s LANGUAGE %s STABLE PARALLEL SAFE AS %s`, signature, result, f.language, literal(body)))
	}
	return statements, nil
}

// A function takes the end of a period. It returns rows with these columns, or a boolean if there are none.
type function struct {
	name
	columns, language, body string
}

// functions returns TABLE_as_of for each table, after the check that they share.
// They are plain SQL, which the planner merges into the caller's query.
func (w *writer) functions(ctx context.Context) ([]function, error) {
	closed, err := qualify(ctx, w.conn, w.d.own.plus(ownSuffixes["{closed}"]))
	if err != nil {
		return nil, err
	}
	isClosed := name{closed.schema, w.d.own.table + ownSuffixes["{is_closed}"]}
	all := []function{{isClosed, "", "plpgsql", fmt.Sprintf(`BEGIN
		IF NOT EXISTS (SELECT FROM %s p WHERE p.period_end = $1) THEN
			RAISE EXCEPTION 'no closed period ends at %%', $1 USING HINT = %s;
		END IF;
		RETURN true;
	END`, closed, literal("Wait for its row in "+closed.String()+"."))}}
	// client.LastBefore, in a form that the planner can work out beforehand.
	const until = `(((extract(epoch FROM $1 - timestamptz '1970-01-01 00:00+00') * 1000)::bigint << 18) - 1)`
	for _, t := range w.d.tables {
		q := *t
		if q.rows, err = qualify(ctx, w.conn, t.rows); err != nil {
			return nil, err
		}
		if q.changes, err = qualify(ctx, w.conn, t.changes); err != nil {
			return nil, err
		}
		columns := t.stateColumns()
		body := fmt.Sprintf(`SELECT * FROM (%s) state WHERE %s($1)`, q.stateAt(columns, until), isClosed)
		all = append(all, function{name{q.rows.schema, t.asOf.table}, list(columns, column.declaration), "sql", body})
	}
	return all, nil
}

// qualify adds a table's schema, because a function's body is read with its caller's search path.
func qualify(ctx context.Context, conn *pgx.Conn, n name) (name, error) {
	err := conn.QueryRow(ctx, `SELECT nspname::text FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = $1::text::regclass`,
		n.String()).Scan(&n.schema)
	return n, err
}
