//go:build integration

package sinks

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

func TestARestoredLedgerKeepsTheSourceOfANewerColumn(t *testing.T) {
	t.Parallel()
	l, server := startLab(t), outside.StartPostgres(t).URL
	admin, url := connect(t, server), server[:strings.LastIndex(server, "/")]+"/live"
	manage := func(statement string) {
		eventually(t, func() error { _, err := admin.Exec(t.Context(), statement); return err })
	}
	manage(`CREATE DATABASE live`)
	d := reloadedDatabase{reloadTrial: newReloadTrial(t, l, "fees", 0, "postgres", "--url", url, "--history", "--period", "1s")}
	l.commit(t, d.key(1), `{"amount":10,"miles":3}`)
	sync := func(more string, until client.Timestamp) process {
		must(t, os.WriteFile(d.file, fmt.Appendf(nil, `tables: {fees_invoices: {pattern: "fees/invoice/{id}", columns: {amount: bigint%s}}}`, more), 0o600))
		return d.sink("--until", until.String())
	}
	fees := func() string {
		d.conn = connect(t, url)
		sum, err := d.ask(`SELECT sum(fee)::text FROM @_invoices_as_of((SELECT max(period_end) FROM @_closed_periods))`)
		must(t, err, d.conn.Close(t.Context()))
		return sum
	}
	sync("", l.now(t)).exits(0, "")
	manage(`CREATE DATABASE backup TEMPLATE live`)
	until := l.now(t).Add(2 * time.Second)
	sync(", fee: bigint from value.miles", until).exits(0, "")
	given := fees()

	manage(`DROP DATABASE live`)
	manage(`ALTER DATABASE backup RENAME TO live`)
	sync(", fee: bigint from value.amount", until).exits(1, `with the column fees_invoices.fee as "bigint from value.miles"`)
	sync(", fee: bigint from value.miles", until).exits(0, "")
	if again := fees(); again != given {
		t.Errorf("the closed period's fees were %s, and are now %s", given, again)
	}
}

// The backup is given another id, of which the cluster has no record.
func TestARestoredLedgerKeepsTheSourceOfANewerColumnThoughTheClusterHasLostIt(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "A restored ledger does not check a newer column if the cluster has lost its record too", "the closed period's fees were") {
		return
	}
	l := startSplitLab(t, "", "--history", "--period", "1s")
	l.commit(t, "invoice/1", `{"amount":10,"miles":3}`)
	l.sink("live", "--until", l.now(t).String()).exits(0, "")
	l.sink("live", "--until", l.now(t).Add(2*time.Second).String()).exits(0, "")
	l.copyDatabase("live", "restored")
	_, err := connect(t, l.server+"restored").Exec(t.Context(), `UPDATE billing_progress SET progress = progress || '{"orders_from": "1"}'`)
	must(t, err)
	fees := func(database, source string) (sum string) {
		l.args[len(l.args)-1] = tablesFile(t, `tables: {invoices: {pattern: "invoice/{id}", columns: {fee: bigint from value.`+source+`}}}`)
		if l.sink(database, "--until", "0").Wait() == nil {
			must(t, connect(t, l.server+database).QueryRow(t.Context(), `SELECT sum(fee)::text FROM invoices_as_of((SELECT max(period_end) FROM billing_closed_periods))`).Scan(&sum))
		}
		return sum
	}
	if given, again := fees("live", "miles"), fees("restored", "amount"); again != "" && again != given {
		t.Errorf("the closed period's fees were %s, and are now %s", given, again)
	}
}

func TestAPeriodIsVerifiedThoughAnotherDatabaseHasHadTheSinksName(t *testing.T) {
	t.Parallel()
	l, server := startLab(t), outside.StartPostgres(t).URL
	d := reloadedDatabase{newReloadTrial(t, l, "both", 100, "postgres", "--history", "--period", "1s"), connect(t, server)}
	urlOf := func(database string) string { return server[:strings.LastIndex(server, "/")+1] + database }
	sync := func(database string, with rule, until client.Timestamp) {
		d.declare(with)
		d.sink("--url", urlOf(database), "--until", until.String()).exits(0, "")
	}
	d.exec(`CREATE DATABASE first`)
	d.exec(`CREATE DATABASE second`)
	sync("first", noRules, l.now(t))
	l.run(t, 0, "delete", d.name)
	sync("second", smallOnly, l.now(t))
	until := l.now(t).Add(2 * time.Second)
	sync("second", smallOnly, until)
	l.run(t, 0, "delete", d.name)
	sync("first", noRules, until)
	l.run(t, 0, "verify", d.name, until.Time().Truncate(time.Second).UTC().Format(time.RFC3339), "--url", urlOf("first"), "--tables", d.file)
}

// The table is newer than the backup, so only the receipts can tell that it has another secret.
func TestAPeriodThatDiffersFromItsReceiptClosesOnlyWithAMark(t *testing.T) {
	t.Parallel()
	l := startSplitLab(t, "", "--history", "--period", "1s")
	sync := func(database string, until client.Timestamp, flags ...string) process {
		return l.sink(database, append(flags, "--until", until.String())...)
	}
	sync("live", l.now(t)).exits(0, "")
	l.copyDatabase("live", "sound")
	l.copyDatabase("live", "wrong")
	l.args[len(l.args)-1] = tablesFile(t, `tables: {invoices: {pattern: "invoice/{id}"}, trips: {prefix: trip/, mask: {value.phone: hash}}}`)
	l.commit(t, "trip/1", `{"phone":"555"}`, "trip/2", `{"phone":"556"}`)
	l.commit(t, "trip/2", "")
	sync("live", l.now(t)).exits(0, "")
	until := l.now(t).Add(2 * time.Second)
	sync("live", until).exits(0, "")
	end := until.Time().Truncate(time.Second).UTC()

	sync("sound", until).exits(0, "") // It has the table from an earlier time.
	l.run(t, 0, "verify", "billing", end.Format(time.RFC3339), "--url", l.server+"sound", "--tables", l.args[len(l.args)-1])

	l.env = []string{"RANGEFEED_MASK_KEY=" + strings.Repeat("x", 32)}
	id := regexp.MustCompile(`--accept-loss (bills-\d+)`).FindStringSubmatch(sync("wrong", until).exits(1, "it was closed before, with other answers").output())[1]
	conn := connect(t, l.server+"wrong")
	ask := func() error { return conn.QueryRow(t.Context(), `SELECT FROM trips_as_of($1)`, end).Scan() }
	if err := ask(); !strings.Contains(fmt.Sprint(err), "no closed period") {
		t.Errorf("the state gives %v", err)
	}
	sync("wrong", until, "--accept-loss", id).exits(0, "")
	if err := ask(); !strings.Contains(fmt.Sprint(err), "accepted loss "+id) {
		t.Errorf("the state gives %v", err)
	}
	_, err := conn.Exec(t.Context(), `SET rangefeed.accept_loss = '`+id+`'`)
	must(t, err, ask())
}

// The periods lie in the past, so that hundreds close at once.
func TestPeriodsWhoseReceiptsAreFoldedAnswerOnlyOnceTheirBlockAgrees(t *testing.T) {
	t.Parallel()
	l := startSplitLab(t, "", "--history", "--period", "1s")
	sync := func(database string, until client.Timestamp, flags ...string) process {
		return l.sink(database, append(flags, "--until", until.String())...)
	}
	start := l.now(t).Add(-(2*client.MaxSinkReceipts + 5) * time.Second)
	sync("live", start).exits(0, "")
	l.copyDatabase("live", "restored")
	now := l.now(t)
	sync("live", now).exits(0, "")

	conn := connect(t, l.server+"restored")
	ask := func() error {
		return conn.QueryRow(t.Context(), `SELECT count(*) FROM invoices_as_of((SELECT min(period_end) FROM billing_closed_periods))`).Scan(nil)
	}
	l.args[len(l.args)-1] = tablesFile(t, `tables: {invoices: {pattern: "invoice/{id}", columns: {id: bigint}}}`)
	sync("restored", start.Add(10*time.Second)).exits(0, "")
	if err := ask(); !strings.Contains(fmt.Sprint(err), "accepted loss bills-") {
		t.Errorf("amid the block, the state gives %v", err)
	}
	sync("restored", now).exits(0, "")
	must(t, ask())
	l.run(t, 0, "verify", "billing", start.Time().Truncate(time.Second).Add(5*time.Second).UTC().Format(time.RFC3339), "--url", l.server+"restored", "--tables", l.args[len(l.args)-1])
}

func TestALedgerOfTheReleaseBeforeGoesOnWithItsBillsAndItsReceipts(t *testing.T) {
	t.Parallel()
	l := startSplitLab(t, `columns: {amount: bigint}`, "--history", "--period", "1s", "--partitions=2")
	sync := func(database string) time.Time {
		l.commit(t, "invoice/1", invoiceOf(int(l.now(t)%1000)), "invoice/2", invoiceOf(-5))
		until := l.now(t).Add(2 * time.Second)
		l.sink(database, "--until", until.String()).exits(0, "")
		return until.Time().Truncate(time.Second).UTC()
	}
	bills := func(database string, last time.Time) (all string) {
		conn := connect(t, l.server+database)
		must(t, conn.QueryRow(t.Context(), `SELECT string_agg(concat(period_end, ' ', (SELECT sum(amount) - sum(before_amount) FROM invoices_in_period(period_end)), ' ',
			(SELECT sum(amount) FROM invoices_as_of(period_end))), ', ' ORDER BY period_end) FROM billing_closed_periods WHERE period_end <= $1`, last).Scan(&all), conn.Close(t.Context()))
		return all
	}
	l.binary = outside.Earlier(t, "f024a890")
	sync("live")
	l.copyDatabase("live", "restored")
	old := sync("live")
	given := bills("live", old)
	l.binary = ""
	for _, database := range []string{"live", "restored"} {
		later := sync(database)
		if again := bills(database, old); again != given {
			t.Errorf("the database %s has the answers %s, which were %s", database, again, given)
		}
		for _, end := range []time.Time{old, later} {
			l.run(t, 0, "verify", "billing", end.Format(time.RFC3339), "--url", l.server+database, "--tables", l.args[len(l.args)-1])
		}
	}
}
