//go:build integration

package backup

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

// The database is set back too, so that the workers must repeat a discard which the new cluster has inherited.
// The dump is from before the sink was split, and knows nothing of the partition that has made that discard.
func TestWorkersGoOnInANewCluster(t *testing.T) {
	t.Parallel()
	for _, procedure := range []string{"restore", "switchover"} {
		t.Run(procedure, func(t *testing.T) {
			t.Parallel()
			p := startPair(t, cluster.Config{}, t.TempDir())
			s, next := p.primary, p.standby
			log := p.documented("sink backup")
			p.documented("backup").succeeds()
			b := startBilling(s, t)
			s.begin(append(b.args("live"), "--split", "2")...).succeeds()
			b.exec(`CREATE DATABASE halves TEMPLATE live`)
			b.flags = []string{"--partitions", "2"}
			b.run(s, "live", "--discard", "invoice/1").succeeds()
			workers := func(s *site, database string, more ...string) (both []*command) {
				for range 2 {
					both = append(both, s.begin(append(b.args(database), more...)...))
					both[len(both)-1].awaitLine("copying")
				}
				return both
			}
			closes := func(s *site, database string) {
				conn, err := pgx.Connect(t.Context(), b.url+database)
				must(t, err)
				defer conn.Close(t.Context())
				query := fmt.Sprintf(`SELECT FROM billing_closed_periods WHERE until_ts > %d`, s.now())
				await(t, "the present period to close", func() bool { return conn.QueryRow(t.Context(), query).Scan() == nil })
			}
			left := workers(s, "live")
			s.begin("kv", "put", "invoice/2", `{"amount":2}`).succeeds()
			closes(s, "live")

			var accept []string
			if procedure == "restore" {
				log.kill()
				s.logUpToNow("log", p.dir).succeeds()
				accept = []string{acceptBoth(next.begin("restore", "--from", p.dir, "--json").succeeds().Losses[0])}
			} else {
				p.documented("standby").awaitLine("following the log")
				next.awaitReached(s.now())
				p.documented("demote --to").succeeds()
				next.begin("promote").succeeds()
			}
			for _, w := range left {
				w.kill()
			}
			b.declare("decimal(8,2)")
			both := workers(next, "halves", accept...)
			next.begin("kv", "put", "invoice/3", `{"amount":3}`).succeeds()
			both[0].kill()
			closes(next, "halves")
			must(t, both[1].Process.Signal(os.Interrupt), both[1].Wait())
			next.begin(slices.Concat(b.args("halves"), accept, []string{"--split", "4"})...).succeeds()
			b.flags = []string{"--partitions", "4"}
			b.run(next, "halves", accept...).succeeds()
			b.wantCount("halves", "invoices_changes WHERE amount = 9999", 0)
			b.wantCount("halves", "billing_closed_periods WHERE refused > 0", 1)
			b.wantCount("halves", "invoices_as_of((SELECT max(period_end) FROM billing_closed_periods)) WHERE amount IN (12, 2, 3)", 3)

			next.begin("sink", "delete", "billing").succeeds()
			b.flags = nil
			b.run(next, "dump", accept...).fails(1, "--discards-repeated")
		})
	}
}
