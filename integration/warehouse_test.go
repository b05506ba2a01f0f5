//go:build integration

package integration

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/integration/outside"
)

// TestDuckDBsStateIsRightOrAnError breaks one load in each way, and mends it again.
func TestDuckDBsStateIsRightOrAnError(t *testing.T) {
	t.Parallel()
	const invoices, sum = 60_000, `SELECT count(*), sum(n)::BIGINT FROM state('invoices')`
	l, dir, file := startLab(t), t.TempDir(), filepath.Join(t.TempDir(), "tables.yaml")
	declare := func(columns string) {
		must(t, os.WriteFile(file, []byte(outside.Sparse(`tables: {invoices: {pattern: "invoice/{id}", columns: {`+columns+`}}}`)), 0o600))
	}
	start := func(partition string, flags ...string) *process {
		return l.rangefeed(t, append([]string{"sink", "parquet", "--name", "w", "--to", dir, "--tables", file, "--interval", "0",
			"--capture", l.CaptureAddrs()[0], "--partition", partition}, flags...)...)
	}
	load := func(partitions string, flags ...string) {
		until := l.now(t).String()
		for partition := range strings.FieldsSeq(partitions) {
			start(partition, append(flags, "--until", until)...).expectExit(t, 0, "")
		}
	}
	fails := func(saying string) {
		t.Helper()
		if out, err := duckDBCommand(t, dir, sum).CombinedOutput(); err == nil || !strings.Contains(string(out), saying) {
			t.Fatalf("got %s, want an error that says %q", out, saying)
		}
	}
	gives := func(count, total int) {
		t.Helper()
		if got, want := answer(t, dir, sum), fmt.Sprint(count, "|", total); got != want {
			t.Fatalf("got %s, want %s", got, want)
		}
	}
	glob := func(pattern string) []string {
		paths, _ := filepath.Glob(filepath.Join(dir, pattern))
		return paths
	}
	without := func(path string, do func()) {
		aside := filepath.Join(dir, "aside")
		must(t, os.Rename(path, aside))
		do()
		must(t, os.Rename(aside, path))
	}
	startAnew := func() {
		dir = t.TempDir()
		must(t, l.feed.DeleteConsumer(t.Context(), "w.0"), l.feed.DeleteConsumer(t.Context(), "w.1"))
	}
	total := invoices * (invoices - 1) / 2
	for first := 0; first < invoices; first += 5000 {
		must(t, l.commit(t.Context(), numbered("invoice/", first, 5000, 300)))
	}

	declare("n: bigint")
	load("0/2")
	fails("partition 1 has not been loaded")
	killed := start("1/2")
	for len(glob("manifests/w.1/*")) < 2 && killed.running() {
		time.Sleep(time.Millisecond)
	}
	killed.kill()
	fails("partition 1 is unfinished")
	load("1/2")
	fails("run them all to the same --until")
	load("0/2 1/2")
	gives(invoices, total)

	// One partition alone has half of this transaction.
	must(t, l.commit(t.Context(), numbered("invoice/", invoices, 100, 30)))
	load("0/2")
	gives(invoices, total)
	load("1/2")
	count := invoices + 100
	before, total := total, count*(count-1)/2
	gives(count, total)

	manifests, changes := glob("manifests/w.1/*"), glob("tables/invoices/changes/*/*/w.1-*")
	var number int
	_, err := fmt.Sscanf(filepath.Base(changes[0]), "w.1-%d-", &number)
	must(t, err)
	without(manifests[1], func() { fails("a manifest of partition 1 is missing") })
	without(changes[0], func() { fails(filepath.Base(changes[0])) })
	for _, later := range manifests[number:] {
		must(t, os.Remove(later)) // They list nothing.
	}
	without(manifests[number-1], func() { fails("the manifest that lists") })
	// As if the sink had died before it put its manifest in place, and then as if before it moved the file.
	must(t, os.Rename(manifests[number-1], filepath.Join(dir, "_staged", "w.1", fmt.Sprint(number, "-manifest"))))
	gives(invoices, before)
	staged := strings.TrimSuffix(strings.TrimPrefix(filepath.Base(changes[0]), "w.1-"), ".parquet")
	must(t, os.Rename(changes[0], filepath.Join(dir, "_staged", "w.1", staged)))
	gives(invoices, before)

	declare(`n: "decimal(20,1)", note: text`)
	load("1/2")
	fails("only some files of invoices have its new columns")
	load("0/2")
	gives(count, total)

	for key, value := range map[string]string{"invoice/new": `{"n":0.25}`, "invoice/1/line/1": `{"n":1}`} {
		must(t, l.commit(t.Context(), map[string]string{key: value}))
		load("0/2 1/2", "--dead-letter")
		fails(`key "` + key + `"`)
		must(t, l.commit(t.Context(), map[string]string{key: ""}))
		load("0/2 1/2", "--dead-letter")
		gives(count, total)
	}
	// The state is right again, but a sum over the changes would still lack an amount. The line was never an invoice.
	if out, _ := duckDBCommand(t, dir, `SELECT sum(n) FROM changes('invoices')`).CombinedOutput(); !strings.Contains(string(out), `key "invoice/new" does not fit`) {
		t.Errorf("the changes, with a misfit among them, gave %s", out)
	}
	// The key that fitted no table is still in the files, and must not stop their rewriting.
	declare(`n: "decimal(21,2)", note: text`)
	load("0/2 1/2")
	gives(count, total)
	if got := answer(t, dir, `SELECT count(*) FROM changes('invoices') WHERE key LIKE '%/line/%'`); got != "0" {
		t.Errorf("the invoices have %s changes of a line", got)
	}
	readWarehouse(t, dir) // A plain glob has each change once.

	// The invoices are added to a sink whose partitions stand at different checkpoints.
	startAnew()
	const loads = `loads: {prefix: load/}`
	must(t, os.WriteFile(file, []byte(`tables: {`+loads+`}`), 0o600))
	load("0/2 1/2", "--snapshot=false")
	load("0/2")
	must(t, os.WriteFile(file, []byte(outside.Sparse(`tables: {`+loads+`, invoices: {pattern: "invoice/{id}", columns: {n: bigint}}}`)), 0o600))
	for _, partition := range []string{"0/2", "1/2"} {
		start(partition, "--until", "0").expectExit(t, 0, "")
	}
	fails("run them all to the same --until")
	load("0/2 1/2")
	gives(count, total)
	if out, _ := duckDBCommand(t, dir, `FROM state('loads')`).CombinedOutput(); !strings.Contains(string(out), "without a snapshot") {
		t.Errorf("a table that has had no snapshot gave %s", out)
	}

	startAnew()
	load("0/1", "--snapshot=false")
	fails("without a snapshot")
}

// A backup is copied back in any order, and a supervisor may start the sink meanwhile.
func TestParquetSinkHidesNoGapAmongItsManifests(t *testing.T) {
	t.Parallel()
	l, dir, backup := startLab(t), t.TempDir(), t.TempDir()
	load := func(code int, saying string) {
		l.rangefeed(t, "sink", "parquet", "--table", "w", "--to", dir, "--capture", l.CaptureAddrs()[0], "--until", l.now(t).String()).expectExit(t, code, saying)
	}
	for _, key := range []string{"a", "b", "c"} {
		must(t, l.commit(t.Context(), map[string]string{key: "1"}))
		load(0, "")
	}
	must(t, os.CopyFS(backup, os.DirFS(dir)))
	manifests, _ := filepath.Glob(filepath.Join(dir, "manifests/w.0/*"))
	changes, _ := filepath.Glob(filepath.Join(dir, "tables/w/changes/*/*/*"))
	var number int // Of the manifest that has b.
	_, err := fmt.Sscanf(filepath.Base(changes[0]), "w.0-%d-", &number)
	must(t, err, os.Remove(changes[0]))
	putBack := func(paths ...string) {
		for _, path := range paths {
			data, err := os.ReadFile(filepath.Join(backup, strings.TrimPrefix(path, dir)))
			must(t, err, os.WriteFile(path, data, 0o600))
		}
	}
	for _, path := range manifests[number-1:] {
		must(t, os.Remove(path))
	}

	putBack(manifests[len(manifests)-1])
	load(1, "is missing")
	must(t, os.Remove(manifests[len(manifests)-1]))
	load(1, "has outlasted its manifest")
	must(t, os.Remove(changes[1]))

	// Nothing shows that more is to come, so this start takes the missing number.
	l.rangefeed(t, "sink", "parquet", "--table", "w", "--to", dir, "--capture", l.CaptureAddrs()[0], "--until", "0").expectExit(t, 0, "")
	putBack(manifests[number:]...)
	putBack(changes[1])
	const keys = `SELECT string_agg(key ORDER BY key) FROM state('w')`
	if out, err := duckDBCommand(t, dir, keys).CombinedOutput(); err == nil || !strings.Contains(string(out), "put it back") {
		t.Errorf("with b missing, the state is %s", out)
	}
	putBack(manifests[number-1], changes[0])
	if got := answer(t, dir, keys); got != "a,b,c" {
		t.Errorf("the state is %s", got)
	}
	load(0, "")
}

// A copy of a running sink's location lacks its last files, if it reads tables/ before manifests/.
func TestParquetSinkDoesNotVouchForALocationThatLacksAFile(t *testing.T) {
	t.Parallel()
	l, dir, aside := startLab(t), t.TempDir(), filepath.Join(t.TempDir(), "aside")
	load := func(key string, code int, saying string) {
		must(t, l.commit(t.Context(), map[string]string{key: "1"}))
		l.rangefeed(t, "sink", "parquet", "--table", "w", "--to", dir, "--capture", l.CaptureAddrs()[0], "--until", l.now(t).String()).expectExit(t, code, saying)
	}
	load("a", 0, "")
	load("b", 0, "")
	changes, _ := filepath.Glob(filepath.Join(dir, "tables/w/changes/*/*/*"))
	must(t, os.Rename(changes[0], aside))
	load("c", 1, filepath.Base(changes[0]))
	load("d", 1, filepath.Base(changes[0]))
	must(t, os.Rename(aside, changes[0]))
	load("e", 0, "")
	if got := answer(t, dir, `SELECT string_agg(key ORDER BY key) FROM changes('w')`); got != "a,b,c,d,e" {
		t.Errorf("the changes are %s", got)
	}
}
