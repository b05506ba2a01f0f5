package postgres

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/rangefeed/rangefeed/internal/sink"
)

// preflight finds, without writing, what would stop this copy once it had taken over from one that runs.
func (w *writer) preflight(ctx context.Context) error {
	if w.session.Returning || w.stored.Version == 0 {
		return nil
	}
	if _, err := w.dueReloads(); err != nil {
		return err
	}
	if err := w.checkWidths(); err != nil {
		return err
	}
	for _, r := range w.relations() {
		if err := w.checkHideable(ctx, r); err != nil {
			return err
		}
		if w.known().Tables[r.of.Name] == "" {
			if err := w.checkCreatable(ctx, r); err != nil {
				return err
			}
			continue
		}
		if err := w.checkRights(ctx, r); err != nil {
			return err
		}
		if err := w.checkAlterable(ctx, r); err != nil {
			return err
		}
	}
	return w.checkFillable(ctx)
}

func (w *writer) checkHideable(ctx context.Context, r relation) error {
	if r.isHistory() || !w.isExposed(r.of) {
		return nil
	}
	found, err := exists(ctx, w.conn, r.name)
	if found {
		_, err = w.planHiding(ctx, r.of)
	}
	return err
}

func (w *writer) checkCreatable(ctx context.Context, r relation) error {
	if found, err := exists(ctx, w.conn, r.name); found || err != nil {
		return err
	}
	var may bool
	err := w.conn.QueryRow(ctx, `SELECT coalesce((SELECT has_schema_privilege(oid, 'CREATE') FROM pg_namespace WHERE nspname = coalesce(nullif($1, ''), current_schema())),
		has_database_privilege(current_database(), 'CREATE'))`, r.schema).Scan(&may)
	if err == nil && !may {
		return sink.Fatal(fmt.Errorf("permission denied to create the table %s; nothing has been changed: grant the user in --url CREATE on its schema, or on the database if that schema is new", r.name))
	}
	return err
}

// checkFillable looks for a row that does not fit a new column. The migration does so too, so it is worth the time only while another copy runs.
func (w *writer) checkFillable(ctx context.Context) error {
	if w.d.isCurrent(w.partitions) {
		return nil
	}
	var vacant bool
	if err := w.conn.QueryRow(ctx, `SELECT pg_try_advisory_xact_lock($1)`, w.d.lockOf(w.session.Slot())).Scan(&vacant); vacant || err != nil {
		return err
	}
	for _, r := range w.relations() {
		if w.known().Tables[r.of.Name] == "" || len(r.of.ChangedSince(w.known().Columns)) == 0 {
			continue
		}
		err := pgx.BeginTxFunc(ctx, w.conn, pgx.TxOptions{IsoLevel: pgx.ReadCommitted}, func(pgx.Tx) error {
			if _, err := w.conn.Exec(ctx, limitOnlyLockWaits); err != nil {
				return err
			}
			return w.derive(ctx, r, "true", func(_, _ []*entry, misfit error) error { return unfillable(r, misfit) })
		})
		if err != nil {
			return err
		}
	}
	return w.readProgress(ctx) // A later copy may have taken over meanwhile.
}

func (w *writer) checkRights(ctx context.Context, r relation) error {
	needed := []string{"SELECT", "INSERT", "UPDATE", "DELETE"}
	if r.isHistory() {
		needed = needed[:2]
	}
	var lacking string
	err := w.conn.QueryRow(ctx, `SELECT coalesce(string_agg(p, ', '), '') FROM unnest($2::text[]) p
		WHERE NOT CASE p WHEN 'DELETE' THEN has_table_privilege($1::text, p) ELSE has_any_column_privilege($1::text, p) END`, r.String(), needed).Scan(&lacking)
	if err == nil && lacking != "" {
		return sink.Fatal(fmt.Errorf("permission denied for table %s; nothing has been changed: check the user in --url, or grant it %s there", r.name, lacking))
	}
	return err
}

// checkAlterable refuses an edit of r's columns that the migration could not make, whatever the rows hold.
func (w *writer) checkAlterable(ctx context.Context, r relation) error {
	if w.d.isCurrent(w.partitions) {
		return nil
	}
	altered, err := readColumns(ctx, w.conn, r.name)
	if err != nil {
		return err
	}
	maps.DeleteFunc(altered, func(_ string, c actualColumn) bool { return !w.hasWritten(r.of, c) })
	adds := false
	for _, c := range r.columns {
		if c.typed == nil {
			continue
		}
		have, exists := altered[c.name]
		alteration, _, err := w.planColumn(r, c, have, exists)
		if err != nil {
			return err
		}
		if adds = adds || !exists; alteration == "" {
			delete(altered, c.name)
		}
	}
	if !adds && len(altered) == 0 {
		return nil
	}
	var owns bool
	var views string
	err = w.conn.QueryRow(ctx, `SELECT pg_has_role(relowner, 'USAGE'), coalesce((
			SELECT string_agg(DISTINCT ev_class::regclass::text, ', ') FROM pg_depend d
			JOIN pg_rewrite v ON classid = 'pg_rewrite'::regclass AND v.oid = objid JOIN pg_attribute ON attrelid = refobjid AND attnum = refobjsubid
			WHERE refclassid = 'pg_class'::regclass AND refobjid = c.oid AND attname = ANY($2::text[])), '')
		FROM pg_class c WHERE oid = $1::text::regclass`, r.String(), slices.Collect(maps.Keys(altered))).Scan(&owns, &views)
	switch {
	case err != nil:
		return err
	case !owns:
		return sink.Fatal(fmt.Errorf("to change its columns, the user in --url must be owner of table %s; nothing has been changed", r.name))
	case views != "":
		return sink.Fatal(fmt.Errorf("a column of %s is to change, and the view %s depends on it; %s", r.name, views, viewRemedy))
	}
	return nil
}
