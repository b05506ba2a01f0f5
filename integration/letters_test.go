//go:build integration

package integration

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// TestLimitOnLetters gives each sink more bad values than it may hold, between good ones, and then corrects all but one.
func TestLimitOnLetters(t *testing.T) {
	t.Parallel()
	type destination struct {
		system
		flags   []string
		amounts func() map[string]string
	}
	for kind, start := range map[string]func(*testing.T) destination{
		"kafka": func(t *testing.T) destination {
			k := startKafka(t, true)
			return destination{k, k.tableFlags("flood"), func() map[string]string { return k.column(t, "flood", "invoices", "amount") }}
		},
		"opensearch": func(t *testing.T) destination {
			o := startOpenSearch(t)
			return destination{o, o.tablesFlags(), func() map[string]string { return o.cells(t, "flood-invoices", "amount") }}
		},
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			const invoices = 1600
			d, l, file := start(t), startLab(t), filepath.Join(t.TempDir(), "tables.yaml")
			must(t, os.WriteFile(file, []byte(`tables: {invoices: {prefix: flood/, topic: flood-invoices, index: flood-invoices, columns: {amount: bigint}}}`), 0o600))
			sync := func(code int, saying string) {
				t.Helper()
				l.rangefeed(t, slices.Concat([]string{"sink"}, d.flags, []string{
					"--name", "flood", "--tables", file, "--dead-letter", "--capture", l.CaptureAddrs()[0], "--until", l.now(t).String(),
				})...).expectExit(t, code, saying)
			}
			want := map[string]string{}
			write := func(first int, amount func(id int) string) {
				writes := map[string]string{}
				for id := first; id < invoices; id++ {
					key := fmt.Sprint("flood/", id)
					if writes[key] = `{"amount":` + amount(id) + `}`; amount(id) != `"TBD"` {
						want[key] = amount(id)
					}
				}
				must(t, l.commit(t.Context(), writes))
			}
			write(0, func(int) string { return "1" })
			sync(0, "")
			write(0, func(id int) string { return []string{`"TBD"`, `"TBD"`, `"TBD"`, "20"}[id%4] })
			sync(1, "as many dead letters as it may")
			write(1, func(int) string { return "300" })
			sync(0, "")
			sameRows(t, d.amounts(), want)
			sameLines(t, d.deadLetters(t, "flood", "flood-invoices"), "flood/0")
			write(0, func(int) string { return "4000" })
			sync(0, "")
			sameRows(t, d.amounts(), want)
			sameLines(t, d.deadLetters(t, "flood", "flood-invoices"))
		})
	}
}
