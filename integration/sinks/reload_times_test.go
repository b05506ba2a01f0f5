//go:build integration

package sinks

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
)

func TestALedgerThatIsBehindBillsTheTimeBeforeAnOrderAsItWas(t *testing.T) {
	t.Parallel()
	l, url := startLab(t), outside.StartPostgres(t).URL
	d := reloadedDatabase{newReloadTrial(t, l, "behind", 100, "postgres", "--url", url, "--history", "--period", "1s", "--partitions=2"), connect(t, url)}
	runTo := func(until client.Timestamp) {
		d.sink("--until", until.String()).exits(0, "")
		d.await(`SELECT max(until_ts) >= $1 FROM @_closed_periods`, int64(client.LastBefore(until.Time().Truncate(time.Second))))
	}
	fallBehind := func() client.Timestamp {
		for _, id := range []int{10, 80} {
			l.commit(t, d.key(id), invoiceOf(int(l.now(t)%100)))
			l.awaitNextSecond(t)
		}
		return l.now(t)
	}
	d.declare(smallOnly)
	d.sink("--until", l.now(t).String()).exits(0, "")
	night := fallBehind()
	d.declare(largeOmits)
	d.order(0, "reload", "--tables", d.file)
	d.take()
	at := d.switchedAt()
	if at < d.lastOrder().Ordered || at > l.now(t) {
		t.Errorf("the rules have changed at %s, which is before their order or in the future", at)
	}
	ruleAt := func(ts client.Timestamp) rule {
		return map[bool]rule{true: smallOnly, false: largeOmits}[ts <= at]
	}
	for _, until := range []client.Timestamp{night, fallBehind()} {
		runTo(until)
		d.checkPeriods(ruleAt)
	}

	night = fallBehind()
	d.order(0, "retire")
	runTo(night)
	d.checkPeriods(ruleAt)
}

func TestARestoredLedgerRepeatsNewRulesThatAMendHasFollowedWithinTheirPeriod(t *testing.T) {
	t.Parallel()
	l, server := startLab(t), outside.StartPostgres(t).URL
	admin, url := connect(t, server), server[:strings.LastIndex(server, "/")]+"/live"
	manage := func(statement string) {
		eventually(t, func() error { _, err := admin.Exec(t.Context(), statement); return err })
	}
	manage(`CREATE DATABASE live`)
	d := reloadedDatabase{reloadTrial: newReloadTrial(t, l, "mended", 100, "postgres", "--url", url, "--history", "--period", "8760h")}
	sync := func() { d.sink("--until", l.now(t).String()).exits(0, "") }
	d.declare(noRules)
	sync()
	manage(`CREATE DATABASE backup TEMPLATE live`)
	d.conn = connect(t, url)
	d.declare(smallOnly)
	d.order(0, "reload", "--tables", d.file)
	d.declare(noRules)
	sync() // So the rules change later than they were ordered.
	d.declare(smallOnly)
	d.take()
	sync()
	for i := range 2 {
		d.order(0, "reload", "--prefix", d.key(i))
		sync()
	}
	const history = `SELECT concat(count(*), ' ', min(ts), ' ', max(ts)) FROM @_invoices_changes`
	given, err := d.ask(history)
	must(t, err, d.conn.Close(t.Context()))

	manage(`DROP DATABASE live`)
	manage(`ALTER DATABASE backup RENAME TO live`)
	d.conn = connect(t, url)
	sync()
	if again, err := d.ask(history); again != given || !strings.HasPrefix(given, fmt.Sprint(30, " ")) {
		t.Errorf("the restored history has %s (%v), where the lost one had %s", again, err, given)
	}
}

func TestALedgerThatIsRestoredBeforeItTakesAnOrderClosesItsPeriodsAsTheyWere(t *testing.T) {
	t.Parallel()
	l, server := startLab(t), outside.StartPostgres(t).URL
	admin, url := connect(t, server), server[:strings.LastIndex(server, "/")]+"/live"
	manage := func(statement string) {
		eventually(t, func() error { _, err := admin.Exec(t.Context(), statement); return err })
	}
	manage(`CREATE DATABASE live`)
	d := reloadedDatabase{reloadTrial: newReloadTrial(t, l, "untaken", 100, "postgres", "--url", url, "--history", "--period", "1s")}
	d.declare(noRules)
	d.sink("--until", l.now(t).String()).exits(0, "")
	manage(`CREATE DATABASE backup TEMPLATE live`)
	d.declare(smallOnly)
	d.order(0, "reload", "--tables", d.file)
	d.declare(noRules)
	l.commit(t, d.key(80), invoiceOf(81))
	billed := l.now(t).Add(2 * time.Second)
	d.sink("--until", billed.String()).exits(0, "")

	manage(`DROP DATABASE live`)
	manage(`ALTER DATABASE backup RENAME TO live`)
	d.conn = connect(t, url)
	d.declare(smallOnly)
	d.sink()
	d.awaitDone()
	d.awaitClose()
	if at := d.switchedAt(); at < billed || d.lastOrder().At != at {
		t.Errorf("the rules have changed at %s, the cluster says %s, and periods had been billed up to %s", at, d.lastOrder().At, billed)
	}
	d.checkPeriods(func(ts client.Timestamp) rule {
		return map[bool]rule{true: noRules, false: smallOnly}[ts <= d.switchedAt()]
	})
}

func TestANewSinkUnderADeletedNameHasNoneOfItsOrders(t *testing.T) {
	t.Parallel()
	l, server := startLab(t), outside.StartPostgres(t).URL
	d := reloadedDatabase{newReloadTrial(t, l, "again", 10, "postgres", "--history", "--period", "1s"), connect(t, server)}
	d.declare(noRules)
	for _, database := range []string{"first", "second"} {
		d.exec(`CREATE DATABASE ` + database)
		sync := func() {
			d.sink("--url", server[:strings.LastIndex(server, "/")+1]+database, "--until", l.now(t).String()).exits(0, "")
		}
		sync()
		if said := l.run(t, 0, "show", d.name); strings.Contains(said, "The order of") {
			t.Fatalf("in the database %s, before any order:\n%s", database, said)
		}
		d.order(0, "reload")
		d.order(0, "retire")
		l.awaitNextSecond(t)
		l.awaitNextSecond(t) // So that a period closes, and the cluster keeps the order for good.
		sync()
		if last := d.lastOrder(); !last.Retire || last.At == 0 {
			t.Fatalf("in the database %s, the last order is %+v", database, last)
		}
		l.run(t, 0, "delete", d.name)
	}
}

func TestNewRulesThatLeaveABadVersionOutAreNoCorrectionOfIt(t *testing.T) {
	t.Parallel()
	l, url := startLab(t), outside.StartPostgres(t).URL
	d := reloadedDatabase{newReloadTrial(t, l, "draft", 100, "postgres", "--url", url, "--history", "--period", "1s", "--dead-letter"), connect(t, url)}
	sync := func(flags ...string) process { return d.sink(append(flags, "--until", l.now(t).String())...) }
	d.declare(noRules)
	sync().exits(0, "")
	l.commit(t, d.key(7), `{"amount":70.5}`)
	d.declare(smallOnly)
	d.order(0, "reload", "--tables", d.file)
	d.take()
	sync().exits(1, "has a dead letter from before them")
	sync("--discard", d.key(7)).exits(1, "is not discarded while the store has it")
	l.commit(t, d.key(7), invoiceOf(71))
	sync("--discard", d.key(7)).exits(0, "has been reloaded")
	d.compare("the table", d.read(`@_invoices`), d.expected(l.now(t), smallOnly))
}

func TestALedgerWithHashesIsVerifiedWithoutItsSecretAndRestoredOnlyWithIt(t *testing.T) {
	t.Parallel()
	l, server := startLab(t), outside.StartPostgres(t).URL
	admin, url := connect(t, server), server[:strings.LastIndex(server, "/")]+"/live"
	manage := func(statement string) {
		eventually(t, func() error { _, err := admin.Exec(t.Context(), statement); return err })
	}
	manage(`CREATE DATABASE live`)
	r := newReloadTrial(t, l, "hashed", 10, "postgres", "--url", url, "--history", "--period", "1s")
	r.declare(noRules)
	r.sink("--until", l.now(t).String()).exits(0, "")
	manage(`CREATE DATABASE backup TEMPLATE live`)
	r.declare(rule{text: `mask: {value.phone: hash}, `})
	r.order(0, "reload", "--tables", r.file)
	r.take()
	until := l.now(t).Add(2 * time.Second)
	verify := []string{"verify", r.name, until.Time().Truncate(time.Second).UTC().Format(time.RFC3339), "--url", url, "--tables", r.file}
	r.sink("--until", until.String()).exits(0, "has been reloaded")
	l.run(t, 0, verify...)

	manage(`DROP DATABASE live`)
	manage(`ALTER DATABASE backup RENAME TO live`)
	r.flags = slices.DeleteFunc(r.flags, func(flag string) bool { return flag == maskKey })
	r.sink("--until", until.String(), "--mask-key", "another secret, and a long one").exits(1, "another RANGEFEED_MASK_KEY")
	r.sink("--until", until.String(), maskKey).exits(0, "has been reloaded")
	l.run(t, 0, verify...)
}

func TestARestoredReloadTakesNoLaterVersionForTheDiscardedOneWithItsBytes(t *testing.T) {
	t.Parallel()
	l, server := startLab(t), outside.StartPostgres(t).URL
	admin, url := connect(t, server), server[:strings.LastIndex(server, "/")]+"/live"
	manage := func(statement string) {
		eventually(t, func() error { _, err := admin.Exec(t.Context(), statement); return err })
	}
	manage(`CREATE DATABASE live`)
	d := reloadedDatabase{reloadTrial: newReloadTrial(t, l, "resent", 10, "postgres", "--url", url, "--history", "--period", "8760h", "--dead-letter")}
	sync := func(settings string, flags ...string) {
		must(t, os.WriteFile(d.file, fmt.Appendf(nil, `tables: {resent_invoices: {pattern: "resent/invoice/{id}", %s}}`, settings), 0o600))
		d.sink(append(flags, "--until", l.now(t).String())...).exits(0, "")
	}
	history := func() string {
		d.conn = connect(t, url)
		all, err := d.ask(`SELECT string_agg(concat_ws(' ', ts, key, op, amount), ', ' ORDER BY ts) FROM @_invoices_changes`)
		must(t, err, d.conn.Close(t.Context()))
		return all
	}
	const narrow, wide, bad = `columns: {amount: "decimal(5,0)"}`, `columns: {amount: "decimal(6,1)"}`, `{"amount":70.5}`
	const filtered = `where: 'value.amount < 70', ` + wide
	sync(narrow)
	manage(`CREATE DATABASE backup TEMPLATE live`)
	l.commit(t, d.key(20), bad)
	l.commit(t, d.key(20), "")
	sync(narrow, "--discard", d.key(20))
	l.commit(t, d.key(20), bad)
	sync(wide)
	must(t, os.WriteFile(d.file, []byte(`tables: {resent_invoices: {pattern: "resent/invoice/{id}", `+filtered+`}}`), 0o600))
	d.order(0, "reload", "--tables", d.file)
	d.sink("--until", "0").exits(0, "")
	sync(filtered)
	l.commit(t, d.key(20), invoiceOf(9))
	sync(filtered)
	given := history()

	manage(`DROP DATABASE live`)
	manage(`ALTER DATABASE backup RENAME TO live`)
	sync(filtered)
	if again := history(); again != given || strings.Count(given, "delete") != 2 {
		t.Errorf("the restored history has\n%s\nwhere the lost one had\n%s", again, given)
	}
}
