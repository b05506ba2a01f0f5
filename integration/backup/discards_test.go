//go:build integration

package backup

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

// A billing has a ledger, and a backup of its database from before a version that fits only a wider column.
type billing struct {
	t         *testing.T
	url, file string
	server    *pgx.Conn
	flags     []string
}

func startBilling(s *site, t *testing.T) billing {
	postgres := outside.StartPostgres(t)
	server, err := pgx.Connect(t.Context(), postgres.URL)
	must(t, err)
	b := billing{t, postgres.URL[:len(postgres.URL)-len("postgres")], filepath.Join(t.TempDir(), "tables.yaml"), server, nil}
	b.declare("decimal(4,2)")
	b.exec(`CREATE DATABASE live`)
	s.begin("kv", "put", "invoice/1", `{"amount":10}`).succeeds()
	for range 2 { // A slow start begins at its --until, amid a period that will never be closed.
		b.run(s, "live").succeeds()
	}
	b.exec(`CREATE DATABASE dump TEMPLATE live`)
	s.begin("kv", "put", "invoice/1", `{"amount":9999}`).succeeds()
	s.begin("kv", "put", "invoice/1", `{"amount":12}`).succeeds()
	return b
}

func (b billing) exec(statement string) {
	_, err := b.server.Exec(b.t.Context(), statement)
	must(b.t, err)
}

func (b billing) declare(amount string) {
	must(b.t, os.WriteFile(b.file, []byte(`tables: {invoices: {prefix: invoice/, columns: {amount: "`+amount+`"}}}`), 0o600))
}

// run goes on until the present period has closed.
func (b billing) run(s *site, database string, more ...string) *command {
	return s.begin(slices.Concat(b.args(database), []string{"--until", s.now().Add(time.Second).String()}, more)...)
}

func (b billing) args(database string) []string {
	return append([]string{"sink", "postgres", "--name", "billing", "--url", b.url + database, "--tables", b.file, "--history", "--period", "1s"}, b.flags...)
}

// acceptBoth returns the flag that accepts a disaster's loss, and lets the periods close whose receipts it may have taken.
func acceptBoth(loss client.Loss) string {
	return "--accept-loss=" + loss.ID + ",bills-" + loss.Until.String()
}

func (b billing) wantCount(database, of string, want int) {
	b.t.Helper()
	conn, err := pgx.Connect(b.t.Context(), b.url+database)
	must(b.t, err)
	var got int
	must(b.t, conn.QueryRow(b.t.Context(), `SELECT count(*) FROM `+of).Scan(&got), conn.Close(b.t.Context()))
	if got != want {
		b.t.Errorf("the database %s has %d of %s, want %d", database, got, of, want)
	}
}

// The log is down as the version is discarded, and the restore goes back to a time before that.
func TestANewClusterRepeatsEveryDiscardOnWhichAPeriodHasClosed(t *testing.T) {
	t.Parallel()
	for _, procedure := range []string{"restore", "forced promotion", "switchover"} {
		t.Run(procedure, func(t *testing.T) {
			t.Parallel()
			p := startPair(t, cluster.Config{}, t.TempDir())
			s, next := p.primary, p.standby
			backup := p.documented("backup", "--json").succeeds().TS
			b := startBilling(s, t)
			before := s.now()
			s.logUpToNow("log", p.dir, "--from", backup.String()).succeeds()
			discarding := b.run(s, "live", "--discard", "invoice/1")
			discarding.awaitLine("the backup log log has yet to save")
			b.wantCount("live", "billing_closed_periods WHERE refused > 0", 0)
			log := s.begin("sink", "backup", "--name", "log", "--to", p.dir)
			discarding.succeeds()
			b.wantCount("live", "billing_closed_periods WHERE refused > 0", 1)

			var accept []string
			switch procedure {
			case "restore":
				log.kill()
				accept = []string{acceptBoth(next.begin("restore", "--from", p.dir, "--at", before.String(), "--json").succeeds().Losses[0])}
			case "forced promotion":
				p.documented("standby").awaitLine("following the log")
				log.kill()
				next.begin("promote", "--force").succeeds()
				accept = []string{acceptBoth(next.lossesOfPromotion()[0])}
			default:
				p.documented("standby").awaitLine("following the log")
				next.awaitReached(s.now())
				p.documented("demote --to").succeeds()
				next.begin("promote").succeeds()
			}
			b.declare("decimal(8,2)")
			b.run(next, "dump", accept...).succeeds()
			b.wantCount("dump", "invoices_changes WHERE amount = 9999", 0)
			b.wantCount("dump", "billing_closed_periods WHERE refused > 0", 1)
		})
	}
}

// The log is retired, so that the discard is in no location. A later backup shows that the log had ended.
func TestAClusterThatMayLackADiscardAsksForIt(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Config{}), t.TempDir()
	backup := s.begin("backup", "--to", dir, "--json").succeeds().TS
	b := startBilling(s, t)
	s.logUpToNow("log", dir, "--from", backup.String()).succeeds()
	s.begin("backup", "--to", dir).succeeds()
	discarding := b.run(s, "live", "--discard", "invoice/1")
	discarding.awaitLine("`rangefeed consumer delete log`")
	s.begin("consumer", "delete", "log").succeeds()
	discarding.succeeds()
	s.Stop()

	r := start(t, cluster.Config{})
	accept := acceptBoth(r.begin("restore", "--from", dir, "--backup", backup.String(), "--json").succeeds().Losses[0])
	b.declare("decimal(8,2)")
	refused := b.run(r, "dump", accept)
	refused.fails(1, "--discards-repeated")
	version := "invoice/1@" + loggedDiscard.FindStringSubmatch(discarding.stderr())[1]
	b.run(r, "dump", accept, "--discard", version, "--discards-repeated", lastDiscard.FindStringSubmatch(refused.stderr())[1]).succeeds()
	b.wantCount("dump", "invoices_changes WHERE amount = 9999", 0)
}

// The log is retired before the discard, and no later backup shows that. An early copy of a location has the same files.
func TestALocationThatLacksADiscardChangesNoBill(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Config{}), t.TempDir()
	backup := s.begin("backup", "--to", dir, "--json").succeeds().TS
	b := startBilling(s, t)
	written := s.now()
	await(t, "the version's period to end", func() bool { return s.now().Sub(written) > time.Second }) // So that the declared loss spares it.
	s.logUpToNow("log", dir, "--from", backup.String()).succeeds()
	s.begin("consumer", "delete", "log").succeeds()
	b.run(s, "live", "--discard", "invoice/1").succeeds()
	s.Stop()

	r := start(t, cluster.Config{})
	loss := r.begin("restore", "--from", dir, "--json").succeeds().Losses[0]
	b.declare("decimal(8,2)")
	b.run(r, "dump", "--accept-loss", loss.ID).fails(1, "add --accept-loss bills-"+loss.Until.String())
	const billed = "billing_closed_periods p JOIN invoices_changes ON ts > from_ts AND ts <= until_ts WHERE amount = 9999"
	b.wantCount("dump", billed, 0)
	b.run(r, "dump", acceptBoth(loss)).succeeds()
	b.wantCount("dump", billed+" AND period_end IN (SELECT period_end FROM billing_period_losses)", 1)
}

var loggedDiscard = regexp.MustCompile(`"discarding a refused change" key=invoice/1 ts=(\d+)`)
