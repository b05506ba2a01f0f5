//go:build integration

package integration

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/parquet"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// These are stories of TestWrongSumsInParquet.

// describe writes a tables file, in which NAME stands for the trial's.
func (t lakeTrial) describe(tables string) {
	must(t, os.WriteFile(t.file, []byte(outside.Sparse("tables: {"+strings.ReplaceAll(tables, "NAME", t.name)+"}")), 0o600))
}

func (t lakeTrial) gives(query, want string) {
	t.Helper()
	if got := answer(t, t.dir, query); got != want {
		t.Errorf("%s gave %q, want %q", query, got, want)
	}
}

func (t lakeTrial) fails(query, saying string) {
	t.Helper()
	if out, err := duckDBCommand(t, t.dir, query).CombinedOutput(); err == nil || !strings.Contains(string(out), saying) {
		t.Errorf("%s gave %s, want an error that says %q", query, out, saying)
	}
}

// The checkpoint stands still during loads, so the rows of both descriptions have the same timestamp.
func droppedTableHidesNoMisfit(t lakeTrial) {
	const loads = `loads: {prefix: NAME-load/}`
	t.write(0, 1, "1000.125")
	t.write(1, 1, "1")
	t.describe(loads)
	t.load("0/1")

	// The first description gets as far as one row.
	set, err := tables.Parse([]byte(`tables: {loads: {prefix: dropped-load/}, invoice: {pattern: "dropped/{id}", value: text}}`))
	must(t, err)
	d, err := parquet.New(parquet.Config{Location: t.dir, Tables: set})
	must(t, err)
	w, p, err := d.Open(t.Context(), sink.Session{Name: t.name, Partition: client.Partition{Of: 1}, Admit: func(sink.Progress) error { return nil }})
	must(t, err)
	defer w.Close()
	row := client.Change{TS: p.Checkpoint, Key: []byte("dropped/0"), Value: []byte(`{"amount":1000.125}`), Row: true}
	p.Schema, p.Since["invoice"] = d.Needs().Schema, p.Checkpoint
	p.Loading, p.Loads, p.LoadedThrough = true, []sink.Load{{Tables: []string{"invoice"}}}, row.Key
	must(t, w.Write(t.Context(), []client.Change{row}), w.Commit(t.Context(), p))

	t.describe(loads + `, invoices: {pattern: "NAME/{id}", columns: {amount: "decimal(12,2)"}}`)
	t.load("0/1", "--drop", "invoice", "--dead-letter")
	t.fails(`SELECT sum(amount) FROM state('invoices')`, `key "dropped/0"`)
	t.fails(`FROM state('invoice')`, "there is no table")
	must(t, os.RemoveAll(filepath.Join(t.dir, "tables", "invoice")))
	t.gives(`SELECT key FROM misfits('invoices')`, "dropped/0")
}

func changesOfPartitionsThatBeganApart(t lakeTrial) {
	const loads = `loads: {prefix: NAME-load/}`
	t.describe(loads)
	t.load("0/2 1/2")
	t.write(0, 20, "1")
	t.write(0, 20, "5")
	t.load("1/2")
	t.write(20, 20, "7")
	t.describe(loads + `, invoices: {pattern: "NAME/{id}", columns: {amount: bigint}}`)
	t.load("0/2 1/2")
	for _, macro := range []string{"changes", "changes_with_misfits"} {
		t.gives(`SELECT op, count(*), sum(amount), bool_and(epoch_ms(time) = ts >> 18) FROM `+macro+`('invoices') GROUP BY ts, op ORDER BY ts`, "row|20|100|true\nput|20|140|true")
	}
}

// The two tables have their keys in different columns.
func straysLeaveTheirParent(t lakeTrial) {
	const invoices = `invoices: {pattern: "NAME/{id}", key: bytes}`
	t.describe(invoices)
	t.load("0/1")
	must(t, t.lab.commit(t.Context(), map[string]string{"strays/1": "{}", "strays/1/line/1": "{}", "strays/1/line/2": "{}"}))
	t.load("0/1", "--dead-letter")
	t.fails(`FROM state('invoices')`, "add a table")
	t.fails(`FROM changes('invoices')`, "add a table")
	t.describe(invoices + `, lines: {pattern: "NAME/{id}/line/{n}"}`)
	t.load("0/1")
	must(t, t.lab.commit(t.Context(), map[string]string{"strays/1/line/1": ""}))
	t.load("0/1")
	guide := strings.ReplaceAll(strings.TrimSuffix(guideSQL(t)[1], ";\n"), "FROM invoices", "FROM 'tables/invoices/**/*.parquet'")
	unaware, _, _ := strings.Cut(guide, " AND coalesce(misfit") // As the guide once had it.
	for _, rows := range []string{"state('invoices')", "changes('invoices')", "(" + guide + ")", "(" + unaware + ")"} {
		t.gives(`SELECT decode(key_bytes) FROM `+rows, "strays/1")
	}
	t.gives(`SELECT key FROM state('lines')`, "strays/1/line/2")
}

// A query's checks may pass, and its scan then open a file that has been replaced. Here the checks are made to pass.
func misfitDuringAQuery(t lakeTrial) {
	t.write(0, 2, "1")
	t.write(2, 1, `1000,"weight":"heavy"`)
	t.declare(`amount: "decimal(12,2)", weight: bigint`)
	t.load("0/1", "--dead-letter")
	for _, macro := range []string{"state", "changes"} {
		t.fails(fmt.Sprintf(`CREATE OR REPLACE MACRO rangefeed_unchanged(name, fits) AS true; SELECT sum(amount) FROM %s('invoices')`, macro), `key "race/2"`)
	}
}
