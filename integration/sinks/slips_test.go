//go:build integration

package sinks

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/integration/outside"
)

// books is a ledger that its operator starts again and again.
type books struct {
	lab
	t      *testing.T
	url    string
	secret string // As a flag.
}

func startBooks(t *testing.T) books {
	t.Parallel()
	return books{startLab(t), t, outside.StartPostgres(t).URL, maskKey}
}

func (b books) args(tables string, flags ...string) []string {
	return append([]string{"postgres", "--name=books", b.secret, "--url", b.url, "--history", "--period=1s", "--tables", tablesFile(b.t, "tables: {"+tables+"}")}, flags...)
}

// run goes on until the present period is over.
func (b books) run(tables string, flags ...string) process {
	return b.start(b.t, append(b.args(tables, "--until", b.now(b.t).Add(time.Second).String()), flags...)...)
}

func (b books) check(query, want string) error {
	var got string
	conn := connect(b.t, b.url)
	defer conn.Close(b.t.Context())
	if err := conn.QueryRow(b.t.Context(), "SELECT concat(("+query+"))").Scan(&got); err != nil || got != want {
		return errors.Join(err, fmt.Errorf("%s gives %q, want %q", query, got, want))
	}
	return nil
}

func TestAMisspeltFieldIsRefusedBeforeAnythingIsSent(t *testing.T) {
	b := startBooks(t)
	b.commit(t, "load/1", `{"miles":1}`, "load/2", `{"phone":"SECRET","status":"open","stops":[1,2]}`)
	for rules, refusal := range map[string]string{
		`omit: [value.fone]`:             "no row has value.fone",
		`mask: {value.Phone: stars}`:     "no row has value.Phone",
		`where: value.stauts != "draft"`: "no row has value.stauts",
		`where: "value.stops[1] == 1"`:   "get(value.stops, 1) for the second",
	} {
		b.run(`loads: {prefix: load/, `+rules+`}`).exits(1, refusal)
	}
	b.run(`loads: {prefix: load/, omit: [value.phone], where: "get(value.stops, 1) == 2", optional: [value.stops]}`).exits(0, "")
	must(t, b.check(`SELECT value FROM loads`, `{"stops": [1, 2], "status": "open"}`))
}

func TestATableThatBeganEmptyHasItsSpellingCheckedAtItsFirstValue(t *testing.T) {
	b := startBooks(t)
	const misspelt = `loads: {prefix: load/, omit: [value.fone, value.card]}`
	b.run(misspelt).exits(0, "")
	b.commit(t, "load/0", "")
	b.run(misspelt).exits(0, "")
	b.commit(t, "load/1", `{"phone":"SECRET","miles":1}`)
	b.run(misspelt).exits(1, "optional: [value.card, value.fone]")
	b.run(`loads: {prefix: load/, omit: [value.phone, value.card]}`).exits(1, "optional: [value.card]")
	b.run(`loads: {prefix: load/, omit: [value.phone, value.card], optional: [value.card]}`).exits(0, "")
	must(t, b.check(`SELECT value FROM loads`, `{"miles": 1}`), b.check(`SELECT strpos(schema_to_xml('public', true, true, '')::text, 'SECRET')`, "0"))
}

func TestBillingGoesOnAfterAFilteredTableIsDropped(t *testing.T) {
	b := startBooks(t)
	const (
		loads = `loads: {prefix: load/}`
		fees  = loads + `, fees: {prefix: fee/, where: value.status == "Final"}`
	)
	const final = loads + `, final_fees: {prefix: fee/, where: value.status == "final"}`
	change := func() {
		for i := range 8 {
			b.commit(t, fmt.Sprint("fee/", i), `{"status":"final"}`, fmt.Sprint("load/", i), `{}`)
		}
	}
	for _, tables := range []string{loads, fees} {
		b.run(tables, "--partition=0/2").exits(0, "")
		b.run(tables, "--partition=1/2").exits(0, "")
	}
	change()
	b.run(fees, "--partition=1/2").exits(0, "") // Only one partition counts these, and nothing audits them yet.
	change()
	for _, partition := range []string{"0/2", "1/2", "0/2"} {
		b.run(final, "--drop=fees", "--partition", partition).exits(0, "")
	}
	must(t, b.check(`SELECT count(*) FROM books_closed_periods, loads_in_period(period_end)`, "16"), b.check(`SELECT count(*) FROM final_fees`, "8"))
}

func TestOfTwoSecretsThatComeTogetherOneIsKept(t *testing.T) {
	b := startBooks(t)
	const loads, fees = `loads: {prefix: load/}`, `, fees: {prefix: fee/, omit: [value.phone]}`
	b.commit(t, "fee/1", `{"phone":1}`, "fee/2", `{"phone":2}`)
	both := func(tables string, secrets ...string) (all []process) {
		for i, secret := range secrets {
			b.secret = secret
			all = append(all, b.run(tables, fmt.Sprintf("--partition=%d/2", i)))
		}
		return all
	}
	for _, p := range both(loads, maskKey, maskKey) {
		p.exits(0, "")
	}
	var kept []string
	secrets := []string{maskKey, maskKey + "0"}
	for i, p := range both(loads+fees, secrets...) {
		if p.Wait() == nil {
			kept = append(kept, secrets[i])
		} else {
			p.exits(1, "another RANGEFEED_MASK_KEY")
		}
	}
	if len(kept) != 1 {
		t.Fatalf("%d of the secrets were accepted", len(kept))
	}
	for _, p := range both(loads+fees, kept[0], kept[0]) {
		p.exits(0, "")
	}
	must(t, b.check(`SELECT count(*) FROM fees`, "2"))
}

func TestAStandbyLeavesLaterLettersOfADiscardedKey(t *testing.T) {
	b := startBooks(t)
	const loads = `loads: {prefix: load/, columns: {miles: bigint}}`
	args := b.args(loads, "--dead-letter", "--standby", "--discard=load/1")
	first := b.start(t, args...)
	first.says("copying")
	second := b.start(t, args...)
	second.says("standing by")
	b.commit(t, "load/1", `{"miles":1.5}`)
	for _, miles := range []string{"2", "3"} {
		b.commit(t, "load/1", `{"miles":`+miles+`}`)
		eventually(t, func() error { return b.check(`SELECT miles FROM loads`, miles) })
		_ = first.Process.Kill()
	}
	must(t, b.check(`SELECT count(*) FROM books_discards`, "0"), b.check(`SELECT value FROM books_dead_letters`, `{"miles":1.5}`))
}

func TestTheWidestHistoryThatIsAcceptedTakesAnUpdate(t *testing.T) {
	b := startBooks(t)
	const widest = 165
	var columns, fields []string
	for i := range widest + 1 {
		columns, fields = append(columns, fmt.Sprintf("f%d: text", i)), append(fields, fmt.Sprintf(`"f%d":"abcdefghijklmnopqrstuvw"`, i))
	}
	loads := func(n int) string {
		return `loads: {prefix: load/, columns: {` + strings.Join(columns[:n], ", ") + `}}`
	}
	for range 2 { // The column is refused in a new table, and then as an edit.
		b.commit(t, "load/abcdefghijklmnopqr", "{"+strings.Join(fields, ",")+"}")
		b.run(loads(widest+1)).exits(1, "take columns of the table loads out")
		b.run(loads(widest)).exits(0, "")
	}
	must(t, b.check(`SELECT count(before_f0) FROM loads_changes`, "1"))
}

func TestATriggerThatAltersAPreviousValueIsNoticedBeforeItsCommit(t *testing.T) {
	b := startBooks(t)
	const loads = `loads: {prefix: load/, columns: {miles: bigint}}`
	adding := func(miles int) {
		_, err := connect(t, b.url).Exec(t.Context(), fmt.Sprintf(`
			CREATE OR REPLACE FUNCTION meddle() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.before_miles = NEW.before_miles + %d; RETURN NEW; END';
			CREATE OR REPLACE TRIGGER meddle BEFORE INSERT ON loads_changes FOR EACH ROW EXECUTE FUNCTION meddle()`, miles))
		must(t, err)
	}
	b.commit(t, "load/1", `{"miles":10}`)
	b.run(loads).exits(0, "")
	b.awaitNextSecond(t)
	adding(1)
	b.commit(t, "load/1", `{"miles":15}`, "load/2", `{"miles":100}`)
	b.commit(t, "load/2", "")
	b.run(loads).exits(1, "has skipped or altered the write")
	adding(0)
	b.run(loads).exits(0, "")
	must(t, b.check(`SELECT sum(coalesce(miles, 0) - coalesce(before_miles, 0)) FROM books_closed_periods, loads_in_period(period_end)`, "5"))
}

func TestASecretOutlastsTheTableThatNeededIt(t *testing.T) {
	b := startBooks(t)
	const loads = `loads: {prefix: load/}`
	b.run(loads+`, fees: {prefix: fee/, where: value.final}`).exits(0, "")
	b.run(loads, "--drop=fees").exits(0, "")
	const corrected = loads + `, due: {prefix: fee/, where: value.due}`
	other := b
	other.secret += "0"
	other.run(corrected).exits(1, "another RANGEFEED_MASK_KEY")
	b.run(corrected).exits(0, "")
}

func TestTheSinkDoesNotSetOffTheWitnessOfAnEarlierRelease(t *testing.T) {
	b := startBooks(t)
	const loads = `loads: {prefix: load/}`
	b.run(loads).exits(0, "")
	_, err := connect(t, b.url).Exec(t.Context(), `
		CREATE FUNCTION witness() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE EXCEPTION ''witnessed''; END';
		CREATE TRIGGER rangefeed_witness AFTER INSERT ON loads FOR EACH ROW
		WHEN (current_setting('rangefeed.sink', true) IS DISTINCT FROM 'on') EXECUTE FUNCTION witness()`)
	must(t, err)
	b.commit(t, "load/1", `{}`)
	b.run(loads).exits(0, "")
}
