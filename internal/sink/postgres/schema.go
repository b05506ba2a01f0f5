package postgres

import (
	"context"
	"strings"

	"github.com/jackc/pgx/v5"
)

// fromBytes converts the bytea "value" to each value type. PostgreSQL's own
// conversion decides what is refused.
var fromBytes = map[string]string{
	"bytea": `value`,
	"text":  `convert_from(value, 'UTF8')`,
	"jsonb": `convert_from(value, 'UTF8')::jsonb`,
}

// Timestamps are bigint, which holds them until the year 3084. Digests need
// all 64 bits, and add modulo 2^64.
const tables = `
	CREATE TABLE IF NOT EXISTS {rows} (
		key   bytea PRIMARY KEY,
		value {type} NOT NULL,
		ts    bigint NOT NULL
	) WITH (fillfactor = 80);
	CREATE TABLE IF NOT EXISTS {progress} (
		sink       text,
		partition  integer,
		partitions integer NOT NULL,
		checkpoint bigint, -- Null during the first load.
		progress   jsonb NOT NULL,
		PRIMARY KEY (sink, partition)
	);
	CREATE TABLE IF NOT EXISTS {sums} (
		sink         text,
		period_start timestamptz,
		partition    integer,
		count        bigint NOT NULL,
		digest       numeric(20) NOT NULL,
		refused      bigint NOT NULL,
		PRIMARY KEY (sink, period_start, partition)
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

const historyTable = `
	CREATE TABLE IF NOT EXISTS {changes} (
		ts    bigint NOT NULL,
		key   bytea NOT NULL,
		value {type} -- Null for a delete.
	);
	CREATE INDEX IF NOT EXISTS {changes_index} ON {changes} USING brin (ts) WITH (autosummarize = on);`

// sql fills in the names of the tables and the value's type.
func (d *Destination) sql(statement string) string {
	name := func(suffix string) string { return pgx.Identifier{d.cfg.Table + suffix}.Sanitize() }
	return strings.NewReplacer(
		"{rows}", name(""), "{changes}", name("_changes"), "{changes_index}", name("_changes_ts"),
		"{progress}", name("_progress"), "{sums}", name("_period_sums"), "{closed}", name("_closed_periods"),
		"{type}", d.cfg.ValueType, "{value}", fromBytes[d.cfg.ValueType],
	).Replace(statement)
}

// createTables runs only while there are none: it needs a privilege that a
// running sink can do without, and CREATE INDEX would wait for a paused copy.
func (d *Destination) createTables(ctx context.Context, conn *pgx.Conn) error {
	var exists bool
	if err := conn.QueryRow(ctx, `SELECT to_regclass($1) IS NOT NULL`, d.sql("{progress}")).Scan(&exists); err != nil || exists {
		return err
	}
	// Partitions start together, and IF NOT EXISTS does not stop two creations from colliding.
	statements := `SELECT pg_advisory_xact_lock(hashtext('rangefeed'), 0);` + tables
	if d.cfg.History {
		statements += historyTable
	}
	_, err := conn.Exec(ctx, d.sql(statements))
	return err
}
