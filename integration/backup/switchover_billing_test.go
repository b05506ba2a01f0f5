//go:build integration

package backup

import (
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

func TestALedgerThatIsLeftOnTheDemotedClusterClosesNoPeriodShort(t *testing.T) {
	t.Parallel()
	const period = time.Second
	s3, postgres := outside.StartSeaweedFS(t), outside.StartPostgres(t)
	p := startPair(t, cluster.Config{}, "s3://"+s3.Bucket+"/standby", append(s3.Env(), "RANGEFEED_S3_ENDPOINT=http://"+s3.Addr)...)
	bill := []string{"sink", "postgres", "--name", "billing", "--url", postgres.URL, "--table", "invoices", "--prefix", "invoice/", "--history", "--period", period.String()}
	left := p.primary.begin(bill...)
	p.documented("sink backup")
	p.documented("backup").succeeds()
	p.documented("standby")
	conn, err := pgx.Connect(t.Context(), postgres.URL)
	must(t, err)
	defer conn.Close(t.Context())
	var billed int
	sum := func() error {
		return conn.QueryRow(t.Context(), `SELECT sum(count) FROM billing_closed_periods`).Scan(&billed)
	}
	await(t, "the first period to close", func() bool { return sum() == nil })
	p.primary.begin("kv", "put", "invoice/1", "1").succeeds()
	p.standby.awaitReached(p.primary.now())
	p.documented("demote --to").succeeds()
	p.documented("promote --control").succeeds()
	p.standby.begin("kv", "put", "invoice/2", "1").succeeds()
	await(t, "the sink to say why it waits", func() bool { return strings.Contains(left.stderr(), "demoted") })
	left.kill()
	p.standby.begin(append(bill, "--until", p.standby.now().Add(period).String())...).succeeds()
	if must(t, sum()); billed != 2 {
		t.Errorf("the closed periods have %d invoices, want 2", billed)
	}
}
