//go:build integration

package integration

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/rangefeed/rangefeed/integration/outside"
)

func TestCuredLettersLeaveRoomForThoseOfALoad(test *testing.T) {
	test.Parallel()
	const mostLetters = 1000
	t := newLedger(test, startLab(test), startPostgres(test), "crowded")
	must(t, t.lab.commit(t.Context(), map[string]string{"crowded/trip/1": `{"miles":"far"}`}))
	t.begin()
	var misfits []any
	for id := range mostLetters {
		misfits = append(misfits, 100+id, invoiceOf("1.005"))
	}
	t.write(misfits...)
	t.sync(0, "a dead letter", "--dead-letter")

	t.widen()
	t.addTable(`crowded_trips: {prefix: crowded/trip/, columns: {miles: bigint}}`)
	t.sync(0, "", "--dead-letter")
	t.expectAnswer("1", `SELECT count(*) FROM @_dead_letters`)
}

// The long rows part the last misfit from the others, so that those are committed before the first start stops.
func TestCuredLettersOfASnapshotLeaveRoomForItsRest(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "halted")
	var misfits []any
	for id := 1000; id < 2000; id++ {
		misfits = append(misfits, id, invoiceOf("1.005"))
	}
	t.write(misfits...)
	for id := 20; id < 28; id++ {
		t.write(id, `{"amount":1,"notes":"`+strings.Repeat("x", 400<<10)+`"}`)
	}
	t.write(3, invoiceOf("0.12345"))
	t.sync(1, "as many dead letters as it may", "--dead-letter")
	t.widen()
	t.sync(0, "", "--dead-letter")
	t.expectAnswer("1", `SELECT count(*) FROM @_dead_letters`)
	t.write(3, "")
	t.sync(0, "discarding", "--discard", t.invoice(3))
	t.expectAnswer("1013", stateTotal, t.closeOne())
}

func TestCuredLettersGetANewColumnOnceInKafka(test *testing.T) {
	test.Parallel()
	k := startKafka(test, true)
	t := &typedTrial{T: test, lab: startLab(test), system: k, name: "cured", file: filepath.Join(test.TempDir(), "tables.yaml")}
	sync := func() { t.start("--dead-letter", "--until", t.lab.now(t).String()).expectExit(t, 0, "") }
	t.declare("at: timestamp")
	writes := map[string]string{"cured/invoice/15": `{"miles":"far"}`}
	for id := 1000; id < 2000; id++ {
		writes[fmt.Sprint("cured/invoice/", id)] = `{"at":1,"miles":1}`
	}
	must(t, t.lab.commit(t.Context(), writes))
	t.from = t.lab.now(t)
	sync()
	t.declare(`at: "timestamp(s)", miles: bigint`)
	sync()
	sameLines(test, k.deadLetters(t, t.name, ""), "cured/invoice/15")
	var rows, miles int
	k.consume(t, "cured-invoices", func(r *kgo.Record) {
		var envelope struct {
			Payload struct{ Before, After *struct{ Miles int } }
		}
		must(t, json.Unmarshal(r.Value, &envelope))
		if before := envelope.Payload.Before; before != nil {
			rows, miles = rows-1, miles-before.Miles
		}
		rows, miles = rows+1, miles+envelope.Payload.After.Miles
	})
	if rows != 1001 || miles != 1000 {
		t.Errorf("a reader counts %d rows of 1001, and %d miles of 1000", rows, miles)
	}
}

func TestCuredLettersLeaveRoomForThoseOfAFillInParquet(t *testing.T) {
	t.Parallel()
	curedLettersAndAFill(t, "parquet", "--to", t.TempDir())
}

func curedLettersInOpenSearch(t *testing.T, o openSearchSystem) {
	curedLettersAndAFill(t, "opensearch", "--url", o.URL, "--columns-in-place")
	o.expectCounts(t, "filled_invoices", map[string]int{"amount:1.005 AND miles:1": 1000, "*:*": 1001})
}

func curedLettersAndAFill(t *testing.T, kind string, flags ...string) {
	l, dir := startLab(t), t.TempDir()
	sync := func(columns string) {
		file := filepath.Join(dir, "tables.yaml")
		must(t, os.WriteFile(file, []byte(outside.Sparse(`tables: {filled_invoices: {prefix: filled/invoice/, columns: {`+columns+`}}}`)), 0o600))
		l.rangefeed(t, append([]string{
			"sink", kind, "--name", "filled", "--tables", file, "--dead-letter",
			"--capture", l.CaptureAddrs()[0], "--until", l.now(t).String(),
		}, flags...)...).expectExit(t, 0, "")
	}
	writes := map[string]string{"filled/invoice/15": `{"amount":1,"miles":"far"}`}
	for id := 1000; id < 2000; id++ {
		writes[fmt.Sprint("filled/invoice/", id)] = `{"amount":1.005,"miles":1}`
	}
	must(t, l.commit(t.Context(), writes))
	sync(`amount: "decimal(12,2)"`)
	sync(`amount: "decimal(13,3)", miles: bigint`)
}
