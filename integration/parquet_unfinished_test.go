//go:build integration

package integration

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/integration/outside"
)

func TestEnginesThatReadParquetsDirectoryGetNoPartOfALoadOrAnEdit(t *testing.T) {
	t.Parallel()
	trial := lakeTrial{t, startLab(t), "part", t.TempDir(), filepath.Join(t.TempDir(), "tables.yaml")}
	table := filepath.Join(trial.dir, "tables", "invoices")
	duckDB := []string{outside.Fetched("python", "bin", "python"), outside.Root("integration", "python", "query.py"), `SELECT sum(amount) FROM '` + table + `/**/*.parquet'`}
	spark := []string{outside.Fetched("engines", "bin", "python"), outside.Root("integration", "python", "filters.py"), "spark", table}
	refuse := func(engines ...[]string) {
		t.Helper()
		for _, engine := range engines {
			cmd := exec.Command(engine[0], engine[1:]...)
			cmd.Dir, cmd.Stdin = t.TempDir(), strings.NewReader("amount > 0")
			if out, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(out), "this-table-is-unfinished") {
				t.Errorf("%s ends with %v: %.2000s", engine[1], err, out)
			}
		}
	}
	expect := func(want string) {
		t.Helper()
		if got := trial.plainSum(); got != want {
			t.Errorf("the files sum to %s, want %s", got, want)
		}
	}
	trial.write(0, 100, "1.25")
	trial.declare(`amount: "decimal(12,2)"`)
	trial.load("0/2")
	refuse(duckDB, spark)
	trial.load("1/2")
	expect("125.00")

	trial.write(100, 100, "0.005")
	trial.declare(`amount: "decimal(13,3)"`)
	trial.load("1/2")
	hours, _ := filepath.Glob(filepath.Join(table, "changes", "*", "*"))
	if len(hours) == 0 {
		t.Fatal("no hour has changes")
	}
	// It would round this partition's amounts to the type of the other's.
	refuse(duckDB, append(duckDB[:2:2], `SELECT sum(amount) FROM '`+hours[0]+`/*.parquet'`))
	trial.load("0/2")
	expect("125.500")
}
