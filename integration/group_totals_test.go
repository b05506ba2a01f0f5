//go:build integration

package integration

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

// watchTotals answers once the database's highest or lowest checkpoint has passed a timestamp, with the total.
const watchTotals = `
import sqlite3, sys, time
for line in sys.stdin:
    which, ts = line.split()
    while True:
        try:
            at, total = sqlite3.connect(sys.argv[1], timeout=60).execute(f"SELECT {which}(checkpoint), sum(cents) FROM slots").fetchone()
            if (at or 0) > int(ts):
                break
        except sqlite3.OperationalError:
            pass
        time.sleep(0.002)
    print("@ ok", total, flush=True)
`

func TestTheManualsWorkersCountEachChangeOnceThoughTheyAreKilled(t *testing.T) {
	t.Parallel()
	l, db, python := startLabOf(t, cluster.Config{Captures: 1}), filepath.Join(t.TempDir(), "totals.db"), outside.Fetched("python", "bin", "python")
	watch := outside.Drive(t, exec.Command(python, "-c", watchTotals, db), patience)
	totalAfter := func(which string, ts client.Timestamp) string {
		total, err := watch(fmt.Sprint(which, " ", ts))
		must(t, err)
		return total
	}
	work := func() *process {
		cmd := exec.Command(python, outside.Root("examples", "groups", "totals.py"), strings.Join(l.CaptureAddrs(), ","), db)
		cmd.Env = append(os.Environ(), "PYTHONPATH="+outside.Root("python"), "PYTHONDONTWRITEBYTECODE=1")
		return start(t, cmd)
	}
	invoices := map[string]string{}
	for i := range 300 {
		invoices[fmt.Sprint("invoice/", i)] = `{"cents":1}`
	}
	must(t, l.commit(t.Context(), invoices))

	ctx, stop := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	defer writer.Wait()
	defer stop()
	writer.Go(func() { // The store has the last word on what has committed.
		for i := 0; sleep.For(ctx, 5*time.Millisecond); i++ {
			_ = l.commit(t.Context(), map[string]string{fmt.Sprint("invoice/", i%500): fmt.Sprintf(`{"cents":%d}`, 2+i), fmt.Sprint("invoice/", 500+i): `{"cents":1}`, fmt.Sprint("invoice/", (i+250)%500): ""})
		}
	})
	// Each is killed just after a commit, which the group has yet to hear of. The first such commit is the snapshot's.
	for round := range 3 {
		worker, passed := work(), client.Timestamp(0)
		if round > 0 {
			totalAfter("max", l.now(t))
			passed = l.now(t).Add(300 * time.Millisecond)
		}
		totalAfter("max", passed)
		worker.kill()
	}
	work()
	work()
	totalAfter("min", l.now(t))
	stop()
	writer.Wait()
	end, want := l.now(t), 0
	for _, value := range l.scan(t, "invoice/", end) {
		var cents int
		_, err := fmt.Sscanf(value, `{"cents":%d}`, &cents)
		must(t, err)
		want += cents
	}
	if got := totalAfter("min", end); got != fmt.Sprint(want) {
		t.Errorf("the workers' total is %s, and the store's %d", got, want)
	}
}
