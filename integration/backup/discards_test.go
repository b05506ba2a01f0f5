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

	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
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
				accept = []string{"--accept-loss", next.begin("restore", "--from", p.dir, "--at", before.String(), "--json").succeeds().Losses[0].ID}
			case "forced promotion":
				p.documented("standby").awaitLine("following the log")
				log.kill()
				next.begin("promote", "--force").succeeds()
				accept = []string{"--accept-loss", next.lossesOfPromotion()[0].ID}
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
	accept := "--accept-loss=" + r.begin("restore", "--from", dir, "--backup", backup.String(), "--json").succeeds().Losses[0].ID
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
	if knownbug.Expected(t, "A closed bill can change if the cluster is restored from a location that its log had left", "has 1 of invoices_changes WHERE amount = 9999") {
		return
	}
	s, dir := start(t, cluster.Config{}), t.TempDir()
	backup := s.begin("backup", "--to", dir, "--json").succeeds().TS
	b := startBilling(s, t)
	s.logUpToNow("log", dir, "--from", backup.String()).succeeds()
	s.begin("consumer", "delete", "log").succeeds()
	b.run(s, "live", "--discard", "invoice/1").succeeds()
	s.Stop()

	r := start(t, cluster.Config{})
	accept := "--accept-loss=" + r.begin("restore", "--from", dir, "--json").succeeds().Losses[0].ID
	b.declare("decimal(8,2)")
	b.run(r, "dump", accept).succeeds()
	b.wantCount("dump", "invoices_changes WHERE amount = 9999", 0)
}

var loggedDiscard = regexp.MustCompile(`"discarding a refused change" key=invoice/1 ts=(\d+)`)
