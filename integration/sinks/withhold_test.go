//go:build integration

package sinks

import (
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/timeline"
)

const maskKey = "--mask-key=0123456789abcdef"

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

// awaitNextSecond keeps later commits out of the period in which a sink has begun, which is partial and never closed.
func (l lab) awaitNextSecond(t testing.TB) {
	for began := l.now(t).Time().Unix(); l.now(t).Time().Unix() == began; {
		time.Sleep(20 * time.Millisecond)
	}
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
				return get(t, url+"/_refresh?expand_wildcards=all") + get(t, url+"/loads-storage/_search?size=100") + get(t, url+"/loads/_count")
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
		"webhook": func(t *testing.T) destination {
			dir := t.TempDir()
			endpoint := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if body, err := io.ReadAll(r.Body); err != nil || os.WriteFile(filepath.Join(dir, r.Header.Get("Webhook-Id")), body, 0o600) != nil {
					w.WriteHeader(http.StatusInternalServerError)
				}
			}))
			t.Cleanup(endpoint.Close)
			return destination{[]string{"--to", endpoint.URL, "--outbox", t.TempDir(), "--before"}, func() string { return dumpFiles(t, dir) },
				[]string{`"key":"webhook/leaves","before":`, `"key":"webhook/cut","misfit":"it is not JSON"`, `"key":"webhook/stays/draft","misfit":"its key fits no table"`}}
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
				return append([]string{kind, "--name", kind, "--dead-letter", maskKey, "--tables", tablesFile(t, `tables: {loads: {pattern: "`+kind+`/{id}", `+rules+`,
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
			l.awaitNextSecond(t)
			put("stays", "open", "6")
			put("leaves", "draft", `"SECRET"`)
			put("joins", "open", "300")
			put("SECRET", "draft", "1")
			l.commit(t, kind+"/SECRET", "")
			sync()
			put("misfit", "open", `"far"`)
			l.commit(t, kind+"/cut", `{"driver":{"phone":"SECRET"`, kind+"/undecided", `{"status":"open","weight":"SECRET"}`)
			sync()
			sync() // It replays the dead letters.
			l.commit(t, kind+"/stays/draft", `{"driver":{"phone":"SECRET"}}`)
			if kind == "postgres" { // A history could never replay a letter that lacks its value.
				logs += l.catchUp(t, args(`omit: [value.driver.phone]`)...).exits(1, "add a table whose pattern it matches").output()
			} else {
				sync()
				sync()
			}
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

func TestAKeyOfNoTableIsBilledOnceItHasOneThatWithholds(t *testing.T) {
	t.Parallel()
	l, url := startLab(t), outside.StartPostgres(t).URL
	run := func(more string, flags ...string) process {
		return l.start(t, append([]string{"postgres", "--name=postgres", maskKey, "--url", url, "--history", "--period=1s", "--dead-letter", "--until", l.now(t).Add(time.Second).String(),
			"--tables", tablesFile(t, `tables: {loads: {pattern: "load/{id}", omit: [value.phone]}`+more+`}`)}, flags...)...)
	}
	const stops = `, stops: {pattern: "load/{id}/stop/{n}", keep: [value.city]}`
	run("").exits(0, "")
	l.awaitNextSecond(t)
	l.commit(t, "load/1/stop/1", `{"city":"Reno","phone":"SECRET"}`)
	run("").exits(1, "add a table whose pattern it matches")
	run(stops).exits(0, "")
	l.commit(t, "load/1/junk", `{"phone":"SECRET"}`)
	run(stops).exits(1, "--discard")
	l.commit(t, "load/1/junk", "")
	run(stops, "--discard=load/1/junk").exits(0, "")
	var all, billed string
	must(t, connect(t, url).QueryRow(t.Context(), `SELECT schema_to_xml('public', true, true, '')::text, concat(
		(SELECT value FROM postgres_closed_periods, stops_in_period(period_end)), (SELECT sum(count) FROM postgres_closed_periods))`).Scan(&all, &billed))
	if strings.Contains(all, "SECRET") || billed != `{"city":"Reno"}3` {
		t.Errorf("the bills and the count of closed changes are %s, in a database that has %s", billed, all)
	}
}

func TestNoDigestConfirmsAGuessAtAWithheldField(t *testing.T) {
	t.Parallel()
	l, url := startLab(t), outside.StartPostgres(t).URL
	conn := connect(t, url)
	run := func(flags ...string) process {
		return l.catchUp(t, append([]string{"postgres", "--name=pins", "--url", url, "--history", "--period=1s", "--dead-letter",
			"--tables", tablesFile(t, `tables: {loads: {prefix: load/, omit: [value.pin], columns: {miles: bigint null}}}`)}, flags...)...)
	}
	audit := func(from, until client.Timestamp) client.Sum {
		whole, err := l.feed.Audit(t.Context(), from, until, client.Keys{})
		must(t, err)
		return whole
	}
	run().exits(2, "set RANGEFEED_MASK_KEY")
	run(maskKey).exits(0, "")
	l.awaitNextSecond(t)
	l.commit(t, "load/misfit", `{"miles":"far","pin":1234}`) // Its dead letter keeps the periods open, and their audits stored.
	l.awaitNextSecond(t)
	var position timeline.Position
	for position.Older.Sum.Count == 0 { // A position has only the changes of its last few seconds.
		l.commit(t, "load/1", `{"pin":1234}`)
		run(maskKey).exits(0, "")
		var history string
		err := conn.QueryRow(t.Context(), `SELECT split_part(progress->>'history', '.', 1) FROM pins_progress`).Scan(&history)
		must(t, err)
		position, err = timeline.Parse(history)
		must(t, err)
	}
	for _, w := range []timeline.Window{position.Older, position.Newer} {
		if whole := audit(w.From, position.TS); w.Sum.Count != whole.Count || w.Sum.Digest == whole.Digest {
			t.Errorf("the progress has %v, want the count but not the digest of the whole values, %v", w.Sum, whole)
		}
	}

	var start time.Time
	var audited, applied, excess uint64
	must(t, conn.QueryRow(t.Context(), `SELECT period_start, a.digest, s.digest FROM pins_audits a JOIN pins_period_sums s USING (period_start)
		WHERE a.count > 0 ORDER BY period_start LIMIT 1`).Scan(&start, &audited, &applied))
	from := client.LastBefore(start)
	must(t, conn.QueryRow(t.Context(), `SELECT values_digest FROM pins_state_sums WHERE name = '.withheld' AND ts = $1 AND partition = 0`, int64(from)).Scan(&excess))
	if whole := audit(from, client.LastBefore(start.Add(time.Second))); audited == whole.Digest || applied+excess == whole.Digest {
		t.Error("the sums of an open period give the digest of the whole values")
	}
	run(maskKey+"0").exits(1, "another RANGEFEED_MASK_KEY")
	run(maskKey).exits(0, "")
}

func TestLettersOfALoadPassTheRulesOfTheirNewTable(t *testing.T) {
	t.Parallel()
	l, url := startLab(t), outside.StartPostgres(t).URL
	l.commit(t, "load/1/fee", `{"card":"SECRET-4242","phone":"SECRET"}`, "load/2/fee", `{"test":true,"note":"SECRET"}`)
	until := l.now(t).String()
	for _, more := range []string{"", `, fees: {pattern: "load/{id}/fee", omit: [value.phone], mask: {value.card: last4}, where: not value.test, optional: [value.test]}`} {
		l.start(t, "postgres", "--name=books", maskKey, "--url", url, "--history", "--dead-letter", "--until", until,
			"--tables", tablesFile(t, `tables: {loads: {pattern: "load/{id}"}`+more+`}`)).exits(0, "")
	}
	var all, fees string
	must(t, connect(t, url).QueryRow(t.Context(), `SELECT schema_to_xml('public', true, true, '')::text, (SELECT string_agg(value::text, '') FROM fees)`).Scan(&all, &fees))
	if strings.Contains(all, "SECRET") || fees != `{"card": "****4242"}` {
		t.Errorf("the fees are %s, in a database that has %s", fees, all)
	}
}
