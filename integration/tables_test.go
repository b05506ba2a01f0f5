//go:build integration

package integration

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/lab/chance"
)

// A mirror is a system that keeps the current state of each table.
type mirror interface {
	system
	// tablesFlags is flags, for a sink that is also given a tables file.
	tablesFlags() []string
	// cells returns one column of a table as text, by key, without its nulls.
	cells(t testing.TB, table, column string) map[string]string
	drop(t testing.TB, table string)
	// spoil does to a table what only sending it again can mend.
	spoil(t testing.TB, table string)
	// forget removes one partition's progress, from beside this table.
	forget(t testing.TB, table, sink string, partition int)
}

func (p postgresSystem) tablesFlags() []string {
	return []string{"postgres", "--url", p.URL, "--history", "--period", "1s"}
}

func (p postgresSystem) cells(t testing.TB, table, column string) map[string]string {
	return pairs(t, p.connect(t), fmt.Sprintf(`SELECT key, %s::text FROM %s WHERE %[1]s IS NOT NULL`, column, table))
}

// pairs runs a query of two columns.
func pairs(t testing.TB, conn *pgx.Conn, query string) map[string]string {
	t.Helper()
	found := map[string]string{}
	rows, _ := conn.Query(t.Context(), query, pgx.QueryExecModeSimpleProtocol)
	for rows.Next() {
		found[string(rows.RawValues()[0])] = string(rows.RawValues()[1])
	}
	must(t, rows.Err())
	return found
}

func (p postgresSystem) exec(t testing.TB, statements string) {
	t.Helper()
	conn := p.connect(t)
	_, err := conn.Exec(t.Context(), statements)
	must(t, err, conn.Close(t.Context()))
}

// tamper goes past the sink's triggers, as the restore of a backup does.
func (p postgresSystem) tamper(t testing.TB, statements string) {
	t.Helper()
	p.exec(t, `SET rangefeed.writing = on; `+statements)
}

func (p postgresSystem) drop(t testing.TB, table string) { p.exec(t, `DROP TABLE `+table) }

func (p postgresSystem) spoil(t testing.TB, table string) {
	p.tamper(t, fmt.Sprintf(`DELETE FROM %s WHERE n %% 2 = 0; UPDATE %[1]s SET n = 0, value = '{}' WHERE n %% 3 = 0`, table))
}

func (o openSearchSystem) spoil(t testing.TB, table string) { o.drop(t, table) }

func (p postgresSystem) forget(t testing.TB, _, sink string, partition int) {
	p.exec(t, fmt.Sprintf(`DELETE FROM %s_progress WHERE partition = %d`, sink, partition))
}

func (o openSearchSystem) tablesFlags() []string {
	return []string{"opensearch", "--url", o.URL, "--columns-in-place"}
}

func (o openSearchSystem) cells(t testing.TB, table, column string) map[string]string {
	var page struct {
		Hits struct {
			Hits []struct {
				ID     string                     `json:"_id"`
				Source map[string]json.RawMessage `json:"_source"`
			}
		}
	}
	// The query finds a field only if it is indexed.
	query := fmt.Appendf(nil, `{"size":10000,"query":{"exists":{"field":%q}}}`, column)
	must(t, o.call("POST", "/"+table+"/_refresh", nil, nil), o.call("POST", "/"+table+"/_search", query, &page))
	found := map[string]string{}
	for _, hit := range page.Hits.Hits {
		found[hit.ID] = strings.Trim(string(hit.Source[column]), `"`)
	}
	return found
}

func (o openSearchSystem) deadLetters(t testing.TB, name, table string) []string {
	var document struct{ Rangefeed json.RawMessage }
	must(t, o.call("GET", fmt.Sprintf("/%s-storage/_source/~progress:%s.0", table, name), nil, &document))
	return letterKeys(t, document.Rangefeed)
}

func (o openSearchSystem) drop(t testing.TB, table string) {
	must(t, o.call("DELETE", "/"+table+"-storage", nil, nil))
}

func (o openSearchSystem) forget(t testing.TB, table, sink string, partition int) {
	must(t, o.call("DELETE", fmt.Sprintf("/%s-storage/_doc/~progress:%s.%d", table, sink, partition), nil, nil))
}

// TestContractOfMirrors is what PostgreSQL and OpenSearch promise with a tables file.
func TestContractOfMirrors(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"postgres", "opensearch"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			m, l := systems[kind](t).(mirror), startLab(t)
			run := func(title, name string, story func(*mirrorTrial)) {
				t.Run(title, func(t *testing.T) { story(newMirrorTrial(t, l, m, name)) })
			}
			run("TablesFollowTheStoreThroughKillsAndGainAColumnAndATable", "follow", tablesFollowTheStore)
			run("MisfitStopsTheSinkOrIsSetAsideAndReplayed", "misfit", misfitIsReplayed)
			run("OldValueThatDoesNotFitANewColumnIsNamed", "unfit", oldValueDoesNotFit)
			run("AnotherSinksRowsAreRefused", "taken", anotherSinksRows)
			run("ChildKeysHaveATableOfTheirOwn", "child", childKeys)
			run("ColumnOrUnfinishedTableIsDropped", "dropped", droppedFromAMirror)
			run("ColumnGainsASource", "gained", columnGainsASource)
			run("ProposedFileFitsEveryType", "proposed", proposedFileFits)
		})
	}
}

// A mirrorTrial has the tables NAME_invoices and NAME_loads, of the prefixes NAME/invoice/ and NAME/load/.
type mirrorTrial struct {
	*testing.T
	lab                   *lab
	system                mirror
	name, file            string
	invoices, loads, sink string
	strict                bool // Whether its files leave it to the test to say which fields may be missing.
}

func newMirrorTrial(t *testing.T, l *lab, m mirror, name string) *mirrorTrial {
	return &mirrorTrial{t, l, m, name, filepath.Join(t.TempDir(), "tables.yaml"), name + "_invoices", name + "_loads", name, false}
}

func (t *mirrorTrial) declare(invoiceColumns ...string) {
	file := fmt.Sprintf(`
tables:
  %[1]s_invoices:
    prefix: %[1]s/invoice/
    columns:
      id: bigint from key[1]
      %s
  %[1]s_loads:
    prefix: %[1]s/load/
    columns:
      n: bigint
`, t.name, strings.Join(invoiceColumns, "\n      "))
	if !t.strict {
		file = outside.Sparse(file)
	}
	must(t, os.WriteFile(t.file, []byte(file), 0o600))
}

func (t *mirrorTrial) start(flags ...string) *process {
	return t.lab.rangefeed(t, slices.Concat([]string{"sink"}, t.system.tablesFlags(), flags, []string{
		"--name", t.sink, "--tables", t.file, "--interval", "50ms", "--capture", strings.Join(t.lab.CaptureAddrs(), ","),
	})...)
}

// sync runs the sink until it has all that is committed by now, or fails as expected.
func (t *mirrorTrial) sync(code int, saying string, flags ...string) client.Timestamp {
	t.Helper()
	now := t.lab.now(t)
	t.start(append(flags, "--until", now.String())...).expectExit(t, code, saying)
	return now
}

func (t *mirrorTrial) invoice(id int) string { return fmt.Sprint(t.name, "/invoice/", id) }

// write commits invoices, given as an id and a value each.
func (t *mirrorTrial) write(idsAndValues ...any) {
	writes := map[string]string{}
	for pair := range slices.Chunk(idsAndValues, 2) {
		writes[t.invoice(pair[0].(int))] = pair[1].(string)
	}
	must(t, t.lab.commit(t.Context(), writes))
}

// bill writes, amends or cancels invoices, with their loads, and a key between them that is in neither table.
func (t *mirrorTrial) bill(ids ...int) error {
	random := chance.Of(t)
	writes := map[string]string{}
	for _, id := range ids {
		invoice := fmt.Sprintf(`{"carrier":"c%d", "amount":%d.%02d}`, random.IntN(5), random.Int64N(1e17), random.IntN(100)) // More digits than a float has.
		load := document(random.IntN(1000), 60)
		if random.IntN(5) == 0 {
			invoice, load = "", ""
		}
		writes[t.invoice(id)], writes[fmt.Sprint(t.name, "/load/", id)], writes[fmt.Sprint(t.name, "/junk/", id)] = invoice, load, "junk"
	}
	return t.lab.commit(context.Background(), writes)
}

func (t *mirrorTrial) keepBilling(invoices int) {
	var load sync.WaitGroup
	load.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(2 * time.Millisecond) {
			_ = t.bill(chance.Of(t).IntN(invoices), chance.Of(t).IntN(invoices)) // The store is the judge of what was committed.
		}
	})
	t.Cleanup(load.Wait)
}

// stored returns one field of each of the store's values under NAME/KIND/.
func (t *mirrorTrial) stored(kind, name string, at client.Timestamp) map[string]string {
	found := map[string]string{}
	for key, value := range t.lab.scan(t, t.name+"/"+kind+"/", at) {
		var fields map[string]json.RawMessage
		must(t, json.Unmarshal([]byte(value), &fields))
		found[key] = strings.Trim(string(fields[name]), `"`)
	}
	return found
}

func (t *mirrorTrial) expect(column string, idsAndCells ...any) {
	t.Helper()
	want := map[string]string{}
	for pair := range slices.Chunk(idsAndCells, 2) {
		want[t.invoice(pair[0].(int))] = pair[1].(string)
	}
	sameRows(t, t.system.cells(t, t.invoices, column), want)
}

// acceptRounding lets OpenSearch take cells that these types cannot compare exactly. Its documents still have every digit.
func (t *mirrorTrial) acceptRounding(types map[string]string) {
	if o, ok := t.system.(openSearchSystem); ok {
		o.mapInexactly(t.T, t.invoices, types)
	}
}

func tablesFollowTheStore(t *mirrorTrial) {
	t.acceptRounding(map[string]string{"amount": "double"})
	must(t, t.bill(chance.Of(t).Perm(3000)...))
	halves := []string{"0/2", "1/2"}
	// Lives that grow longer end in the claim, the snapshot, the filling of a new column and the catch-up.
	var flags []string
	var at client.Timestamp
	killAgainAndAgain := func(title string, columns ...string) {
		t.Run(title, func(writing *testing.T) {
			under := *t
			under.T = writing
			under.keepBilling(200)
			for life := 10 * time.Millisecond; life < 1500*time.Millisecond; life += life / 2 {
				sinks := []*process{under.start(append(flags, "--partition", halves[0])...), under.start(append(flags, "--partition", halves[1])...)}
				time.Sleep(life)
				for _, s := range sinks {
					if !s.running() {
						writing.Fatal("the sink has exited")
					}
					s.kill()
				}
			}
		})
		t.sync(0, "", "--partition", halves[0])
		at = t.sync(0, "", "--partition", halves[1])
		for _, column := range columns {
			sameRows(t, t.system.cells(t, t.invoices, column), t.stored("invoice", column, at))
		}
		sameRows(t, t.system.cells(t, t.loads, "n"), t.stored("load", "n", at))
	}
	t.declare("amount: decimal(19,2) not null")
	killAgainAndAgain("AtFirst", "amount")
	t.declare("amount: decimal(19,2) not null", "carrier: text")
	killAgainAndAgain("WithANewColumn", "amount", "carrier")

	// Its prefix is the lowest of all, which in OpenSearch is where a new sink's progress would be.
	must(t, t.lab.commit(t.Context(), numbered(t.name+"/bid/", 0, 3000, 20)))
	t.addTable(fmt.Sprintf("%[1]s_bids: {prefix: %[1]s/bid/, columns: {n: bigint}}", t.name))
	killAgainAndAgain("WithANewTable", "amount")
	sameRows(t, t.system.cells(t, t.name+"_bids", "n"), t.stored("bid", "n", at))

	t.system.spoil(t, t.loads)
	for _, half := range halves {
		t.start("--resend", t.loads, "--partition", half, "--until", "0").expectMended(t)
	}
	flags = []string{"--resend", t.loads, "--resend", t.invoices}
	killAgainAndAgain("SentAgain", "amount", "carrier")
}

// expectMended waits for a partition that sends a table again. Until the last has, the table need not balance.
func (p *process) expectMended(t testing.TB) {
	<-p.exited
	if !strings.Contains(p.output(), "again=true") || !p.cmd.ProcessState.Success() && !strings.Contains(p.output(), "do not add up") {
		t.Fatal(p.output())
	}
}

func (t *mirrorTrial) addTable(line string) {
	file, err := os.ReadFile(t.file)
	must(t, err, os.WriteFile(t.file, fmt.Appendf(file, "  %s\n", outside.Sparse(line)), 0o600))
}

func misfitIsReplayed(t *mirrorTrial) {
	const stays, corrected, cancelled, again, hopeless, inSnapshot = 1, 2, 3, 4, 5, 6
	t.declare("amount: decimal(9,2) from value.total")
	t.write(inSnapshot, `{"total":6.005}`)
	for range 2 { // A restart must not get past it either.
		t.sync(1, `value.total of key "`+t.invoice(inSnapshot)+`" does not fit column `+t.invoices+`.amount`)
	}
	t.sync(0, "", "--dead-letter")
	t.write(stays, `{"total":1.5}`)
	t.write(stays, `{"total":1.005}`, corrected, `{"total":2.005}`, cancelled, `{"total":3.005}`, again, `{"total":4.005}`, hopeless, `{"total":5.00005}`)
	t.write(corrected, `{"total":2.25}`, cancelled, "", again, `{"total":4.015}`)
	t.sync(0, "", "--dead-letter")
	t.expect("amount", stays, "1.50", corrected, "2.25")

	t.declare("amount: decimal(10,3) from value.total")
	for range 3 {
		t.sync(0, "", "--dead-letter=false")
		t.expect("amount", stays, "1.005", corrected, "2.250", again, "4.015", inSnapshot, "6.005")
		sameLines(t.T, t.system.deadLetters(t, t.sink, t.invoices), t.invoice(hopeless))
	}
}

func oldValueDoesNotFit(t *mirrorTrial) {
	t.declare()
	t.write(2, `{"haul": "far"}`, 3, `{"haul":"310"}`)
	t.sync(0, "")
	t.declare("haul: bigint")
	for range 2 {
		t.sync(1, `value.haul of key "`+t.invoice(2)+`" does not fit`)
	}
	if _, closesPeriods := t.system.(postgresSystem); closesPeriods {
		t.sync(1, "nothing has been changed", "--dead-letter")
		t.declare("haul: text")
		t.sync(0, "")
		t.expect("haul", 2, "far", 3, "310")
		return
	}
	t.sync(0, "", "--dead-letter")
	t.expect("haul", 3, "310")
	t.expect("id", 2, "2", 3, "3")
	sameLines(t.T, t.system.deadLetters(t, t.sink, t.invoices), t.invoice(2))
}

func anotherSinksRows(t *mirrorTrial) {
	t.declare()
	t.sync(0, "", "--partition", "0/2")
	t.sink = "newcomer"
	t.sync(1, `is kept by the sink "taken"`) // Though there is no row yet.

	t.sink = t.name
	must(t, t.bill(chance.Of(t).Perm(100)...))
	t.sync(0, "", "--partition", "0/2")
	at := t.sync(0, "", "--partition", "1/2") // Its own other half is welcome.
	sameRows(t, t.system.cells(t, t.loads, "n"), t.stored("load", "n", at))

	t.system.forget(t, t.invoices, t.name, 1)
	t.sync(1, "could stay for ever", "--partition", "1/2")
	t.system.drop(t, t.loads)
	t.sync(1, "is gone", "--partition", "0/2")
	t.system.forget(t, t.invoices, t.name, 0)
	t.sync(1, "could stay for ever")
}

func childKeys(t *mirrorTrial) {
	check := func(code int, saying, file string) {
		t.Helper()
		must(t, os.WriteFile(t.file, []byte("tables:\n"+file), 0o600))
		t.lab.rangefeed(t, "tables", "check", t.file, "--capture", t.lab.CaptureAddrs()[0]).expectExit(t, code, saying)
	}
	const (
		invoices = `  child_invoices: {pattern: "child/invoice/{id}", columns: {id: bigint, amount: "decimal(9,2) from value.amount", due: timestamp, paid: timestamp(ms)}}` + "\n"
		lines    = `  child_lines: {pattern: "child/invoice/{id}/line/{n}", columns: {id: bigint, n: bigint, amount: "decimal(9,2)"}}` + "\n"
		line     = "child/invoice/17/line/1"
	)
	must(t, t.lab.commit(t.Context(), map[string]string{
		t.invoice(17): `{"amount":100,"due":"9999-12-31T23:59:59-05:00","paid":1798761600000}`, line: `{"amount":60}`, "child/other": "x",
	}))
	check(1, `key "`+line+`" fits no table`, invoices)
	check(1, "child_invoices.amount is null in every row", strings.Replace(invoices, "value.amount", "value.amuont", 1)+lines)
	check(1, "child_lines: no key", invoices+strings.Replace(lines, "/line/", "/lines/", 1))
	check(0, "sinks will not read them", invoices+lines)
	t.sync(0, "")
	t.expect("amount", 17, "100.00")
	sameRows(t, t.system.cells(t, "child_lines", "amount"), map[string]string{line: "60.00"})
	if _, isSQL := t.system.(postgresSystem); isSQL {
		t.expect("((paid AT TIME ZONE 'UTC') || ' ' || (due AT TIME ZONE 'UTC'))", 17, "2027-01-01 00:00:00 10000-01-01 04:59:59")
	} else {
		t.expect("paid", 17, "2027-01-01T00:00:00Z")
		t.expect("due", 17, "+10000-01-01T04:59:59Z")
	}

	must(t, t.lab.commit(t.Context(), map[string]string{"child/invoice/017": `{"amount":5}`}))
	t.sync(1, `"017" is another spelling of 17`)
	t.expect("amount", 17, "100.00")
}

func droppedFromAMirror(t *mirrorTrial) {
	t.declare("net: bigint")
	t.write(1, `{"net":1}`, 2, `{"net":20}`)
	t.sync(0, "")
	t.write(2, `{"net":30}`)
	t.declare()
	t.sync(0, "", "--drop", t.invoices+".net")
	if _, isSQL := t.system.(postgresSystem); !isSQL { // A search does not fail on a missing field, and would add up the rest.
		t.expect("net")
	}

	// This comes after the checkpoint, so the table's snapshot is in, and empty.
	must(t, t.lab.commit(t.Context(), map[string]string{"dropped/note/7": "not JSON"}))
	t.addTable("dropped_notes: {prefix: dropped/note/}")
	t.sync(1, "is not JSON")
	t.declare()
	t.addTable(`dropped_memos: {prefix: dropped/note/, value: text, columns: {id: "bigint from key[1]"}}`)
	t.sync(0, "", "--drop", "dropped_notes")
	sameRows(t, t.system.cells(t, "dropped_memos", "id"), map[string]string{"dropped/note/7": "7"})
	t.expect("id", 1, "1", 2, "2")
}

func proposedFileFits(t *mirrorTrial) {
	t.invoices = "proposed_invoice"
	t.acceptRounding(map[string]string{"total_amount": "double", "due": "date"})
	t.write(17, `{"name":"é\\","n":9007199254740993,"ratio":0.123456789,"total":{"amount":-1234567890123456789012.5},`+
		`"paid":true,"due":"2027-01-01T04:00:00.123456+01:00","day":"1969-12-31"}`)
	run := func(code int, saying string, args ...string) {
		t.lab.rangefeed(t, append(args, "--capture", t.lab.CaptureAddrs()[0])...).expectExit(t, code, saying)
	}
	run(0, "pattern: proposed/{part_1}/{id}\n", "tables", "propose")
	t.lab.propose(t, t.file, "--prefix", "proposed/invoice/")
	run(0, "1 of 1 rows fit", "tables", "check", t.file)
	t.sync(0, "")
	want := map[string]string{
		"id": "17", "name": `é\\`, "n": "9007199254740993", "ratio": "0.123456789", "total_amount": "-1234567890123456789012.50",
		"paid": "true", "due": "2027-01-01T03:00:00.123456Z", "day": "1969-12-31",
	}
	if _, isSQL := t.system.(postgresSystem); isSQL {
		maps.Copy(want, map[string]string{"name": `é\`, "(due AT TIME ZONE 'UTC')": "2027-01-01 03:00:00.123456"})
		delete(want, "due")
	}
	for column, cell := range want {
		t.expect(column, 17, cell)
	}
	t.write(18, `{"name":"","n":1,"ratio":1,"total":{"amount":1},"paid":"later"}`)
	run(1, `value.paid of key "proposed/invoice/18"`, "tables", "check", t.file)
}
