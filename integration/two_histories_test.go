//go:build integration

package integration

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

// A partition is paused just before a commit. The cluster is restored, the other partition goes on, and then the commit arrives.
func TestDuckDBGivesNoStateOfTwoHistories(test *testing.T) {
	test.Parallel()
	const sum = `SELECT sum(amount)::BIGINT FROM state('invoices')`
	t := lakeTrial{test, startLab(test), "late", test.TempDir(), filepath.Join(test.TempDir(), "tables.yaml")}
	t.declare(`amount: "decimal(12,2)"`)
	backup := t.TempDir()
	write := func(amount string) {
		eventually(t, "the cluster takes writes", func() error { return t.lab.commit(t.Context(), map[string]string{"other": amount}) })
		t.write(0, 40, amount)
	}
	gives := func(want string) {
		t.Helper()
		if got := answer(t, t.dir, sum); got != want {
			t.Fatalf("got %s, want %s", got, want)
		}
	}
	write("1")
	t.load("0/2 1/2")
	write("2")
	until := t.lab.now(t).String()
	t.start("--partition", "0/2", "--until", until).expectExit(t, 0, "")
	t.lab.restart(t, func(n *cluster.Node) error { return n.BackUp(backup) })
	t.start("--partition", "1/2", "--until", until).expectExit(t, 0, "")
	gives("80") // A restart that loses nothing costs no answer.

	write("3")
	paused := t
	paused.dir = t.TempDir()
	must(t, os.CopyFS(paused.dir, os.DirFS(t.dir)))
	paused.load("0/2")
	t.lab.restart(t, func(n *cluster.Node) error { return n.Restore(backup) })
	write("4")
	t.load("1/2")
	gives("80")
	must(t, exec.Command("cp", "-R", paused.dir+"/.", t.dir).Run())
	if out, err := duckDBCommand(t, t.dir, sum).CombinedOutput(); err == nil || !strings.Contains(string(out), "may have been restored") {
		t.Fatalf("got %s, want an error", out)
	}
	t.start("--partition", "1/2", "--until", t.lab.now(t).String()).expectExit(t, 4, "the position of partition 0")
}
