//go:build integration

package sinks

import (
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"testing"

	"github.com/rangefeed/rangefeed/integration/outside"
)

// upserted returns what a reader that upserts the fields of each record has in some columns of an Avro topic's rows.
func upserted(t *testing.T, k *outside.Kafka, registry, topic string, columns ...string) map[string]string {
	rows, shown := map[any]map[string]any{}, map[string]string{}
	for _, line := range readAvro(t, k, registry, topic) {
		var change struct{ Before, After map[string]any }
		must(t, json.Unmarshal([]byte(line), &change))
		if key := change.After["key"]; key == nil {
			delete(rows, change.Before["key"])
		} else if rows[key] == nil {
			rows[key] = change.After
		} else {
			maps.Copy(rows[key], change.After)
		}
	}
	for key, row := range rows {
		for _, column := range columns {
			shown[fmt.Sprint(key)] += fmt.Sprintf("[%v]", row[column])
		}
	}
	return shown
}

func TestAvroRefusesAFinerTimeUntilItsColumnIsText(t *testing.T) {
	t.Parallel()
	registry, k, l := outside.StartRegistry(t), outside.StartKafka(t), startLab(t)
	const coarse, fine = "1969-12-31T23:59:59.999Z", "2027-01-04T05:06:07.123456789Z"
	advice := regexp.MustCompile(`replace the column with \\?"(.*?)\\?", and start each partition once with --drop ([\w.]+)`)
	for _, name := range []string{"loading", "stopped", "lettered"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run := func(columns string, flags ...string) process {
				return l.catchUp(t, append([]string{"kafka", "--name", name, "--brokers", k.Addr, "--format=avro", "--schema-registry", registry,
					"--tables", tablesFile(t, `tables: {`+name+`: {prefix: `+name+`/, columns: {`+columns+`}}}`)}, flags...)...)
			}
			expect := func(want map[string]string) {
				t.Helper()
				if got := upserted(t, k, registry, name, "at", "at_text"); !maps.Equal(got, want) {
					t.Errorf("the reader has %v, want %v", got, want)
				}
			}
			first, second := name+"/1", name+"/2"
			l.commit(t, first, `{"at":"`+coarse+`"}`)
			if name != "loading" {
				run("at: timestamp").exits(0, "")
			}
			l.commit(t, second, `{"at":"`+fine+`"}`)
			said := run("at: timestamp").exits(1, "finer than Avro's milliseconds").output()
			if name == "lettered" {
				run("at: timestamp", "--dead-letter").exits(0, "")
				expect(map[string]string{first: "[1969-12-31 23:59:59.999000+00:00][<nil>]"})
			}
			steps := advice.FindStringSubmatch(said)
			if steps == nil {
				t.Fatalf("the sink gave no advice: %s", said)
			}
			run(steps[1], "--drop", steps[2]).exits(0, "")
			run(steps[1]).exits(0, "")
			expect(map[string]string{first: "[<nil>][" + coarse + "]", second: "[<nil>][" + fine + "]"})
		})
	}
}
