//go:build integration

package backup

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

func TestAReloadThatWasOrderedBeforeASwitchoverIsFinishedAfterIt(t *testing.T) {
	t.Parallel()
	s3, postgres, file := outside.StartSeaweedFS(t), outside.StartPostgres(t), filepath.Join(t.TempDir(), "tables.yaml")
	p := startPair(t, cluster.Config{}, "s3://"+s3.Bucket+"/standby", append(s3.Env(), "RANGEFEED_S3_ENDPOINT=http://"+s3.Addr)...)
	declare := func(where string) {
		must(t, os.WriteFile(file, []byte(`tables: {invoices: {pattern: "invoice/{id}", where: '`+where+`', columns: {amount: bigint}}}`), 0o600))
	}
	bill := func(until string) []string {
		return []string{"sink", "postgres", "--name", "billing", "--url", postgres.URL, "--tables", file, "--history", "--period", "1s", "--mask-key", "0123456789abcdef", "--until", until}
	}
	order := []string{"sink", "reload", "billing", "invoices", "--tables", file}
	conn, err := pgx.Connect(t.Context(), postgres.URL)
	must(t, err)
	defer conn.Close(t.Context())
	wantBilled := func(want int) {
		t.Helper()
		p.standby.begin(bill(p.standby.now().Add(time.Second).String())...).succeeds()
		var billed int
		must(t, conn.QueryRow(t.Context(), `SELECT sum(coalesce(amount, 0) - coalesce(before_amount, 0)) FROM billing_closed_periods, invoices_in_period(period_end)`).Scan(&billed))
		if billed != want {
			t.Fatalf("the bills add up to %d, want %d", billed, want)
		}
	}
	p.documented("sink backup")
	p.documented("backup").succeeds()
	p.documented("standby")
	declare("value.amount < 100")
	p.primary.begin(bill(p.primary.now().Add(2 * time.Second).String())...).succeeds()
	p.primary.begin("kv", "put", "invoice/1", `{"amount":1}`).succeeds()
	p.primary.begin("kv", "put", "invoice/2", `{"amount":200}`).succeeds()
	p.primary.begin(bill(p.primary.now().Add(time.Second).String())...).succeeds()

	declare("value.amount >= 100")
	p.primary.begin(order...).succeeds()
	p.primary.begin(bill("0")...).succeeds() // It takes the order, and can get no further.
	p.standby.awaitReached(p.primary.now())
	p.documented("demote --to").succeeds()
	p.documented("promote --control").succeeds()
	p.standby.begin("kv", "put", "invoice/2", `{"amount":300}`).succeeds()
	wantBilled(300)

	declare("value.amount > 0")
	p.standby.begin(order...).succeeds()
	p.standby.begin(bill("0")...).succeeds()
	wantBilled(301)
}
