//go:build integration

package integration

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

func TestFlinkReadsTheTimesOfAnAvroTopic(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "Flink reads an Avro topic's times as a thousand times too large", "as a TIMESTAMP, Flink reads .*58970") {
		return
	}
	registry, k, l := outside.StartRegistry(t), outside.StartKafka(t), startLab(t)
	file := filepath.Join(t.TempDir(), "tables.yaml")
	must(t, os.WriteFile(file, []byte(`tables: {invoices: {prefix: invoice/, columns: {issued: timestamp, due: timestamp from value.issued}}}`), 0o600))
	must(t, l.commit(t.Context(), map[string]string{"invoice/1": `{"issued":"2027-01-01T03:00:00Z"}`}))
	l.rangefeed(t, "sink", "kafka", "--brokers", k.Addr, "--format=avro", "--schema-registry", registry, "--name", "avro", "--tables", file,
		"--capture", l.CaptureAddrs()[0], "--until", l.now(t).String()).expectExit(t, 0, "")

	table := fmt.Sprintf(`CREATE TABLE invoices (issued BIGINT, due TIMESTAMP(3)) WITH ('connector' = 'kafka', 'topic' = 'invoices', 'properties.bootstrap.servers' = '%s',
		'scan.startup.mode' = 'earliest-offset', 'scan.bounded.mode' = 'latest-offset', 'format' = 'debezium-avro-confluent', 'debezium-avro-confluent.url' = '%s')`, k.Addr, registry)
	rows := linesBy(t, reader("Flink", table, "SELECT TO_TIMESTAMP_LTZ(issued / 1000, 3), due FROM invoices"))
	var converted, declared string
	for _, lines := range rows {
		_, err := fmt.Sscan(lines[0], &converted, &declared)
		must(t, err)
	}
	if converted != "+I[2027-01-01T03:00:00Z," {
		t.Errorf("with the guide's conversion, Flink gives %v", rows)
	}
	if declared != "2027-01-01T03:00]" {
		t.Errorf("as a TIMESTAMP, Flink reads %s", declared)
	}
}
