//go:build integration

package sinks

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

func TestARestoredLedgerKeepsTheSourceOfANewerColumn(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "A restored ledger does not check a column that is newer than its backup", "the closed period's fees were") {
		return
	}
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
	if err := sync(", fee: bigint from value.amount", until).Wait(); errors.As(err, new(*exec.ExitError)) {
		sync(", fee: bigint from value.miles", until).exits(0, "")
	}
	if again := fees(); again != given {
		t.Errorf("the closed period's fees were %s, and are now %s", given, again)
	}
}

func TestAPeriodIsVerifiedThoughAnotherDatabaseHasHadTheSinksName(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "`sink verify` can reject a sound period if the sink's name has had two databases", "are not those that it was closed with") {
		return
	}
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
