package postgres

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/rangefeed/rangefeed/internal/sink"
)

// To a snapshot from before a column was filled in, it is null in every row. A query can be made to fail then, but
// COPY runs nothing of the sink's. So a column is added in two transactions. The first fills it in and hides it
// under another name. The second gives it its own, once no snapshot from before the first is left.

const (
	// hiddenPrefix begins the name of a hidden column, table or view. By itself it names a column that stands before those, with a
	// word in every row. So a COPY that names no columns has neither the old shape nor the new one while they are hidden.
	hiddenPrefix = "unready:"

	// The pause between two looks for old snapshots doubles from the first to the second.
	minRevealPause, maxRevealPause = 10 * time.Millisecond, time.Second
	revealReportInterval           = 10 * time.Second
)

// outlastDeferredCleanup uses up as many transactions as PostgreSQL 14 and 15 have
// been told to keep old rows for. While the sink waits, there may be no other writer.
const outlastDeferredCleanup = `DO $$ BEGIN
	FOR i IN 1..coalesce(current_setting('vacuum_defer_cleanup_age', true)::integer, 0) LOOP
		PERFORM pg_current_xact_id();
		COMMIT;
	END LOOP;
END $$`

// hide renames those of r's columns that have just been added and filled in.
func (w *writer) hide(ctx context.Context, r relation) error {
	found, err := readColumns(ctx, w.conn, r.name)
	if err != nil {
		return err
	}
	var statements []string
	for _, c := range r.columns {
		if first, ok := found[hiddenPrefix]; ok && found[c.name].Number > first.Number {
			statements = append(statements, fmt.Sprintf(`ALTER TABLE %s RENAME %s TO %s`, r.name, quote(c.name), quote(hiddenPrefix+c.name)))
		}
	}
	return w.alter(ctx, statements)
}

// shownTables returns the tables without their hidden columns, and whether there are any.
func (w *writer) shownTables(ctx context.Context) (shown []*table, hides bool, _ error) {
	for _, t := range w.tables() {
		rest := *t
		for _, r := range w.d.relationsOf([]*table{t}) {
			found, err := readColumns(ctx, w.conn, r.name)
			if err != nil {
				return nil, false, err
			}
			rest.typed = slices.DeleteFunc(slices.Clone(rest.typed), func(c column) bool { return found[hiddenPrefix+c.name].Name != "" })
			hides = hides || found[hiddenPrefix].Name != ""
		}
		shown = append(shown, &rest)
	}
	return shown, hides, nil
}

// mayReveal reports whether every snapshot that is left has the values of all hidden columns. VACUUM works that out,
// for standbys that send feedback too, and leaves it as the age of the table of progress. That was written with the
// columns, so by removing its older rows VACUUM also has any other standby end the snapshots that are too old.
func (w *writer) mayReveal(ctx context.Context) (may bool, err error) {
	var names []string
	for _, r := range w.relations() {
		names = append(names, r.String())
	}
	err = w.conn.QueryRow(ctx, `SELECT NOT EXISTS (SELECT FROM unnest($1::text[]) n JOIN pg_attribute a ON attrelid = to_regclass(n) AND attname = $2
		WHERE age(a.xmin) <= (SELECT age(relfrozenxid) FROM pg_class WHERE oid = $3::text::regclass))`, names, hiddenPrefix, w.d.sql("{progress}")).Scan(&may)
	return may, err
}

func (w *writer) checkMayVacuum(ctx context.Context) error {
	var mayVacuum bool
	err := w.conn.QueryRow(ctx, `SELECT pg_has_role(relowner, 'USAGE') OR pg_has_role(datdba, 'USAGE') FROM pg_class c, pg_database
		WHERE c.oid = $1::text::regclass AND datname = current_database()`, w.d.sql("{progress}")).Scan(&mayVacuum)
	if err != nil {
		return err
	}
	if !mayVacuum { // VACUUM would only warn.
		return sink.Fatal(errors.New(w.d.sql("to finish a load or to add columns, the sink must vacuum {progress}; give it to the sink's role with ALTER TABLE ... OWNER TO, and start the sink again")))
	}
	return nil
}

// awaitOldSnapshots returns once gone, which goes by the age of the table of progress, is true. It must be called outside a transaction.
func (w *writer) awaitOldSnapshots(ctx context.Context, warning string, gone func(context.Context) (bool, error)) error {
	if _, err := w.conn.Exec(ctx, outlastDeferredCleanup); err != nil {
		return err
	}
	reported := time.Now()
	for pause := minRevealPause; ; pause = min(2*pause, maxRevealPause) {
		if _, err := w.conn.Exec(ctx, w.d.sql(`VACUUM (FREEZE, TRUNCATE false) {progress}`)); err != nil {
			return err
		}
		if done, err := gone(ctx); done || err != nil {
			return err
		}
		if time.Since(reported) >= revealReportInterval {
			slog.Warn(warning + "; look for the oldest in pg_stat_activity, pg_stat_replication, pg_replication_slots and pg_prepared_xacts")
			reported = time.Now()
		}
		if err := sleep(ctx, pause); err != nil {
			return err
		}
	}
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err()
}

// reveal gives all hidden columns their names.
func (w *writer) reveal(ctx context.Context) error {
	var statements []string
	for _, r := range w.relations() {
		found, err := readColumns(ctx, w.conn, r.name)
		if err != nil {
			return err
		}
		for _, hidden := range slices.Sorted(maps.Keys(found)) {
			switch own, isHidden := strings.CutPrefix(hidden, hiddenPrefix); {
			case !isHidden:
			case own == "":
				statements = append(statements, fmt.Sprintf(`ALTER TABLE %s DROP COLUMN %s`, r.name, quote(hidden)))
			default:
				statements = append(statements, fmt.Sprintf(`ALTER TABLE %s RENAME %s TO %s`, r.name, quote(hidden), quote(own)))
			}
		}
	}
	return w.alter(ctx, statements)
}
