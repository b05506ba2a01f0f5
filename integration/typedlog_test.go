//go:build integration

package integration

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/big"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/lab/chance"
)

// everyType is a table with a column of each type, and everyValue a row that is awkward for each.
const (
	everyType = `
tables:
  t:
    prefix: t/
    columns:
      id: bigint from key[1]
      name: text null
      n: bigint null
      ratio: double null
      small: decimal(4,2) null
      money: decimal(18,2) null
      wide: decimal(38,10) null
      paid: boolean null
      due: timestamp null
      day: date null
      extra: json null
`
	everyValue = `{"name":"é\"","n":9007199254740993,"ratio":0.1,"small":-0.5,"money":"-9999999999999999.99",` +
		`"wide":-1234567890123456789012345678.0123456789,"paid":true,"due":"2027-01-01T04:00:00.123456+01:00","day":"1969-12-31","extra":{"a": [1]}}`
)

// A typedLog is a system that keeps every change, for the tables invoices and loads.
type typedLog interface {
	system
	// tableFlags is flags, for a sink that is also given a tables file.
	tableFlags(name string) []string
	// readTables is read, for both tables together. A row may have been sent again so many times.
	readTables(t testing.TB, name string, resends int) contents
	// column returns a column of the current state as text, by key, without its nulls.
	column(t testing.TB, name, table, column string) map[string]string
	// total sums a column of the current state, as a reader that is told nothing of keys would.
	total(t testing.TB, name, table, column string) *big.Rat
}

var typedLogs = map[string]func(testing.TB) typedLog{
	"parquet":        func(t testing.TB) typedLog { d := startDirectory(t); return warehouse{d, d.local} },
	"parquet-s3":     func(t testing.TB) typedLog { s := startS3(t); return warehouse{s, s.local} },
	"kafka":          func(t testing.TB) typedLog { return startKafka(t, false) },
	"kafka-debezium": func(t testing.TB) typedLog { return startKafka(t, true) },
}

// TestContractOfTypedLogs is what Parquet and Kafka promise with a tables file.
func TestContractOfTypedLogs(t *testing.T) {
	t.Parallel()
	for kind, start := range typedLogs {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			s, l := start(t), startLab(t)
			run := func(title, name string, story func(*typedTrial)) {
				t.Run(title, func(t *testing.T) {
					story(&typedTrial{T: t, lab: l, system: s, name: name, file: filepath.Join(t.TempDir(), "tables.yaml")})
				})
			}
			run("TablesMoveTogetherThroughKillsAndGainAColumnAndATable", "together", tablesMoveTogether)
			run("MisfitStopsTheSinkOrIsSetAside", "misfit", misfitInALog)
			run("ColumnOrUnfinishedTableIsDropped", "dropped", droppedFromALog)
			run("RunningPartitionWithAnOlderFileStops", "older", olderPartitionOfALog)
			run("AnotherSinksOutputIsRefused", "taken", anotherSinksLog)
		})
	}
}

type typedTrial struct {
	*testing.T
	lab        *lab
	system     typedLog
	name, file string
	from       client.Timestamp
	moved      string // Follows the name of the invoices' topic.
}

func (t *typedTrial) declare(invoiceColumns string) {
	must(t, os.WriteFile(t.file, []byte(outside.Sparse(fmt.Sprintf(`
tables:
  invoices: {prefix: %[1]s/invoice/, topic: %[1]s-invoices%[3]s, columns: {id: "bigint from key[1]", %[2]s}}
  loads: {prefix: %[1]s/load/, topic: %[1]s-loads}
`, t.name, invoiceColumns, t.moved))), 0o600))
}

func (t *typedTrial) startAs(name string, flags ...string) *process {
	return t.lab.rangefeed(t, slices.Concat([]string{"sink"}, t.system.tableFlags(t.name), flags, []string{
		"--name", name, "--tables", t.file, "--interval", "50ms", "--capture", strings.Join(t.lab.CaptureAddrs(), ","), "--snapshot", "--from", t.from.String(),
	})...)
}

func (t *typedTrial) startWith(file string) *process {
	other := *t
	other.file = file
	return other.start()
}

func (t *typedTrial) start(flags ...string) *process { return t.startAs(t.name, flags...) }

// bill changes an invoice, its load, and a key between them that is in neither table.
func (t *typedTrial) bill(ids ...int) error {
	random := chance.Of(t)
	writes := map[string]string{}
	for _, id := range ids {
		invoice := fmt.Sprintf(`{"amount":%d.%02d,"carrier":"c%d"}`, random.Int64N(1e17), random.IntN(100), random.IntN(9)) // More digits than a float has.
		if random.IntN(10) == 0 {
			invoice = ""
		}
		writes[fmt.Sprint(t.name, "/invoice/", id)], writes[fmt.Sprint(t.name, "/load/", id)], writes[fmt.Sprint(t.name, "/junk/", id)] = invoice, document(id, 60), "junk"
	}
	return t.lab.commit(context.Background(), writes)
}

// compare holds the destination to the store at until, and returns the store's invoices.
func (t *typedTrial) compare(until client.Timestamp, resends int) map[string]string {
	t.Helper()
	invoices, all := t.lab.scan(t, t.name+"/invoice/", until), t.lab.scan(t, t.name+"/load/", until)
	maps.Copy(all, invoices)
	audit, err := t.lab.feed.Audit(t.Context(), t.from, until, client.Keys{Prefixes: [][]byte{[]byte(t.name + "/invoice/"), []byte(t.name + "/load/")}})
	must(t, err)
	got := t.system.readTables(t, t.name, resends)
	sameRows(t, got.rows, all)
	if *got.log != audit || audit.Count == 0 {
		t.Fatalf("the destination's changes add up to %+v, and the stores' to %+v", *got.log, audit)
	}
	return invoices
}

func field(t testing.TB, rows map[string]string, name string) map[string]string {
	values := map[string]string{}
	for key, value := range rows {
		var fields map[string]json.RawMessage
		must(t, json.Unmarshal([]byte(value), &fields))
		values[key] = strings.Trim(string(fields[name]), `"`)
	}
	return values
}

func tablesMoveTogether(t *typedTrial) {
	const invoices, busy = 5000, 200
	must(t, t.bill(chance.Of(t).Perm(invoices)...))
	t.from = t.lab.now(t)
	ctx, stop := context.WithCancel(t.Context())
	var load sync.WaitGroup
	load.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
			_ = t.bill(chance.Of(t).IntN(busy), chance.Of(t).IntN(busy)) // The store is the judge of what was committed.
		}
	})
	defer load.Wait()
	defer stop()
	// Lives that grow longer end in the claim, the snapshot, the filling of the new column and the catch-up.
	killAgainAndAgain := func(flags ...string) client.Timestamp {
		for life := 10 * time.Millisecond; life < time.Second; life += life / 3 {
			s := t.start(flags...)
			time.Sleep(life)
			if !s.running() {
				t.Fatal("the sink has exited")
			}
			s.kill()
		}
		until := t.lab.now(t)
		t.start("--until", until.String()).expectExit(t, 0, "")
		return until
	}
	t.declare(`amount: "decimal(19,2) not null"`)
	stored := t.compare(killAgainAndAgain(), 0)
	sameRows(t, t.system.column(t, t.name, "invoices", "amount"), field(t, stored, "amount"))

	t.declare(`amount: "decimal(19,2) not null", carrier: text, again: "decimal(19,2) from value.amount"`)
	stored = t.compare(killAgainAndAgain(), 1)
	sameRows(t, t.system.column(t, t.name, "invoices", "amount"), field(t, stored, "amount"))
	sameRows(t, t.system.column(t, t.name, "invoices", "carrier"), field(t, stored, "carrier"))
	t.expectTable("invoices", "again", field(t, stored, "amount"))

	// The keys between the two tables become a third, whose prefix the sink has never read.
	file, err := os.ReadFile(t.file)
	must(t, err, os.WriteFile(t.file, fmt.Appendf(file, "  junk: {prefix: %[1]s/junk/, topic: %[1]s-junk, value: text, columns: {id: \"bigint from key[1]\"}}\n", t.name), 0o600))
	until := killAgainAndAgain()
	t.expectTable("junk", "id", t.ids("junk", until))
	must(t, os.WriteFile(t.file+".old", file, 0o600))
	t.startWith(t.file+".old").expectExit(t, 1, "the destination has the table junk")

	// Twice at one checkpoint, and then through kills.
	for range 2 {
		t.start("--until", until.String(), "--resend", "invoices").expectExit(t, 0, "again=true")
	}
	t.expectTable("invoices", "amount", field(t, t.lab.scan(t, t.name+"/invoice/", until), "amount"))
	until = killAgainAndAgain("--resend", "invoices", "--resend", "junk")
	t.expectTable("invoices", "amount", field(t, t.lab.scan(t, t.name+"/invoice/", until), "amount"))
	t.expectTable("junk", "id", t.ids("junk", until))
}

func (t *typedTrial) ids(kind string, at client.Timestamp) map[string]string {
	ids := t.lab.scan(t, t.name+"/"+kind+"/", at)
	for key := range ids {
		ids[key] = path.Base(key)
	}
	return ids
}

// expectTable holds a column of numbers to the store's, and its total too, which a row that is counted twice would spoil.
func (t *typedTrial) expectTable(table, column string, want map[string]string) {
	t.Helper()
	sameRows(t, t.system.column(t, t.name, table, column), want)
	total := new(big.Rat)
	for _, text := range want {
		total.Add(total, number(text))
	}
	if got := t.system.total(t, t.name, table, column); got.Cmp(total) != 0 {
		t.Fatalf("%s.%s adds up to %s, and in the store to %s", table, column, got.FloatString(2), total.FloatString(2))
	}
}

// number reads a null as zero.
func number(text string) *big.Rat {
	n, _ := new(big.Rat).SetString(text)
	return cmp.Or(n, new(big.Rat))
}

func misfitInALog(t *typedTrial) {
	t.from = t.lab.now(t)
	t.declare(`amount: "decimal(9,2)"`)
	good, bad, later := t.name+"/invoice/1", t.name+"/invoice/2", t.name+"/invoice/3"
	must(t, t.lab.commit(t.Context(), map[string]string{good: `{"amount":1.25}`, bad: `{"amount":12.505}`}))
	until := t.lab.now(t)
	for range 2 { // A restart must not get past it either.
		t.start("--until", until.String()).expectExit(t, 1, `value.amount of key "`+bad+`" does not fit column invoices.amount`)
	}
	t.start("--until", until.String(), "--dead-letter").expectExit(t, 0, "")
	sameLines(t.T, t.system.deadLetters(t, t.name, "invoices"), bad)
	t.lab.expectStatus(t, t.name+` .*DEAD LETTERS OUTSTANDING: 1`)
	sameRows(t, t.system.column(t, t.name, "invoices", "amount"), map[string]string{good: "1.25"})

	_, keepsMisfits := t.system.(warehouse)
	if keepsMisfits {
		t.compare(until, 0)
		if got := t.system.column(t, t.name, "invoices", "misfit"); len(got) != 1 || !strings.Contains(got[bad], "12.505 has more than 2 digits") {
			t.Errorf("the misfits are %v", got)
		}
	}

	// The change that corrects a misfit has that as its previous value.
	must(t, t.lab.commit(t.Context(), map[string]string{later: `{"amount":0.001}`}))
	t.start("--until", t.lab.now(t).String(), "--dead-letter").expectExit(t, 0, "")
	must(t, t.lab.commit(t.Context(), map[string]string{later: `{"amount":3}`}))
	until = t.lab.now(t)
	t.start("--until", until.String()).expectExit(t, 0, "")

	sameLines(t.T, t.system.deadLetters(t, t.name, "invoices"), bad)

	t.declare(`amount: "decimal(10,3)"`)
	widen, want := []string{"--until", until.String()}, map[string]string{good: "1.25", bad: "12.505", later: "3.00"}
	if k, ok := t.system.(kafkaSystem); ok && k.debezium {
		t.start(widen...).expectExit(t, 1, "move the table to a new topic")
		t.move(k)
		t.declare(`amount: "decimal(10,3)"`)
		widen, want[good], want[later] = append(widen, "--resend=invoices"), "1.250", "3.000"
	}
	t.start(widen...).expectExit(t, 0, "")
	sameLines(t.T, t.system.deadLetters(t, t.name, "invoices"))
	t.declare(`amount: "decimal(9,2)"`)
	t.start("--until", until.String(), "--dead-letter").expectExit(t, 1, "could change answers")
	t.declare(`amount: "decimal(10,3)"`)
	if keepsMisfits {
		want[good], want[later] = "1.250", "3.000"
		t.compare(until, 0)
		sameRows(t, t.system.column(t, t.name, "invoices", "misfit"), nil)
	}
	sameRows(t, t.system.column(t, t.name, "invoices"+t.moved, "amount"), want)
}

// move deletes the invoices' topic. The next file gives them another.
func (t *typedTrial) move(k kafkaSystem) {
	k.deleteTopics(t, t.name+"-invoices", t.name+"-invoices.checkpoints")
	t.moved = "2"
}

func droppedFromALog(t *typedTrial) {
	sync := func(code int, saying string, flags ...string) {
		t.Helper()
		t.start(append(flags, "--until", t.lab.now(t).String())...).expectExit(t, code, saying)
	}
	declareWith := func(table, settings string) {
		t.declare(`amount: "decimal(9,2)"`)
		file, err := os.ReadFile(t.file)
		must(t, err, os.WriteFile(t.file, fmt.Appendf(file, "  %s: {prefix: dropped/note/, topic: dropped-%[1]s, %s}\n", table, settings), 0o600))
	}
	must(t, t.lab.commit(t.Context(), map[string]string{
		"dropped/invoice/1": `{"amount":1,"net":1}`, "dropped/invoice/2": `{"amount":20,"net":20}`, "dropped/note/7": "not JSON",
	}))
	t.from = t.lab.now(t)
	t.declare(`amount: "decimal(9,2)", net: bigint`)
	sync(0, "")
	must(t, t.lab.commit(t.Context(), map[string]string{"dropped/invoice/2": `{"amount":30,"net":30}`}))
	t.declare(`amount: "decimal(9,2)"`)
	sync(0, "", "--drop", "invoices.net")
	if _, isTopic := t.system.(kafkaSystem); isTopic { // Its readers take a missing field for null, and would add up the rest.
		sameRows(t, t.system.column(t, t.name, "invoices", "net"), nil)
	}

	declareWith("notes", "value: json")
	sync(1, "is not JSON")
	declareWith("memos", `value: text, columns: {id: "bigint from key[1]"}`)
	sync(1, "--drop notes")
	sync(0, "", "--drop", "notes")
	sync(0, "")
	t.expectTable("memos", "id", map[string]string{"dropped/note/7": "7"})
	t.expectTable("invoices", "amount", map[string]string{"dropped/invoice/1": "1.00", "dropped/invoice/2": "30.00"})
}

func olderPartitionOfALog(t *typedTrial) {
	t.declare(`amount: "decimal(19,2)"`)
	must(t, t.bill(1, 2, 3, 4, 5, 6, 7, 8))
	t.from = t.lab.now(t)
	running := t.start("--partition", "1/2")
	t.lab.waitForAck(t, t.name+".1", t.lab.now(t), running)
	t.declare(`amount: "decimal(19,2)", carrier: text`)
	t.start("--partition", "0/2", "--until", t.lab.now(t).String()).expectExit(t, 0, "")
	running.expectExit(t, 1, "invoices.carrier")
}

func anotherSinksLog(t *typedTrial) {
	t.declare(`amount: "decimal(19,2)"`)
	t.from = t.lab.now(t)
	must(t, t.bill(1, 2, 3, 4, 5, 6, 7, 8))
	until := t.lab.now(t)
	flags := []string{"--until", until.String(), "--partition"}
	t.start(append(flags, "0/2")...).expectExit(t, 0, "")
	t.startAs("newcomer", "--until", until.String()).expectExit(t, 1, "another sink")
	t.start(append(flags, "1/3")...).expectExit(t, 1, "load a new")
	t.start(append(flags, "1/2")...).expectExit(t, 0, "") // Its own other half is welcome.
	t.compare(until, 0)
}
