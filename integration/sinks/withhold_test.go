//go:build integration

package sinks

import (
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/rangefeed/rangefeed/integration/outside"
)

func get(t testing.TB, url string) string {
	answer, err := http.Get(url)
	must(t, err)
	body, err := io.ReadAll(answer.Body)
	must(t, err, answer.Body.Close())
	return string(body)
}

// dumpFiles returns all that the files of a directory say.
func dumpFiles(t testing.TB, dir string) (all string) {
	must(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		if filepath.Ext(path) == ".parquet" {
			rows, err := parquet.ReadFile[any](path)
			all += fmt.Sprintf("%s", rows)
			return err
		}
		text, err := os.ReadFile(path)
		all += string(text)
		return err
	}))
	return all
}

func TestWhatIsWithheldAppearsNowhere(t *testing.T) {
	t.Parallel()
	l := startLab(t)
	type destination struct {
		flags []string
		dump  func() string
		// ends is what the dump must have, beside what all have.
		ends []string
	}
	for kind, start := range map[string]func(t *testing.T) destination{
		"postgres": func(t *testing.T) destination {
			url := outside.StartPostgres(t).URL
			return destination{[]string{"--url", url, "--history", "--period=1s"}, func() (all string) {
				must(t, connect(t, url).QueryRow(t.Context(), `SELECT concat(schema_to_xml('public', true, true, ''),
					' rows ', ARRAY(SELECT key FROM loads ORDER BY key), ' closed ', (SELECT sum(count) FROM postgres_closed_periods),
					' billed ', (SELECT sum(coalesce(miles, 0) - coalesce(before_miles, 0)) FROM postgres_closed_periods, loads_in_period(period_end)), '.')`).Scan(&all))
				return all
			}, []string{" rows {postgres/joins,postgres/stays} closed 3 billed 285."}}
		},
		"opensearch": func(t *testing.T) destination {
			url := outside.StartOpenSearch(t).URL
			return destination{[]string{"--url", url}, func() string {
				return get(t, url+"/_refresh") + get(t, url+"/loads-storage/_search?size=100") + get(t, url+"/loads/_count")
			}, []string{`{"count":2,`}}
		},
		"kafka": func(t *testing.T) destination {
			k := outside.StartKafka(t)
			return destination{[]string{"--brokers", k.Addr, "--debezium", "--debezium-schemas=false"}, func() (all string) {
				for _, topic := range []string{"loads", "loads.checkpoints", "kafka.transaction", "kafka.progress.kafka.0"} {
					for _, r := range consume(t, k, topic) {
						all += string(r.Key) + string(r.Value)
					}
				}
				return all
			}, []string{`{"before":null,"after":{"key":"kafka/joins"`, `{"before":{"key":"kafka/leaves"`, `"op":"d"`}}
		},
		"parquet": func(t *testing.T) destination {
			dir := t.TempDir()
			return destination{[]string{"--to", dir}, func() string { return dumpFiles(t, dir) }, []string{"op:delete"}}
		},
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			d, logs := start(t), ""
			args := func(rules string) []string {
				return append([]string{kind, "--name", kind, "--dead-letter", "--mask-key=0123456789abcdef", "--tables", tablesFile(t, `tables: {loads: {prefix: `+kind+`/, `+rules+`,
  mask: {value.card: last4, value.email: hash}, where: 'value.status != "draft" && int(value.weight ?? 1) > 0', columns: {miles: bigint, card: text}}}`)}, d.flags...)
			}
			sync := func() {
				logs += l.start(t, append(args(`omit: [value.driver.phone]`), "--until", l.now(t).Add(time.Second).String())...).exits(0, "").output()
			}
			put := func(key, status, miles string) {
				l.commit(t, kind+"/"+key, `{"status":"`+status+`","miles":`+miles+`,"driver":{"name":"Ann","phone":"SECRET"},"card":"SECRET-4242","email":"SECRET"}`)
			}
			put("stays", "open", "1")
			put("leaves", "open", "20")
			put("joins", "draft", `"SECRET"`)
			put("SECRET", "draft", "0")
			sync()
			put("stays", "open", "6")
			put("leaves", "draft", `"SECRET"`)
			put("joins", "open", "300")
			put("SECRET", "draft", "1")
			l.commit(t, kind+"/SECRET", "")
			sync()
			put("misfit", "open", `"far"`)
			l.commit(t, kind+"/cut", `{"driver":{"phone":"SECRET"`, kind+"/undecided", `{"weight":"SECRET"}`)
			sync()
			sync() // It replays the dead letters.
			logs += l.catchUp(t, args(`omit: []`)...).exits(1, "omit value.driver.phone").output()

			all := d.dump()
			if before, after, found := strings.Cut(all+logs, "SECRET"); found {
				t.Errorf("something withheld appears between %q and %.100q", before[max(0, len(before)-200):], after)
			}
			for _, want := range append(d.ends, "Ann", "****4242", kind+"/misfit", "it is not JSON", "neither true nor false") {
				if !strings.Contains(all, want) {
					t.Errorf("the destination lacks %q, and ends with %s", want, all[max(0, len(all)-300):])
				}
			}
		})
	}
}
