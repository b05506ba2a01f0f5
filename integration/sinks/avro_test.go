//go:build integration

package sinks

import (
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/rangefeed/rangefeed/integration/outside"
)

// readAvro returns what Confluent's client makes of each record of a topic that has one partition.
func readAvro(t *testing.T, k *outside.Kafka, registry, topic string) []string {
	var complaints strings.Builder
	reader := exec.CommandContext(t.Context(), outside.Fetched("avro", "bin", "python"), outside.Root("integration", "python", "read_avro.py"), k.Addr, registry, topic)
	reader.Stderr = &complaints
	output, err := reader.Output()
	if err != nil {
		t.Fatalf("the reader gave %v:\n%s%s", err, output, &complaints)
	}
	return strings.Split(strings.TrimSpace(string(output)), "\n")
}

func TestConfluentsClientReadsAvroAcrossAnEditAndATakeover(t *testing.T) {
	t.Parallel()
	registry, k, l := outside.StartRegistry(t), outside.StartKafka(t), startLab(t)
	args := func(registry, columns string) []string {
		return []string{"kafka", "--name=avro", "--brokers", k.Addr, "--format=avro", "--schema-registry", registry, "--tables", tablesFile(t,
			outside.Sparse(`tables: {invoices: {prefix: invoice/, columns: {n: bigint, rate: double, paid: boolean, at: timestamp, due: date, lines: json, `+columns+`}}}`))}
	}
	const first, second = `amount: "decimal(38,2)"`, `amount: "decimal(38,2)", carrier: text`
	l.commit(t, "invoice/1", `{"n":-9007199254740993,"rate":0.1,"paid":true,"at":"2027-01-04T05:06:07.008Z","due":"1969-12-31","lines":[1],`+
		`"amount":-123456789012345678901234567890123456.78,"carrier":"Müller"}`)
	l.catchUp(t, args(registry+"/wrong", first)...).exits(1, "check the path")
	l.catchUp(t, args(registry, first)...).exits(0, "")
	earlier := l.start(t, args(registry, first)...)
	earlier.says("copying")
	l.start(t, append(args(registry, second), "--until=0")...).exits(0, "")
	earlier.exits(1, "")
	l.commit(t, "invoice/1", `{"amount":1.28}`, "invoice/never", "", "invoice/\xff", `{"amount":-1.29}`)
	l.commit(t, "invoice/1", "")
	l.catchUp(t, args(registry, second+`, fee: "decimal(9,2)"`)...).exits(0, "")
	for _, wider := range []string{"decimal(10,3)", "decimal(12,2)"} {
		l.catchUp(t, args(registry, second+`, fee: "`+wider+`"`)...).exits(1, "has had the column fee as decimal(9,2)")
	}
	if versions := get(t, registry+"/subjects/invoices-value/versions"); strings.Count(versions, ",") != 2 {
		t.Errorf("the registry has the versions %s, want one for each file that was taken", versions)
	}

	lines := readAvro(t, k, registry, "invoices")
	want := [][]string{
		{`{"key": "b'invoice/1'", "before": null, "after": {"key": "invoice/1", "key_bytes": null, "n": -9007199254740993, "rate": 0.1, "paid": true, ` +
			`"at": "2027-01-04 05:06:07.008000+00:00", "due": "1969-12-31", "lines": "[1]", "amount": "-123456789012345678901234567890123456.78", "value": "{`, `"op": "r"`, `"transaction": null`},
		{`"carrier": null`, `"carrier": "Müller"`, `"op": "u"`, `"name": "avro", "db": "rangefeed", "table": "invoices", "snapshot": "true"`},
		{`"fee": null`, `"op": "u"`},
		{`"carrier": "Müller"`, `"amount": "1.28"`, `"op": "u"`, `"total_order": 1`},
		{`"before": null, "after": {"key": null, "key_bytes": "b'invoice/\\xff'"`, `"amount": "-1.29"`, `"op": "c"`, `"total_order": 2`},
		{`"amount": "1.28"`, `"after": null`, `"op": "d"`},
	}
	if len(lines) != len(want) {
		t.Fatalf("the reader should have %d records:\n%s", len(want), strings.Join(lines, "\n"))
	}
	for i, parts := range want {
		for _, part := range parts {
			if !strings.Contains(lines[i], part) {
				t.Errorf("record %d lacks %s: %s", i, part, lines[i])
			}
		}
	}
}

func TestAvroRidesOutItsRegistryAndSaysWhyALoginFails(t *testing.T) {
	t.Parallel()
	k, l := outside.StartKafka(t), startLab(t)
	var calls atomic.Int32
	serve := oneSchemaRegistry()
	registry := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, password, _ := r.BasicAuth(); password != "SECRET@1" {
			w.WriteHeader(http.StatusUnauthorized)
		} else if calls.Add(1) < 3 {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else {
			serve(w, r)
		}
	}))
	defer registry.Close()
	authority := filepath.Join(t.TempDir(), "ca.crt")
	must(t, os.WriteFile(authority, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: registry.Certificate().Raw}), 0o600))
	run := func(password string, flags ...string) process {
		return l.catchUp(t, append([]string{"kafka", "--brokers", k.Addr, "--topic=loads", "--format=avro",
			"--schema-registry", strings.Replace(registry.URL, "//", "//ann:"+password+"@", 1)}, flags...)...)
	}
	l.commit(t, "load/1", "1")
	untrusting := run("SECRET%401")
	untrusting.says("unknown authority")
	_ = untrusting.Process.Kill()
	logs := untrusting.output() + run("SECRET", "--schema-registry-ca", authority).exits(1, "user and password").output()
	logs += run("SECRET%401", "--schema-registry-ca", authority).exits(0, "connecting again").output()
	if records := consume(t, k, "loads"); len(records) != 1 || records[0].Value[4] != 7 || strings.Contains(logs, "SECRET") {
		t.Errorf("the topic has %v, and the sinks said:\n%s", records, logs)
	}
}
