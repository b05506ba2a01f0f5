//go:build integration

package integration

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"
)

// The second key would take the first one's row.
func TestCollationThatConfusesKeysIsRefused(t *testing.T) {
	t.Parallel()
	p, l := startPostgres(t), startLab(t)
	p.exec(t, `CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false)`)
	for name, alteration := range map[string]string{
		"column": `ALTER TABLE column_invoices ALTER key TYPE text COLLATE caseless`,
		"index":  `CREATE UNIQUE INDEX ON index_invoices (key COLLATE caseless)`,
	} {
		t.Run(name, func(test *testing.T) {
			test.Parallel()
			t := newLedger(test, l, p, name)
			must(t, os.WriteFile(t.file, fmt.Appendf(nil, `tables: {%s_invoices: {prefix: %[1]s/invoice/, columns: {carrier: text, amount: "decimal(12,2)"}}}`, name), 0o600))
			mirror := func(id string) *process {
				must(t, t.lab.commit(t.Context(), map[string]string{name + "/invoice/" + id: invoiceOf("20")}))
				return t.startWithoutHistory("--until", t.lab.now(t).String())
			}
			mirror("a").expectExit(t, 0, "")
			t.exec(t, alteration)
			mirror("A").expectExit(t, 1, "two keys can be equal")
		})
		t.Run(name+" under a running sink", func(test *testing.T) {
			test.Parallel()
			name := "live" + name
			t := newLedger(test, l, p, name)
			must(t, os.WriteFile(t.file, fmt.Appendf(nil, `tables: {%s_invoices: {prefix: %[1]s/invoice/}}`, name), 0o600))
			t.commit("@/invoice/a", "1")
			t.startWithoutHistory("--until", t.lab.now(t).String()).expectExit(t, 0, "")
			s := t.startWithoutHistory()
			t.lab.waitForAck(t, t.sink, t.lab.now(t).Add(time.Second), s)
			t.exec(t, strings.Replace(alteration, name[len("live"):]+"_", name+"_", 1))
			t.commit("@/invoice/A", "2")
			t.expectStop(s, "collation")
			t.expectAnswer("1", `SELECT value FROM @_invoices`)
		})
	}
}

func TestTwoNamesOfOneTableAreRefused(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "twice")
	t.addTable(`more: {table: public.twice_loads, prefix: twice/more/, columns: {n: bigint}}`)
	t.startWithoutHistory("--until", t.lab.now(t).String()).expectExit(t, 1, "two tables of the file")
}

// PostgreSQL then quotes the names of some types too, which the sink compares with its own.
func TestServerThatQuotesAllIdentifiersIsAccepted(test *testing.T) {
	test.Parallel()
	p := startPostgres(test)
	p.exec(test, `DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET quote_all_identifiers = on', current_database()); END $$`)
	t := newLedger(test, startLab(test), p, "quoted")
	t.write(1, invoiceOf("20"))
	end := t.closeOne()
	t.exec(t, `VACUUM FULL quoted_invoices`)
	t.expectExact(end)
}
