//go:build integration

package integration

import (
	"errors"
	"fmt"
	"maps"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/lab/chance"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
)

// documentedQueries returns the guide's queries for a period's bill and for its closing state.
func documentedQueries(t testing.TB, sink, table string, end time.Time) (bill, state string) {
	all := guideQueries(t, sink, table, end)
	return all[0], all[1]
}

func guideQueries(t testing.TB, sink, table string, end time.Time) (all []string) {
	guide, err := os.ReadFile(outside.Root("docs", "sinks", "postgres.md"))
	must(t, err)
	blocks := regexp.MustCompile("(?s)```sql\n(.*?)```").FindAllStringSubmatch(string(guide), -1)
	fill := strings.NewReplacer("billing_", sink+"_", "invoices_", table+"_", ":'end'", "'"+end.Format(time.RFC3339)+"'")
	for _, block := range blocks {
		all = append(all, fill.Replace(block[1]))
	}
	return all
}

// A billingTrial is a mirrorTrial on PostgreSQL, with periods of a second.
type billingTrial struct {
	*mirrorTrial
	postgresSystem
	conn *pgx.Conn
}

func TestBilling(t *testing.T) {
	t.Parallel()
	p, l := startPostgres(t), startLab(t)
	run := func(title, name string, story func(billingTrial)) {
		t.Run(title, func(t *testing.T) {
			t.Parallel()
			trial := billingTrial{newMirrorTrial(t, l, p, name), p, p.connect(t)}
			trial.declare("carrier: text", "amount: decimal(19,2)")
			story(trial)
		})
	}
	run("EveryPeriodsBillAndStateEqualTheStores", "totals", totalsEqualTheStores)
	run("TablesMoveInOneTransaction", "atomic", tablesMoveInOneTransaction)
	run("PeriodStaysOpenWhileItsRowsAreAltered", "altered", alteredRowsKeepAPeriodOpen)
	run("NewColumnBalancesThoughJSONBRewritesNumbers", "respelt", respeltNumbersBalance)
	run("DeadLettersHoldPeriodsOpenAndCountWhereTheyCommitted", "late", lettersHoldPeriodsOpen)
	run("AnyVersionMayBeALetter", "random", randomLettersAreReplayed)
	run("NoEditChangesAClosedPeriod", "edited", noEditChangesAClosedPeriod)
	run("PartitionWithAnOlderFileStops", "older", olderFileStops)
	run("AddedTableIsBilledFromItsFirstWholePeriod", "added", addedTableIsBilled)
	run("TableForStrayKeysSettlesTheirLetters", "stray", strayKeysGetATable)
	run("MistakenTableDoesNotHoldPeriodsOpenForEver", "mistaken", mistakenTableIsDropped)
	run("PruningAsTheGuideSaysChangesNoBill", "pruned", pruningChangesNoBill)
	run("TablesOfTwoSchemasMayBeReordered", "reordered", tablesMayBeReordered)
	run("NameIsOneDatabases", "twice", nameIsOneDatabases)
	run("ConstraintsWorkOrAreRefusedAtTheStart", "rules", constraintsWorkOrAreRefused)
	run("UsersTablesWorkOrAreRefusedAtTheStart", "made", usersTablesWorkOrAreRefused)
	run("WithoutAFileKeysAreTextAndValuesJSON", "plain", withoutAFile)
	run("Example", "example", billingExample)
}

// endPeriod waits for the end of the current period, and returns it.
func (t billingTrial) endPeriod() time.Time {
	end := t.lab.now(t).Time().Truncate(time.Second).Add(time.Second)
	for t.lab.now(t).Time().Before(end) {
		time.Sleep(20 * time.Millisecond)
	}
	return end
}

func (t billingTrial) lastClosed() (end time.Time) {
	must(t, t.conn.QueryRow(t.Context(), `SELECT coalesce(max(period_end), 'epoch') FROM `+t.sink+`_closed_periods`).Scan(&end))
	return end
}

// addTotals adds each carrier's invoices in the store to totals, or takes them off.
func (t billingTrial) addTotals(totals map[string]*big.Rat, at time.Time, sign int64) {
	carriers := t.stored("invoice", "carrier", client.LastBefore(at))
	for key, text := range t.stored("invoice", "amount", client.LastBefore(at)) {
		amount, _ := new(big.Rat).SetString(text)
		amount.Mul(amount, big.NewRat(sign, 1))
		if total := totals[carriers[key]]; total != nil {
			amount.Add(amount, total)
		}
		totals[carriers[key]] = amount
	}
}

func (t billingTrial) expectTotals(query string, totals map[string]*big.Rat) {
	t.Helper()
	got, want := pairs(t, t.conn, query), map[string]string{}
	for carrier, total := range totals {
		want[carrier] = total.FloatString(4)
	}
	for carrier, total := range got {
		got[carrier] = number(total).FloatString(4)
	}
	isZero := func(_, total string) bool { return total == "0.0000" }
	maps.DeleteFunc(got, isZero)
	maps.DeleteFunc(want, isZero)
	sameRows(t, got, want)
}

func totalsEqualTheStores(t billingTrial) {
	must(t, t.bill(chance.Of(t).Perm(500)...))
	t.keepBilling(100)
	t.declare("amount: decimal(19,2)")
	both := func() []*process { return []*process{t.start("--partition", "0/2"), t.start("--partition", "1/2")} }
	closeSome := func(sinks []*process) {
		t.lab.waitForAck(t, t.name+".periods", t.lab.now(t).Add(3*time.Second), sinks[0])
	}
	sinks := both()
	closeSome(sinks)
	// The carrier comes late, yet must show in every period.
	t.declare("amount: decimal(19,2)", "carrier: text")
	for range 2 {
		sinks[0].kill()
		sinks[1].kill()
		sinks = both()
		closeSome(sinks)
	}

	var ends []time.Time
	eventually(t, "six periods with changes are closed", func() (err error) {
		rows, _ := t.conn.Query(t.Context(), `SELECT period_end FROM totals_closed_periods WHERE count > 0 ORDER BY 1`)
		ends, err = pgx.CollectRows(rows, pgx.RowTo[time.Time])
		return errors.Join(err, atLeast(len(ends), 6))
	})
	for _, end := range ends {
		bill, state := documentedQueries(t, t.sink, t.invoices, end)
		totals := map[string]*big.Rat{}
		t.addTotals(totals, end, 1)
		t.expectTotals(state, totals)
		t.addTotals(totals, end.Add(-time.Second), -1)
		t.expectTotals(bill, totals)
		loads := pairs(t, t.conn, fmt.Sprintf(`SELECT key, n FROM totals_loads_as_of('%s')`, end.Format(time.RFC3339)))
		sameRows(t, loads, t.stored("load", "n", client.LastBefore(end)))
	}
	t.expectNoAnswer(t.invoices, time.Now().Add(time.Hour), "no closed period ends at")
}

func tablesMoveInOneTransaction(t billingTrial) {
	t.keepBilling(100)
	s := t.start()
	eventually(t, "the snapshot is in", func() error { // It may take several commits, and the sink acknowledges its start before them.
		return t.conn.QueryRow(t.Context(), `SELECT FROM atomic_progress WHERE checkpoint IS NOT NULL`).Scan()
	})
	// An invoice and its load are always written together, so each query must find them at one timestamp.
	for seen := map[string]bool{}; len(seen) < 20; {
		for last, apart := range pairs(t, t.conn, `
			SELECT max(i.ts), count(*) FILTER (WHERE i.ts IS DISTINCT FROM l.ts)
			FROM atomic_invoices i FULL JOIN atomic_loads l ON l.key = 'atomic/load/' || i.id`) {
			if apart != "0" || !s.running() {
				t.Fatalf("%s invoices differ from their loads, or the sink has exited", apart)
			}
			seen[last] = true
		}
	}
}

func alteredRowsKeepAPeriodOpen(t billingTrial) {
	t.write(1, `{"carrier":"acme","amount":10}`, 2, `{"carrier":"acme","amount":20}`)
	t.sync(0, "")
	for i, c := range []struct{ table, alteration, saying string }{
		{"_changes", `DELETE FROM %s WHERE ts = (SELECT max(ts) FROM %[1]s)`, "undo whatever has altered"}, // By its mark, or else at the first close.
		{"_changes", `INSERT INTO %s SELECT * FROM %[1]s ORDER BY ts DESC LIMIT 1`, "the stores count"},
		{"_changes", `UPDATE %s SET value = '{}' WHERE ts = (SELECT max(ts) FROM %[1]s)`, "the stores count"},
		{"_changes", `UPDATE %s SET committed_at = now()`, "another commit time"},
		{"_changes", `UPDATE %s SET amount = 0 WHERE ts = (SELECT max(ts) FROM %[1]s)`, "a typed column has been altered"},
		{"_changes", `UPDATE %s SET before_amount = NULL`, "a typed column has been altered"},
		{"", `DELETE FROM %s WHERE id = 2`, "there are 1 rows at the period's end, and should be 2"},
		{"", `UPDATE %s SET value = '{}' WHERE id = 2`, "a value has been altered"},
		{"", `UPDATE %s SET amount = 0 WHERE id = 2`, "a typed column has been altered"},
	} {
		// The sink stops at the change's own timestamp, so that its period cannot be closed yet.
		t.endPeriod()
		from := t.lab.now(t)
		t.write(1, fmt.Sprintf(`{"carrier":"acme","amount":%d}`, 11+i))
		feed, err := t.lab.feed.Read(t.Context(), client.Options{From: &from, Until: new(t.lab.now(t)), Keys: client.Keys{Prefix: []byte(t.name + "/")}})
		must(t, err)
		for change, err := range feed.Changes(t.Context()) {
			must(t, err)
			t.start("--until", change.TS.String()).expectExit(t, 0, "")
		}
		table, closed := t.invoices+c.table, t.lastClosed()
		t.tamper(t, fmt.Sprintf(`CREATE TABLE saved AS TABLE %s; `, table)+fmt.Sprintf(c.alteration, table))
		end := t.endPeriod()
		t.sync(1, c.saying)
		if got := t.lastClosed(); !got.Equal(closed) {
			t.Fatalf("after %s, periods are closed up to %s, not %s", c.alteration, got, closed)
		}
		t.tamper(t, fmt.Sprintf(`TRUNCATE %s; INSERT INTO %[1]s TABLE saved; DROP TABLE saved`, table))
		t.sync(0, "")
		if got := t.lastClosed(); got.Before(end) {
			t.Fatalf("with the rows put back, periods are closed up to %s, not %s", got, end)
		}
	}
}

// The rows' values are jsonb, and the history's are the store's own text. A column that is filled from each must agree.
func respeltNumbersBalance(t billingTrial) {
	t.declare()
	t.sync(0, "", "--partition", "0/2")
	t.sync(0, "", "--partition", "1/2")
	t.endPeriod()
	t.endPeriod()
	for id, number := range []string{"1e2", "1.50E-1", "-0.0", "-12.50", "1e2", "1e2", "1e2", "1e2"} {
		t.write(id, `{"ref":`+number+`}`)
	}
	t.endPeriod()
	t.sync(0, "", "--partition", "0/2") // No period can close yet, since the other partition is behind.
	t.declare("ref: text")
	t.start("--partition", "1/2", "--until", "0").expectExit(t, 0, "")
	t.sync(0, "", "--partition", "0/2")
	t.sync(0, "", "--partition", "1/2")
	t.expect("ref", 0, "100", 1, "0.150", 2, "0.0", 3, "-12.50", 4, "100", 5, "100", 6, "100", 7, "100")
}

func constraintsWorkOrAreRefused(t billingTrial) {
	letters := []string{"--dead-letter"}
	swap := func(first, second string) {
		t.write(1, `{"carrier":"`+first+`"}`, 2, `{"carrier":"`+second+`"}`)
	}
	swap("a", "b")
	t.sync(0, "")
	t.exec(t, `CREATE TABLE carriers (name text PRIMARY KEY); INSERT INTO carriers VALUES ('a'), ('b'), ('c'); ALTER TABLE rules_invoices ADD UNIQUE (key, carrier)`)
	for rule, reason := range map[string]string{
		`UNIQUE (carrier)`:         "DEFERRABLE",
		`EXCLUDE (carrier WITH =)`: "DEFERRABLE",
		`FOREIGN KEY (carrier) REFERENCES carriers ON DELETE CASCADE`: "would change or delete rows",
		`FOREIGN KEY (key) REFERENCES rules_loads NOT VALID`:          "in either order",
	} {
		t.exec(t, `ALTER TABLE rules_invoices ADD CONSTRAINT mine `+rule)
		t.sync(1, reason)
		t.exec(t, `ALTER TABLE rules_invoices DROP CONSTRAINT mine`)
	}

	// One that comes while the sink runs must not send a valid swap to the dead letters.
	s := t.start(letters...)
	t.lab.waitForAck(t, t.sink, t.lab.now(t), s)
	t.exec(t, `CREATE UNIQUE INDEX mine ON rules_invoices (carrier)`)
	swap("b", "a")
	s.expectExit(t, 1, "may swap the values of two rows")
	t.exec(t, `DROP INDEX mine; ALTER TABLE rules_invoices ADD CONSTRAINT mine UNIQUE (carrier) DEFERRABLE`)
	t.sync(0, "")
	t.expect("carrier", 1, "b", 2, "a")

	swap("c", "c")
	t.sync(1, `the keys ["rules/invoice/1" "rules/invoice/2"] break a deferred constraint`, letters...)
	t.exec(t, `ALTER TABLE rules_invoices DROP CONSTRAINT mine, ADD CONSTRAINT mine FOREIGN KEY (carrier) REFERENCES carriers`)
	t.write(3, `{"carrier":"unknown"}`)
	t.sync(1, `refuses key "rules/invoice/3"`)
	t.exec(t, `ALTER TABLE rules_invoices DROP CONSTRAINT mine`)
	t.sync(0, "")

	// A load must have its invoice. Both come in one transaction, and go in one.
	t.exec(t, `ALTER TABLE rules_invoices ADD UNIQUE (id) DEFERRABLE;
		ALTER TABLE rules_loads ADD invoice text GENERATED ALWAYS AS ('rules/invoice/' || n) STORED REFERENCES rules_invoices DEFERRABLE`)
	for _, value := range []string{`{"n":4,"carrier":"a"}`, ""} {
		must(t, t.lab.commit(t.Context(), map[string]string{t.invoice(4): value, "rules/load/4": value}))
		t.sync(0, "")
	}
	must(t, t.lab.commit(t.Context(), map[string]string{"rules/load/5": `{"n":5}`}))
	t.sync(1, `the keys ["rules/load/5"] break a deferred constraint`)
}

func usersTablesWorkOrAreRefused(t billingTrial) {
	flags := []string{"sink", "postgres", "--url", t.URL, "--capture", t.lab.CaptureAddrs()[0], "--period", "0", "--until", ""}
	sync := func(code int, saying string, more ...string) {
		t.Helper()
		flags[len(flags)-1] = t.lab.now(t).String()
		t.lab.rangefeed(t, append(flags, more...)...).expectExit(t, code, saying)
	}
	t.write(1, `{"amount":1.25}`)
	must(t, os.WriteFile(t.file, []byte("tables: {made: {prefix: made/, table: owned.made, columns: {amount: 'decimal(9,2)'}}}"), 0o600))
	const own = `value jsonb, ts bigint, committed_at timestamptz`
	t.exec(t, `CREATE SCHEMA owned`)
	for columns, reason := range map[string]string{
		`key text PRIMARY KEY, value jsonb, ts bigint`: "has no column committed_at",
		`key text, ` + own: "needs PRIMARY KEY (key)",
		`key text PRIMARY KEY, amount numeric(9,0), ` + own:       "has the column amount as numeric(9,0), and the sink needs numeric(9,2)",
		`key text PRIMARY KEY, approver text NOT NULL, ` + own:    "approver, which is NOT NULL and has no default",
		`key text PRIMARY KEY, amount numeric(9,2) UNIQUE,` + own: "DEFERRABLE",
	} {
		t.exec(t, `CREATE TABLE owned.made (`+columns+`)`)
		sync(1, reason, "--name", "made", "--tables", t.file)
		t.exec(t, `DROP TABLE owned.made`)
	}
	t.exec(t, `CREATE TABLE owned.made (note text DEFAULT 'new', key text PRIMARY KEY, `+own+`)`)
	sync(0, "", "--name", "made", "--tables", t.file)
	sameRows(t, pairs(t, t.conn, `SELECT note, amount FROM owned.made, owned.made_progress`), map[string]string{"new": "1.25"})
	for columns, reason := range map[string]string{"": "would leave stale", "amount: 'decimal(9,2)', note: text": "of your own"} {
		must(t, os.WriteFile(t.file, []byte("tables: {made: {prefix: made/, table: owned.made, columns: {"+columns+"}}}"), 0o600))
		sync(1, reason, "--name", "made", "--tables", t.file)
	}

	sync(0, "", "--prefix", "made/", "--table", "fresh.Schema")
	sameRows(t, t.cells(t, `fresh."Schema"`, "(value->>'amount')"), map[string]string{t.invoice(1): "1.25"})
	t.write(1, "")
	sync(1, "could stay for ever", "--name", "second", "--prefix", "made/", "--table", "fresh.Schema")
}

func withoutAFile(t billingTrial) {
	must(t, t.lab.commit(t.Context(), map[string]string{"plain/old": `{"carrier":"acme"}`}))
	from := t.lab.now(t)
	sync := func(code int, saying string, more ...string) {
		t.Helper()
		t.lab.rangefeed(t, append([]string{"sink", "postgres", "--url", t.URL, "--capture", t.lab.CaptureAddrs()[0], "--table", "plain",
			"--prefix", "plain/", "--history", "--period", "1s", "--from", from.String(), "--until", t.lab.now(t).String()}, more...)...).expectExit(t, code, saying)
	}
	t.endPeriod()
	must(t, t.lab.commit(t.Context(), map[string]string{"plain/old": `{"carrier": "bolt"}`, "plain/\xff": "\x00\xff", "plain/nul": `"\u0000"`}))
	end := t.endPeriod()
	sync(2, "needs the snapshot", "--snapshot=false")
	sync(0, "")
	sameRows(t, pairs(t, t.conn, `SELECT key, concat(value, value_bytes) FROM plain_as_of('`+end.Format(time.RFC3339)+`')`),
		map[string]string{"plain/old": `{"carrier": "bolt"}`, `\x706c61696e2fff`: `\x00ff`, "plain/nul": `"\u0000"`})
	var plan string
	_, err := t.conn.Exec(t.Context(), `SET enable_seqscan = off`)
	must(t, err, t.conn.QueryRow(t.Context(), `EXPLAIN (FORMAT YAML) SELECT value FROM plain_as_of('`+end.Format(time.RFC3339)+`') WHERE key = 'plain/old'`).Scan(&plan))
	if !strings.Contains(plan, `Index Cond: "(key = `) {
		t.Errorf("one key's past state cannot use the index:\n%s", plan)
	}
	_, err = t.conn.Exec(t.Context(), `RESET enable_seqscan; SET parallel_setup_cost = 0; SET parallel_tuple_cost = 0; SET min_parallel_table_scan_size = 0`)
	must(t, err, t.conn.QueryRow(t.Context(), `EXPLAIN (FORMAT YAML) SELECT count(*) FROM plain_as_of('`+end.Format(time.RFC3339)+`')`).Scan(&plan))
	if !strings.Contains(plan, "Parallel Aware: true") {
		t.Errorf("a past state cannot be read in parallel:\n%s", plan)
	}
	sameRows(t, pairs(t, t.conn, `SELECT before->>'carrier', value->>'carrier' FROM plain_changes WHERE key = 'plain/old'`), map[string]string{"acme": "bolt"})
}

func billingExample(t billingTrial) {
	cmd := exec.Command(outside.Root("examples", "billing", "close.sh"), t.URL)
	cmd.Env = append(os.Environ(), "PATH="+filepath.Dir(clustertest.Binary(t))+":"+os.Getenv("PATH"),
		"RANGEFEED_CAPTURE="+t.lab.CaptureAddrs()[0], "RANGEFEED_CONTROL="+t.lab.ControlAddrs()[0])
	page, err := os.ReadFile(outside.Root("examples", "billing", "README.md"))
	must(t, err)
	shown := regexp.MustCompile("(?s)Z:\n(.*?)```").FindSubmatch(page)
	start(t, cmd).expectExit(t, 0, string(shown[1]))

	example, err := os.ReadFile(outside.Root("examples", "billing", "invoice.sql"))
	must(t, err)
	guide, err := os.ReadFile(outside.Root("docs", "sinks", "postgres.md"))
	must(t, err)
	if _, query, _ := strings.Cut(string(example), "ON_ERROR_STOP on\n"); query == "" || !strings.Contains(string(guide), query) {
		t.Error("invoice.sql is not the guide's query")
	}
}
