package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/rangefeed/rangefeed/internal/sink"
)

// A first load takes many transactions, in each partition. Until the last, the table is hidden under another name, and so are the
// partitions and views that would show its rows. The catalog alone says which name a table has, so a kill or a restore cannot
// leave the sink mistaken about that. See journal/a-table-amid-its-first-load.md.

// maxIdentifierBytes is where PostgreSQL cuts a name off.
const maxIdentifierBytes = 63

func (n name) isHidden() bool { return strings.HasPrefix(n.table, hiddenPrefix) }
func (n name) shown() name    { return name{n.schema, strings.TrimPrefix(n.table, hiddenPrefix)} }
func (n name) hidden() name   { return name{n.schema, hiddenPrefix + n.shown().table} }

// hiddenTables returns those that had their hidden names when the writer last looked.
func (d *Destination) hiddenTables() []*table {
	return slices.DeleteFunc(slices.Clone(d.tables), func(t *table) bool { return !t.rows.isHidden() })
}

// presentName returns the name that a table of rows has now. One that does not exist has its own.
func presentName(ctx context.Context, conn *pgx.Conn, n name) (name, error) {
	// Within a transaction, to_regclass may answer from a cache that has yet to hear of a rename.
	var shown, hidden bool
	err := conn.QueryRow(ctx, `SELECT bool_or(relname = $2), bool_or(relname = $3) FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace
		JOIN unnest(CASE $1::name WHEN '' THEN current_schemas(true) ELSE ARRAY[$1] END) WITH ORDINALITY path (nspname, place) USING (nspname)
		WHERE relname IN ($2, $3) GROUP BY place ORDER BY place LIMIT 1`, n.schema, n.shown().table, n.hidden().table).Scan(&shown, &hidden)
	switch {
	case err != nil && !errors.Is(err, pgx.ErrNoRows):
		return n, err
	case shown && hidden:
		return n, sink.Fatal(fmt.Errorf("both %s and %s exist, and the sink uses the second name for the first table until that is loaded; "+
			"drop or rename the one that the sink is not to write, and start the sink again", n.shown(), n.hidden()))
	case hidden:
		return n.hidden(), nil
	}
	return n.shown(), nil
}

// findNames takes up the names that some tables have now, and reports whether any has changed.
func (w *writer) findNames(ctx context.Context, some []*table) (changed bool, _ error) {
	for _, t := range some {
		present, err := presentName(ctx, w.conn, t.rows)
		if err != nil {
			return changed, err
		}
		if present != t.rows {
			t.rows, changed = present, true
			w.statements[t.Position] = w.d.statementsFor(t, w.session.Partition)
		}
	}
	return changed, nil
}

// pinNames keeps other partitions from showing a table until the open transaction ends.
func (w *writer) pinNames(ctx context.Context) error {
	hidden := w.d.hiddenTables()
	if len(hidden) == 0 || w.stored.Version == 0 { // No table is shown before every partition has joined.
		return nil
	}
	if _, err := w.conn.Exec(ctx, `SELECT pg_advisory_xact_lock_shared($1)`, w.d.lockOf("names")); err != nil {
		return err
	}
	_, err := w.findNames(ctx, hidden)
	return err
}

// unlessRenamed classifies the error of a step that has not pinned the names. A new connection cures it if a table has been renamed meanwhile.
func (w *writer) unlessRenamed(ctx context.Context, err error) error {
	if err == nil || w.statements == nil {
		return w.classify(err)
	}
	err = w.classify(err)
	if changed, _ := w.findNames(ctx, w.d.tables); changed && (inClass(err, undefinedTable) || errors.Is(err, errGone)) {
		return errors.New("another partition has just renamed a table")
	}
	return err
}

// explainMissing advises a user whose trigger names a table that is hidden.
func (w *writer) explainMissing(err error) error {
	pg, ok := errors.AsType[*pgconn.PgError](err)
	if !ok || pg.Code != undefinedTable || pg.Where == "" {
		return err
	}
	for _, t := range w.d.hiddenTables() {
		if strings.Contains(pg.Message, t.rows.shown().table) {
			return fmt.Errorf("%w; that table is named %s until it is loaded, so have your trigger go by TG_RELID, or add the trigger after the load", err, t.rows)
		}
	}
	return err
}

// asNamedNow returns the destination with the names that its tables have now. It is for Follow, since the writer changes those of d.
func (d *Destination) asNamedNow(ctx context.Context, conn *pgx.Conn) (*Destination, error) {
	named := &Destination{cfg: d.cfg, set: d.set, own: d.own, ownNames: d.ownNames, schema: d.schema}
	for _, described := range d.set.Tables {
		t, err := newTable(described)
		if err != nil {
			return nil, err
		}
		if t.rows, err = presentName(ctx, conn, t.rows); err != nil {
			return nil, err
		}
		named.tables = append(named.tables, t)
	}
	return named, nil
}

// isLoaded reports whether every partition has had all of a table.
func (w *writer) isLoaded(t *table) bool {
	return len(w.partitions) == int(w.session.Partition.Of) &&
		!slices.ContainsFunc(w.partitions, func(p partitionRow) bool { return p.Progress.Unanswered(t.Name) })
}

// isExposed reports whether a table has its own name, and only a part of its rows.
func (w *writer) isExposed(t *table) bool { return !t.rows.isHidden() && !w.isLoaded(t) }

// A window is a relation that shows a table's rows: the table itself, a partition of it, or a view.
type window struct {
	Schema, Name string
	Materialized bool
	Renamable    bool    // By the sink's role.
	Shared       bool    // Whether it also shows another table that is hidden.
	Parent       *string // One that is no window itself, and so would show these rows among others.
	Function     *string // One whose body is bound to the relation, whatever its name.
}

func (v window) name() name { return name{v.Schema, v.Name} }

// windowsOn begins with the table itself.
func (w *writer) windowsOn(ctx context.Context, t *table) ([]window, error) {
	rows, _ := w.conn.Query(ctx, `
		WITH RECURSIVE shows (root, id) AS (
			SELECT oid, oid FROM pg_class c WHERE oid = $1::text::regclass
				OR starts_with(relname, $2) AND EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname = 'rangefeed' AND tgparentid = 0)
			UNION SELECT root, next FROM shows, LATERAL (
				SELECT inhrelid FROM pg_inherits WHERE inhparent = id
				UNION SELECT ev_class FROM pg_depend JOIN pg_rewrite r ON r.tableoid = classid AND r.oid = objid
				WHERE refclassid = 'pg_class'::regclass AND refobjid = id AND ev_type = '1') n (next))
		SELECT nspname::text, relname::text, relkind = 'm', pg_has_role(relowner, 'USAGE') AND has_schema_privilege(n.oid, 'CREATE') AND has_schema_privilege(n.oid, 'USAGE'),
		       id <> root AND EXISTS (SELECT FROM shows other WHERE other.id = s.id AND other.root <> s.root),
		       (SELECT min(inhparent::regclass::text) FROM pg_inherits WHERE inhrelid = id AND (root, inhparent) NOT IN (TABLE shows)),
		       (SELECT min(objid::regprocedure::text) FROM pg_depend WHERE classid = 'pg_proc'::regclass AND refclassid = 'pg_class'::regclass AND refobjid = id)
		FROM shows s JOIN pg_class c ON c.oid = id JOIN pg_namespace n ON n.oid = relnamespace
		WHERE root = $1::text::regclass AND c.relpersistence <> 't' ORDER BY id <> root, id`, t.rows.String(), hiddenPrefix)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[window])
}

func renaming(from, to name) string {
	return fmt.Sprintf(`ALTER TABLE %s RENAME TO %s`, from, quote(to.table))
}

// planHiding returns the statements that hide a table, or the reason why it cannot be hidden.
func (w *writer) planHiding(ctx context.Context, t *table) ([]string, error) {
	windows, err := w.windowsOn(ctx, t)
	if err != nil {
		return nil, err
	}
	refuse := func(format string, args ...any) error {
		return sink.Fatal(fmt.Errorf("the table %s is loaded under the name %s, so that nobody reads a part of it; nothing has been changed, because %s",
			t.rows, t.rows.hidden(), fmt.Sprintf(format, args...)))
	}
	var publications *string
	err = w.conn.QueryRow(ctx, `SELECT string_agg(quote_ident(pubname), ', ') FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid WHERE prrelid = $1::text::regclass`,
		t.rows.String()).Scan(&publications)
	if err != nil {
		return nil, err
	}
	if publications != nil {
		return nil, refuse("the subscribers of %s would not know that name: take the table out of the publication, and add it once it is loaded", *publications)
	}
	var statements []string
	for _, v := range windows {
		switch n := v.name(); {
		case n.isHidden():
			continue
		case !v.Renamable:
			return nil, refuse("%s shows its rows, and the sink's role may not rename that: make the role its owner, with USAGE and CREATE on its schema, or for a view, create it once the table is loaded", n)
		case len(n.hidden().table) > maxIdentifierBytes:
			return nil, refuse("%s shows its rows, and must be renamed likewise: give it a name of at most %d bytes", n, maxIdentifierBytes-len(hiddenPrefix))
		case v.Parent != nil:
			return nil, refuse("%s would show the rows of %s so far: detach it from that parent, and attach it once it is loaded", *v.Parent, n)
		case v.Function != nil:
			return nil, refuse("the function %s would go on reading %s under any name: give it a body in quotes in place of BEGIN ATOMIC or RETURN, or create it once the table is loaded", *v.Function, n)
		case v.Materialized: // Otherwise a restore would fill it from a part of the table.
			statements = append(statements, fmt.Sprintf(`REFRESH MATERIALIZED VIEW %s WITH NO DATA`, n))
		}
		statements = append(statements, renaming(v.name(), v.name().hidden()))
	}
	return statements, nil
}

// hideUnloaded is a step of a migration.
func (w *writer) hideUnloaded(ctx context.Context) error {
	for _, t := range w.tables() {
		if !w.isExposed(t) {
			continue
		}
		statements, err := w.planHiding(ctx, t)
		if err = cmp.Or(err, w.alter(ctx, statements)); err != nil {
			return err
		}
	}
	_, err := w.findNames(ctx, w.d.tables)
	return err
}

// showLoaded gives their own names to the hidden tables that every partition has loaded. It must be called outside a transaction.
func (w *writer) showLoaded(ctx context.Context) (err error) {
	hidden := w.d.hiddenTables()
	if len(hidden) == 0 {
		return nil
	}
	if w.partitions, err = w.d.readPartitions(ctx, w.conn); err != nil {
		return err
	}
	loaded := slices.DeleteFunc(hidden, func(t *table) bool { return !w.isLoaded(t) })
	if len(loaded) == 0 {
		return nil
	}
	if err := w.awaitSnapshotsOfLoad(ctx, loaded); err != nil {
		return err
	}
	return pgx.BeginTxFunc(ctx, w.conn, pgx.TxOptions{IsoLevel: pgx.ReadCommitted}, func(pgx.Tx) (err error) {
		if _, err := w.conn.Exec(ctx, fmt.Sprintf(`%s%s; SELECT pg_advisory_xact_lock(%d)`, limitOnlyLockWaits, lockSchema, w.d.lockOf("names"))); err != nil {
			return err
		}
		if w.partitions, err = w.d.readPartitions(ctx, w.conn); err != nil {
			return err
		}
		if !w.d.isCurrent(w.partitions) {
			return errTablesChanged
		}
		if _, err := w.findNames(ctx, loaded); err != nil {
			return err
		}
		for _, t := range loaded {
			if err := w.show(ctx, t); err != nil {
				return fmt.Errorf("give the loaded table %s its name, which the next start tries again: %w", t.rows, err)
			}
		}
		shown, _, err := w.shownTables(ctx)
		if err != nil {
			return err
		}
		statements, err := w.planFunctions(ctx, shown) // They name the tables.
		return cmp.Or(err, w.alter(ctx, statements))
	})
}

func (w *writer) show(ctx context.Context, t *table) error {
	if !t.rows.isHidden() { // Another partition was quicker.
		return nil
	}
	windows, err := w.windowsOn(ctx, t)
	if err != nil {
		return err
	}
	var statements []string
	for _, v := range windows {
		if n := v.name(); n.isHidden() && !v.Shared {
			statements = append(statements, renaming(n, n.shown()))
		}
	}
	if err := w.alter(ctx, statements); err != nil {
		return err
	}
	_, err = w.findNames(ctx, []*table{t})
	return err
}

// unseenStandbyPatience is how long a rename waits for VACUUM if the server knows of no standby.
const unseenStandbyPatience = 3 * time.Second

// awaitSnapshotsOfLoad returns once no snapshot is left that has only a part of these tables. A rename shows to those too.
// Only VACUUM reaches the snapshots on standbys, but it waits for every writer of the server, in any database. So unless
// a standby is known it gets only a moment, and checkSnapshot fails the queries on one that it has not reached.
func (w *writer) awaitSnapshotsOfLoad(ctx context.Context, loaded []*table) error {
	var names []string
	for _, t := range loaded {
		names = append(names, t.rows.hidden().String())
	}
	var after string
	var written, hasStandbys bool // A table that has never had a row is the same in every snapshot.
	err := w.conn.QueryRow(ctx, `SELECT pg_current_xact_id()::xid::text,
		EXISTS (SELECT FROM unnest($1::text[]) n, LATERAL (SELECT to_regclass(n) UNION SELECT relid FROM pg_partition_tree(to_regclass(n))) r (id) WHERE pg_relation_size(id) > 0),
		EXISTS (SELECT FROM pg_stat_replication JOIN pg_stat_activity USING (pid) WHERE datid IS NULL) OR EXISTS (SELECT FROM pg_replication_slots WHERE slot_type = 'physical')`,
		names).Scan(&after, &written, &hasStandbys)
	if err == nil && written && hasStandbys {
		err = w.checkMayVacuum(ctx)
	}
	if err != nil || !written {
		return err
	}
	began := time.Now()
	var readers []string // The transactions that have had a snapshot at every look.
	return w.awaitOldSnapshots(ctx, "the loaded tables wait for the transactions that began before the load ended", func(ctx context.Context) (vacuumed bool, err error) {
		err = w.conn.QueryRow(ctx, `SELECT age(relfrozenxid) < age($2::text::xid), ARRAY(SELECT virtualxid FROM pg_stat_activity JOIN pg_locks USING (pid)
			WHERE datname = current_database() AND backend_xmin IS NOT NULL AND usesysid IS NOT NULL AND application_name <> current_setting('application_name')
			AND virtualxid = virtualtransaction AND ($1::text[] IS NULL OR virtualxid = ANY($1))) FROM pg_class WHERE oid = $3::text::regclass`,
			readers, after, w.d.sql("{progress}")).Scan(&vacuumed, &readers)
		return vacuumed || !hasStandbys && len(readers) == 0 && time.Since(began) > unseenStandbyPatience, err
	})
}
