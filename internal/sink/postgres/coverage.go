package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// No digest can tell a column that has rightly been edited from one that a restored database has got wrong. So the cluster
// keeps the definitions of the columns that have given answers, beside the time from which receipts cover each table.

// coveredRows begins the names of the rows of {states} that have those times, for a cluster that loses them.
// A table's name follows it. The row without one has the coverage's Since.
const coveredRows = ".covered."

// queueCoverage keeps the cluster's times. The coverage may be nil.
func (d *Destination) queueCoverage(batch *pgx.Batch, c *client.SinkCoverage) {
	if c == nil || c.Since == 0 {
		return
	}
	names, times := []string{coveredRows}, []int64{int64(c.Since)}
	for _, table := range slices.Sorted(maps.Keys(c.Tables)) {
		names, times = append(names, coveredRows+table), append(times, int64(c.Tables[table]))
	}
	batch.Queue(d.sql(`WITH kept AS (SELECT * FROM unnest($1::text[], $2::bigint[]) k (name, ts)),
		replaced AS (DELETE FROM {states} s USING kept WHERE s.name = kept.name AND s.ts <> kept.ts)
		INSERT INTO {states} SELECT name, ts, 0, 0, 0, 0, 0 FROM kept WHERE (name, ts) NOT IN (SELECT name, ts FROM {states} WHERE name = ANY($1)) ON CONFLICT DO NOTHING`), names, times)
}

// extendCoverage returns what a new receipt covers. A table joins with its first row or change, and never for a period that has its receipt.
func (d *Destination) extendCoverage(kept client.SinkReceipts, p closedPeriod, proofs []tableProof) *client.SinkCoverage {
	c := &client.SinkCoverage{Since: cmp.Or(kept.Coverage.Since, p.Until), Tables: maps.Clone(kept.Coverage.Tables)}
	for _, proof := range proofs {
		if _, covered := c.Tables[proof.t.Name]; !covered && proof.since < p.Until && !proof.isEmpty() {
			c.Tables[proof.t.Name] = max(proof.since, kept.Latest)
		}
	}
	c.Columns = d.unkeptColumns(kept, c.Tables, true)
	return c
}

// unkeptColumns returns the columns of some tables that the cluster lacks, and with edited those that it has otherwise.
func (d *Destination) unkeptColumns(kept client.SinkReceipts, of map[string]client.Timestamp, edited bool) map[string]string {
	columns := maps.Clone(d.schema.Columns)
	maps.DeleteFunc(columns, func(column, is string) bool {
		table, _, _ := strings.Cut(column, ".")
		_, covered := of[table]
		was := kept.Coverage.Columns[column]
		return !covered || was == is || was != "" && !edited
	})
	return columns
}

// isBehind reports whether the database lacks changes that a closed period has had.
func isBehind(partitions []partitionRow, kept client.SinkReceipts) bool {
	return settled(partitions) < kept.Latest
}

// lackingCoverage returns what the database has and the cluster lacks, or nil. A new column answers for the closed periods at once.
func (d *Destination) lackingCoverage(ctx context.Context, conn *pgx.Conn, kept client.SinkReceipts, partitions []partitionRow) (*client.SinkCoverage, error) {
	if kept.Coverage == nil {
		return nil, nil
	}
	c := &client.SinkCoverage{Tables: map[string]client.Timestamp{}}
	var table string
	var ts client.Timestamp
	rows, _ := conn.Query(ctx, d.sql(`SELECT substr(name, length($1) + 1), ts FROM {states} WHERE name = ANY($2)`), coveredRows, d.coveredNames())
	if _, err := pgx.ForEachRow(rows, []any{&table, &ts}, func() error { c.Tables[table] = ts; return nil }); err != nil {
		return nil, err
	}
	c.Since = c.Tables[""]
	if delete(c.Tables, ""); d.isCurrent(partitions) {
		c.Columns = d.unkeptColumns(kept, c.Tables, !isBehind(partitions, kept))
	}
	maps.DeleteFunc(c.Tables, func(table string, _ client.Timestamp) bool { _, has := kept.Coverage.Tables[table]; return has })
	if c.Since == kept.Coverage.Since && len(c.Tables)+len(c.Columns) == 0 {
		return nil, nil
	}
	return c, nil
}

func (d *Destination) coveredNames() []string {
	names := []string{coveredRows}
	for _, t := range d.tables {
		names = append(names, coveredRows+t.Name)
	}
	return names
}

// checkCoverage comes before any edit. It refuses a file by which a database that has been set back would give other answers than it gave.
func (w *writer) checkCoverage(ctx context.Context) error {
	id := ledgerID(w.partitions)
	if !w.d.balances() || id == nil || w.session.Receipts == nil {
		return nil
	}
	kept, err := w.session.Receipts(ctx, client.SinkLedgerRequest{Ledger: id, After: ^client.Timestamp(0)})
	if kept.Coverage == nil && (err == nil || errors.Is(err, client.ErrNoSinkOrders)) {
		return nil
	} else if err != nil {
		return sink.Fatal(err)
	}
	const remedy = "nothing has been changed: start the sink with the tables file that it last ran with, and make further edits once it has caught up"
	behind := isBehind(w.partitions, kept)
	for _, table := range slices.Sorted(maps.Keys(kept.Coverage.Tables)) {
		if behind && w.d.schema.Tables[table] == "" {
			return sink.Fatal(fmt.Errorf("this database has been set back, and must close periods again that had the table %s, which this file lacks; %s", table, remedy))
		}
	}
	for _, column := range slices.Sorted(maps.Keys(w.d.schema.Columns)) {
		was, is := kept.Coverage.Columns[column], w.d.schema.Columns[column]
		// A narrower type refuses a value, and so gives no other answer.
		same := was == "" || tables.Widens(was, is) && !tables.GainsSource(was, is) || tables.Widens(is, was) && !tables.GainsSource(is, was)
		if !same && (behind || w.known().Columns[column] == "") {
			return sink.Fatal(fmt.Errorf("this database has been set back, and closed periods have given their answers with the column %s as %q, not %q; %s", column, was, is, remedy))
		}
	}
	return nil
}
