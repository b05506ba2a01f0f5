//go:build integration

package integration

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/integration/outside"
)

func TestFlinkReadsTheTimesOfAnAvroTopic(t *testing.T) {
	t.Parallel()
	registry, k, l := outside.StartRegistry(t), outside.StartKafka(t), startLab(t)
	file := filepath.Join(t.TempDir(), "tables.yaml")
	must(t, os.WriteFile(file, []byte(outside.Sparse(`tables: {invoices: {pattern: "invoice/{id}", columns: {id: bigint, amount: "decimal(12,2)", due: date, issued: timestamp}}}`)), 0o600))
	invoice := func(issued string) string { return `{"amount":12.5,"due":"2027-02-01","issued":"` + issued + `"}` }
	for _, writes := range []map[string]string{
		{"invoice/1": invoice("2026-01-01T00:00:00Z"), "invoice/2": invoice("2027-01-01T04:00:00.123+01:00"), "invoice/3": `{}`, "invoice/7": `{}`},
		{"invoice/1": invoice("2027-01-01T03:00:00Z"), "invoice/4": invoice("1969-12-31T23:59:59.9Z"), "invoice/7": ""},
		{"invoice/5": invoice("9999-12-31T23:59:59-05:00"), "invoice/6": invoice("0001-01-01T00:00:00Z")},
	} {
		must(t, l.commit(t.Context(), writes))
		l.rangefeed(t, "sink", "kafka", "--brokers", k.Addr, "--format=avro", "--schema-registry", registry, "--name", "avro", "--tables", file,
			"--capture", l.CaptureAddrs()[0], "--until", l.now(t).String()).expectExit(t, 0, "")
	}

	guide, err := os.ReadFile(outside.Root("docs", "sinks", "kafka.md"))
	must(t, err)
	table := regexp.MustCompile(`(?s)## Avro.*?(CREATE TABLE.*?);\n`).FindSubmatch(guide)[1]
	create := strings.NewReplacer("'localhost:9092'", "'"+k.Addr+"', 'scan.bounded.mode' = 'latest-offset'", "http://localhost:8081", registry).Replace(string(table))
	setting, _ := flinkGuide(t, k.Addr)
	rows := flinkRows(t, setting, []string{"SET table.local-time-zone=America/New_York", create, "SELECT id, amount, due, issued FROM invoices"})
	slices.Sort(rows)
	sameLines(t, rows, "[1, 12.50, 2027-02-01, 2027-01-01T03:00]", "[2, 12.50, 2027-02-01, 2027-01-01T03:00:00.123]", "[3, null, null, null]",
		"[4, 12.50, 2027-02-01, 1969-12-31T23:59:59.900]", "[5, 12.50, 2027-02-01, +10000-01-01T04:59:59]", "[6, 12.50, 2027-02-01, 0001-01-01T00:00]")
}
