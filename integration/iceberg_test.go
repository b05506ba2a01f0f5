//go:build integration

package integration

import (
	"encoding/hex"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/iceberg"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// An icebergSystem has a namespace for each name, with the table kv. ClickHouse reads it. Spark's tests are in the package iceberg.
type icebergSystem struct{ *outside.Iceberg }

func startIceberg(t testing.TB) icebergSystem { return icebergSystem{outside.StartIceberg(t)} }

// flags retain little, so that sweeps meet every fault too.
func (s icebergSystem) flags(name string) []string {
	return append(s.Flags(name), "--table", "kv", "--retain", "1s")
}

func (s icebergSystem) destination(t testing.TB, name string) sink.Destination {
	d, err := iceberg.New(iceberg.Config{
		Catalog: s.Catalog, Prefix: outside.TableBucket, SigV4: "s3", S3Endpoint: s.S3, Namespace: name, Tables: tables.Default("kv"),
		Retain: iceberg.DefaultRetain, MaxSnapshots: iceberg.DefaultMaxSnapshots,
	})
	must(t, err)
	return d
}

func (icebergSystem) unfit() []byte { return nil }

func (icebergSystem) deadLetters(testing.TB, string, string) []string { return nil }

func (s icebergSystem) read(t testing.TB, name string) contents {
	rows := map[string]string{}
	for _, line := range s.ClickHouse(t, name, "kv", "SELECT hex(key_bytes), hex(coalesce(value, value_text, value_bytes)) FROM t") {
		keyText, valueText, _ := strings.Cut(line, "\t")
		key, keyErr := hex.DecodeString(keyText)
		value, err := hex.DecodeString(valueText)
		must(t, keyErr, err)
		if _, twice := rows[string(key)]; twice {
			t.Fatalf("key %q has two rows", key)
		}
		rows[string(key)] = string(value)
	}
	return contents{rows: rows}
}
