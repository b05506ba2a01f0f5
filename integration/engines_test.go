//go:build integration

package integration

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
)

// Spark and DataFusion skip pages by a file's page index, which DuckDB does not read.
func TestFiltersFindTheirRowsInSparkAndDataFusion(t *testing.T) {
	t.Parallel()
	h, typed := handWarehouse(t, everyType)
	changes := []client.Change{put(1, "t/1", everyValue), put(1, "t/2", `{}`), del(1, "t/3")}
	for id := 4; id < 6000; id++ { // Enough for several row groups and pages.
		changes = append(changes, put(2, fmt.Sprint("t/", id), fmt.Sprintf(
			`{"name":"carrier %04d","n":%[1]d,"ratio":%[1]d.5,"small":%d,"money":%[1]d,"wide":%[1]d,"paid":false,"due":"2020-01-01T00:00:00Z","day":"2020-01-01","extra":[%[1]d],"note":%[3]q}`,
			id, id%50, strings.Repeat("x", 1000))))
	}
	must(t, h.apply(2, changes...))
	h, untyped := handWarehouse(t, "")
	must(t, h.apply(1, put(1, "a", "booked"), put(1, "b", `{"n":1}`), put(1, strings.Repeat("\xff", 20), "\xff\x01")))

	var everyKind []string
	for column, value := range map[string]string{
		"id": "4000", "n": "4000", "ratio": "4000.5", "small": "7", "money": "4000", "wide": "4000", "name": "'carrier 4000'", "key": "'t/4000'", "extra": "'[4000]'",
	} {
		everyKind = append(everyKind, column+" = "+value, column+" < "+value, column+" > "+value)
	}
	everyKind = append(everyKind, "name IN ('carrier 0005', 'carrier 5999')", "name LIKE 'carrier 1%'", "name <> ''", "name IS NULL", "name IS NOT NULL", "value LIKE '{%'",
		"wide < 0", "paid", "NOT paid", "day < DATE '1970-01-01'", "day = DATE '2020-01-01'", "due > TIMESTAMP '2026-01-01 00:00:00'", "op = 'delete'", "ts = 1")
	for _, engine := range []string{"spark", "datafusion"} {
		for table, filters := range map[string][]string{
			filepath.Join(typed, "tables", "t"):    everyKind,
			filepath.Join(untyped, "tables", "kv"): {"value_text = 'booked'", `value = '{"n":1}'`, "value_bytes = X'FF01'", "key_bytes = X'" + strings.Repeat("FF", 20) + "'"},
		} {
			t.Run(engine+"/"+filepath.Base(table), func(t *testing.T) {
				t.Parallel()
				cmd := exec.Command(outside.Fetched("engines", "bin", "python"), outside.Root("integration", "python", "filters.py"), engine, table)
				var stderr strings.Builder
				cmd.Dir, cmd.Stdin, cmd.Stderr = t.TempDir(), strings.NewReader(strings.Join(filters, "\n")), &stderr
				out, err := cmd.Output()
				if want := fmt.Sprintf("%d of %[1]d\n", len(filters)); err != nil || string(out) != want {
					t.Errorf("got\n%swant only %s%v %s", out, want, err, &stderr)
				}
			})
		}
	}
}
