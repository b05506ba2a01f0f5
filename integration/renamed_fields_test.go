//go:build integration

package integration

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

func TestRenamedFields(t *testing.T) {
	t.Parallel()
	l, p := startLab(t), startPostgres(t)
	run := func(title, name string, story func(billingTrial)) {
		t.Run(title, func(t *testing.T) {
			t.Parallel()
			trial := newLedger(t, l, p, name)
			trial.strict = true
			trial.declare("carrier: text", "amount: decimal(12,2)")
			story(trial)
		})
	}
	for name, c := range map[string]struct{ column, old, renamed, source string }{
		"plain":    {`amount: decimal(12,2)`, `{"amount":N}`, `{"total":N}`, "value.total"},
		"required": {`amount: decimal(12,2) not null`, `{"amount":N}`, `{"total":N}`, "value.total"},
		"cents":    {`amount: bigint`, `{"amount":N}`, `{"amount":null,"cents":N}`, "value.cents"},
		"nested":   {`amount: decimal(12,2) from value.due.net`, `{"due":{"net":N}}`, `{"owed":{"net":N}}`, "value.owed.net"},
	} {
		run("TheAdviceLeadsToTheRightBill/"+name, name, func(t billingTrial) { adviceLeadsToTheRightBill(t, c.column, c.old, c.renamed, c.source) })
	}
	run("ANewKeyIsNotLeftOutOfAnOptionalColumn", "optional", func(t billingTrial) { newKeyWithARenamedField(t, "amount: decimal(12,2) null") })
	run("AColumnWithNullsKeepsEachKeysValue", "sparse", sparseColumnKeepsValues)
	run("ATableThatBeganEmptyIsGuardedFromItsFirstRow", "fresh", func(t billingTrial) {
		before := t.closeOne()
		t.write(1, `{"amount":1}`)
		t.sync(1, `write "null" after the type of carrier`)
		t.declare("carrier: text null", "amount: decimal(12,2)")
		t.write(2, `{"total":20}`)
		t.sync(1, "if the field has been renamed")
		t.declare("carrier: text null", "amount: decimal(12,2) from value.total or value.amount")
		t.expectBilledSince(before, "21")
	})
	run("LettersHoldThePeriodUntilTheColumnHasBothSources", "lettered", renamedIntoLetters)
	run("ASourceThatWouldChangeAClosedBillIsRefused", "restated", sourceThatChangesAClosedBill)
	run("ATableWithoutHistoryGainsASource", "mirrored", func(t billingTrial) {
		sync := func() { t.startWithoutHistory("--until", t.lab.now(t).String()).expectExit(t, 0, "") }
		t.declare("amount: decimal(12,2) null")
		t.declareUnused("[value.total]")
		t.write(1, `{"amount":1}`, 2, `{"total":20}`)
		sync()
		t.declare("amount: decimal(12,2) from value.total or value.amount")
		sync()
		t.expect("amount", 1, "1.00", 2, "20.00")
		sync()
	})
}

// billedSince returns the sum of the bills of the periods after one.
func (t billingTrial) billedSince(end time.Time) string {
	return t.answer(`SELECT trim_scale(coalesce(sum(coalesce(amount, 0) - coalesce(before_amount, 0)), 0))
		FROM @_closed_periods, @_invoices_in_period(period_end) WHERE period_end > $1`, end)
}

func (t billingTrial) expectBilledSince(end time.Time, want string, flags ...string) {
	t.Helper()
	t.endPeriod()
	t.sync(0, "", flags...)
	if got := t.billedSince(end); got != want {
		t.Fatalf("the bills come to %s, want %s", got, want)
	}
}

func adviceLeadsToTheRightBill(t billingTrial, column, old, renamed, source string) {
	with := func(value, amount string) string { return strings.Replace(value, "N", amount, 1) }
	t.declare(column)
	t.write(1, with(old, "1000"), 2, with(old, "500"))
	before := t.closeOne()
	t.write(3, with(renamed, "700")) // A new key has no previous version that would show it.
	t.write(1, with(renamed, "1000"))
	t.endPeriod()
	s := t.start("--until", t.lab.now(t).String())
	s.expectExit(t, 1, "if the field has been renamed")
	if !strings.Contains(s.output(), t.invoice(3)) {
		t.Errorf("the sink does not name the first key: %s", s.output())
	}
	advice := regexp.MustCompile(`both names \((.*? or [\w.]+)\)`).FindStringSubmatch(s.output())
	t.declare(strings.Replace(advice[1], "value.NEW_NAME", source, 1))
	t.expectBilledSince(before, "700")
	t.expectAnswer("1500", `SELECT trim_scale(sum(amount)) FROM @_invoices_as_of($1)`, before)
	t.declare(column)
	t.sync(1, "if this tables file is an old one")
}

func sparseColumnKeepsValues(t billingTrial) {
	t.write(1, invoiceOf("1"), 2, `{"carrier":"acme"}`)
	t.sync(1, `write "null" after the type of amount`) // In the first load.
	t.declare("carrier: text", "amount: decimal(12,2) null")
	before := t.closeOne()
	t.write(3, `{"carrier":"acme"}`)
	t.write(3, invoiceOf("300"))
	t.expectBilledSince(before, "300")

	t.declare("carrier: text", "amount: decimal(12,2)")
	t.write(4, invoiceOf("4000"))
	t.write(4, `{"carrier":"acme"}`) // Both versions are in one chunk.
	t.write(1, `{"carrier":"acme"}`)
	t.sync(1, `write "null" after the type of amount`)
	t.declare("carrier: text", "amount: decimal(12,2) null")
	t.expectBilledSince(before, "299")
	t.write(5, `{"amount":5}`)
	t.sync(1, "does not fit column sparse_invoices.carrier")
}

func newKeyWithARenamedField(t billingTrial, column string) {
	declare := func(sources, unused string) {
		t.declare("carrier: text", column+sources)
		t.declareUnused(unused)
	}
	declare("", "[value.net]")
	t.write(1, invoiceOf("1"), 2, `{"carrier":"acme","net":5}`)
	before := t.closeOne()
	t.write(4, `{"carrier":"acme","net":6,"note":"a draft"}`) // The second is no number.
	t.write(5, `{"carrier":"acme","amount":20,"due":{"total":20}}`)
	t.expectBilledSince(before, "20")
	t.write(3, `{"carrier":"acme","net":1,"due":{"total":"300"}}`)
	end := t.endPeriod()
	t.sync(1, "the value has value.due.total, which no column reads, so a sum may lack it; if the field has been renamed")
	if !t.lastClosed().Before(end) {
		t.Fatalf("the period has closed with a bill of %s, and lacks the invoice of 300", t.billedSince(before))
	}
	const both = " from value.amount or value.due.total"
	declare(both, "[value.net]")
	t.expectBilledSince(before, "320")

	t.write(6, `{"carrier":"acme","miles":7,"stops":[{"lat":1},{"lat":2}]}`)
	t.sync(1, `"unused: [value.net, value.miles, value.stops.lat]"`)
	declare(both, "[value.miles, value.stops]")
	t.expectBilledSince(before, "320")
}

// declareUnused adds a list to the table of invoices, until the next declare.
func (t billingTrial) declareUnused(list string) {
	text, err := os.ReadFile(t.file)
	must(t, err, os.WriteFile(t.file, []byte(strings.Replace(string(text), "    columns:", "    unused: "+list+"\n    columns:", 1)), 0o600))
}

func renamedIntoLetters(t billingTrial) {
	t.write(1, invoiceOf("1000"))
	before := t.closeOne()
	t.write(1, `{"carrier":"acme","total":1100}`, 2, `{"carrier":"acme","total":20}`, 3, invoiceOf("3"))
	end := t.endPeriod()
	t.write(1, invoiceOf("1200"))
	for range 2 { // The second start offers them again.
		t.start("--dead-letter", "--until", t.lab.now(t).String()).expectExit(t, 0, "")
		t.expectNoAnswer(t.invoices, end, "2 dead letters")
	}
	t.declare("carrier: text", "amount: decimal(12,2) from value.total or value.amount")
	t.expectBilledSince(before, "223")
	t.expectAnswer("1123", `SELECT trim_scale(sum(amount)) FROM @_invoices_as_of($1)`, end)
}

func sourceThatChangesAClosedBill(t billingTrial) {
	before := t.closeOne()
	t.write(1, `{"carrier":"acme","amount":100,"total":119}`)
	t.expectBilledSince(before, "100")
	t.write(2, `{"carrier":"acme","total":20}`)
	t.declare("carrier: text", "amount: decimal(12,2) from value.total or value.amount")
	t.sync(1, "put the new source last")
	t.declare("carrier: text", "amount: decimal(13,3) from value.amount or value.total")
	t.expectBilledSince(before, "120")

	t.declare("carrier: text", "amount: decimal(13,3) null from value.amount or value.total")
	t.declareUnused("[value.due]")
	t.write(3, `{"carrier":"acme","due":3}`)
	t.expectBilledSince(before, "120")
	t.declare("carrier: text", "amount: decimal(13,3) null from value.amount or value.total or value.due")
	t.sync(1, "add a column with a new name")
	t.declare("carrier: text", "amount: decimal(13,3) null from value.amount or value.total", "owed: decimal(13,3) from value.amount or value.total or value.due")
	t.expectBilledSince(before, "120")
	t.expectAnswer("123", `SELECT trim_scale(sum(owed)) FROM @_invoices_as_of($1)`, t.lastClosed())
}

// columnGainsASource is a story of TestContractOfMirrors.
func columnGainsASource(t *mirrorTrial) {
	t.declare("miles: bigint")
	t.write(1, `{"miles":1}`, 2, `{"distance":20}`)
	t.sync(0, "", "--partition", "0/2")
	t.sync(0, "", "--partition", "1/2")
	t.declare("miles: bigint from value.distance or value.miles")
	t.write(3, `{"distance":300,"miles":3}`)
	t.sync(0, "", "--partition", "0/2")
	o, searches := t.system.(openSearchSystem)
	if searches { // The other partition has yet to fill the column in again.
		o.expectFailures(t.T, t.invoices, `{"range":{"miles":{"gt":0}}}`)
	}
	t.sync(0, "", "--partition", "1/2")
	t.expect("miles", 1, "1", 2, "20", 3, "300")
	if searches {
		o.expectCounts(t.T, t.invoices, map[string]int{"miles:>0": 3})
	}
}

func TestAReadersSumFollowsAColumnThatGainsASourceInKafka(test *testing.T) {
	test.Parallel()
	k := startKafka(test, true)
	t := &typedTrial{T: test, lab: startLab(test), system: k, name: "gained", file: filepath.Join(test.TempDir(), "tables.yaml")}
	sync := func(columns string, writes map[string]string) {
		t.declare(columns)
		must(t, t.lab.commit(t.Context(), writes))
		if t.from == 0 {
			t.from = t.lab.now(t)
		}
		t.start("--until", t.lab.now(t).String()).expectExit(t, 0, "")
	}
	sync(`miles: bigint`, map[string]string{"gained/invoice/1": `{"miles":1}`, "gained/invoice/2": `{"distance":20}`, "gained/invoice/3": `{"miles":300,"distance":300}`})
	sync(`miles: bigint from value.distance or value.miles`, map[string]string{"gained/invoice/2": `{"distance":4000}`})
	var rows, miles int
	k.consume(t, "gained-invoices", func(r *kgo.Record) {
		var envelope struct {
			Payload struct{ Before, After *struct{ Miles int } }
		}
		must(t, json.Unmarshal(r.Value, &envelope))
		if before := envelope.Payload.Before; before != nil {
			rows, miles = rows-1, miles-before.Miles
		}
		rows, miles = rows+1, miles+envelope.Payload.After.Miles
	})
	if rows != 3 || miles != 4301 {
		t.Errorf("a reader counts %d rows of 3, and %d miles of 4301", rows, miles)
	}
}
