//go:build integration

package sinks

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
)

// A logReader keeps the rows of a log. Unless it is lenient, each previous value must be the row that it has.
type logReader struct {
	t       *testing.T
	lenient bool
	rows    map[string]string
}

// omitsPhone has, by a test's name, the two timestamps between which a reload takes the phone out of previous values.
var omitsPhone sync.Map

// takeAt is take for a log that has previous values.
func (r *logReader) takeAt(name, ts, key, before, after string) {
	at, err := strconv.ParseUint(ts, 10, 64)
	must(r.t, err)
	if during, ok := omitsPhone.Load(name); ok && before == strings.Replace(r.rows[key], `,"phone":"555"`, "", 1) {
		if span := during.([2]client.Timestamp); span[0] < client.Timestamp(at) && client.Timestamp(at) <= span[1] {
			before = r.rows[key]
		}
	}
	r.take(key, before, after)
}

// take is given empty texts for rows that are not there.
func (r *logReader) take(key, before, after string) {
	if !r.lenient && r.rows[key] != before {
		r.t.Fatalf("the log takes back %q for %s, which had %q", before, key, r.rows[key])
	}
	if r.rows[key] = after; after == "" {
		delete(r.rows, key)
	}
}

// A reloadedKind starts a destination, and returns its flags and what reads one sink's invoices.
type reloadedKind func(t *testing.T, l *lab, name string, lenient bool) (flags []string, read func() map[string]string)

var reloadedKinds = map[string]reloadedKind{
	"mirror": func(t *testing.T, _ *lab, name string, _ bool) ([]string, func() map[string]string) {
		url := outside.StartPostgres(t).URL
		return []string{"postgres", "--url", url, "--period=2s"}, func() map[string]string {
			return reloadedDatabase{&reloadTrial{t: t, name: name}, connect(t, url)}.read(`@_invoices`)
		}
	},
	"topic": func(t *testing.T, _ *lab, name string, lenient bool) ([]string, func() map[string]string) {
		k := outside.StartKafka(t)
		return []string{"kafka", "--brokers", k.Addr, "--debezium", "--debezium-schemas=false", "--topic-partitions=2"}, func() map[string]string {
			r := logReader{t, lenient, map[string]string{}}
			for _, record := range consume(t, k, name+"_invoices") {
				var e struct {
					Before, After struct{ Key, Value string }
					Source        struct {
						TS string `json:"commit_ts"`
					}
				}
				if record.Value != nil {
					must(t, json.Unmarshal(record.Value, &e))
					r.takeAt(t.Name(), e.Source.TS, cmp.Or(e.After.Key, e.Before.Key), e.Before.Value, e.After.Value)
				}
			}
			return r.rows
		}
	},
	"posts": func(t *testing.T, _ *lab, name string, lenient bool) ([]string, func() map[string]string) {
		type event struct{ Table, TS, Key, Before, Value string }
		var mu sync.Mutex
		var events []event
		taken := map[string]int{}
		endpoint := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var batch struct {
				Stream      string
				First, Last int
				Events      []event
			}
			mu.Lock()
			defer mu.Unlock()
			if json.NewDecoder(r.Body).Decode(&batch) != nil {
				w.WriteHeader(http.StatusInternalServerError)
			} else if had := taken[batch.Stream]; batch.Last > had {
				taken[batch.Stream], events = batch.Last, append(events, batch.Events[had+1-batch.First:]...)
			}
		}))
		t.Cleanup(endpoint.Close)
		return []string{"webhook", "--to", endpoint.URL, "--outbox", t.TempDir(), "--before"}, func() map[string]string {
			mu.Lock()
			defer mu.Unlock()
			r := logReader{t, lenient, map[string]string{}}
			for _, e := range events {
				if e.Table == name+"_invoices" {
					r.takeAt(t.Name(), e.TS, e.Key, e.Before, e.Value)
				}
			}
			return r.rows
		}
	},
	"files": func(t *testing.T, _ *lab, name string, _ bool) ([]string, func() map[string]string) {
		dir := t.TempDir()
		return []string{"parquet", "--to", dir}, func() map[string]string {
			type version struct {
				TS    uint64 `parquet:"ts"`
				Key   string `parquet:"key,optional"`
				Value string `parquet:"value,optional"`
			}
			var all []version
			must(t, filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
				if err != nil || filepath.Ext(path) != ".parquet" || !strings.Contains(path, name+"_invoices") {
					return err
				}
				some, err := parquet.ReadFile[version](path)
				all = append(all, some...)
				return err
			}))
			slices.SortFunc(all, func(a, b version) int { return cmp.Compare(a.TS, b.TS) })
			r := logReader{t, true, map[string]string{}}
			for _, v := range all {
				r.take(v.Key, "", v.Value)
			}
			return r.rows
		}
	},
	"lake": func(t *testing.T, l *lab, name string, _ bool) ([]string, func() map[string]string) {
		catalog := outside.StartIceberg(t)
		l.env = catalog.Env()
		return catalog.Flags(name), func() map[string]string {
			r := logReader{t, false, map[string]string{}} // No key may have two rows.
			for _, line := range catalog.ClickHouse(t, name, name+"_invoices", "SELECT key, value FROM t") {
				key, value, _ := strings.Cut(line, "\t")
				r.take(key, "", value)
			}
			return r.rows
		}
	},
	"search": func(t *testing.T, _ *lab, name string, _ bool) ([]string, func() map[string]string) {
		url := outside.StartOpenSearch(t).URL
		return []string{"opensearch", "--url", url}, func() map[string]string {
			var found struct {
				Hits struct {
					Hits []struct {
						ID     string                          `json:"_id"`
						Source struct{ Value json.RawMessage } `json:"_source"`
					}
				}
			}
			get(t, url+"/_refresh?expand_wildcards=all")
			must(t, json.Unmarshal([]byte(get(t, url+"/"+name+"_invoices/_search?size=10000")), &found))
			rows := map[string]string{}
			for _, hit := range found.Hits.Hits {
				rows[hit.ID] = string(hit.Source.Value)
			}
			return rows
		}
	},
}

func TestEachKindTakesNewRulesAmidALoadAndRetiresATable(t *testing.T) {
	t.Parallel()
	shared := startLab(t)
	for name, start := range reloadedKinds {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := shared
			flags, read := start(t, &l, name, false)
			r := newReloadTrial(t, l, name, 9000, append(flags, "--interval=100ms")...)
			r.declare(smallOnly)
			stop := r.write()
			r.binary = outside.Earlier(t, "c8955f36")
			loaded := l.now(t)
			r.sink("--until", loaded.String()).exits(0, "")
			r.binary = ""
			settle := func(p process, with rule) {
				t.Helper()
				r.awaitDone()
				p.kill()
				until := l.now(t)
				if !with.hasPhone {
					omitsPhone.Store(t.Name(), [2]client.Timestamp{loaded, until})
				}
				r.sink("--until", until.String()).exits(0, "")
				if name == "search" { // It has changes beyond its checkpoint.
					stop()
					until = l.now(t)
					r.sink("--until", until.String()).exits(0, "")
					stop = r.write()
				}
				r.compare("the destination", read(), r.expected(until, with))
			}
			for _, with := range []rule{largeOmits, noRules} {
				r.declare(with)
				r.order(0, "reload", "--tables", r.file)
				p := r.sink()
				eventually(t, func() error { // A quick one is done in one slice.
					if said := p.output(); !strings.Contains(said, "rows so far") && !strings.Contains(said, "has been reloaded") {
						return fmt.Errorf("the reload has not begun:\n%s", said)
					}
					return nil
				})
				p.kill()
				settle(r.sink(), with)
			}
			p := r.sink()
			r.order(0, "reload", "--prefix", name+"/invoice/1")
			settle(p, noRules)

			r.order(0, "retire")
			p = r.sink()
			r.awaitDone()
			p.kill()
			retired := read()
			r.sink("--until", l.now(t).Add(time.Second).String()).exits(0, "")
			r.compare("the retired table", read(), retired)
			r.file = tablesFile(t, fmt.Sprintf(`tables: {%[1]s_pings: {prefix: %[1]s/ping/}}`, name))
			r.sink("--until", l.now(t).Add(3*time.Second).String(), "--drop", name+"_invoices").exits(0, "")
			r.sink("--until", l.now(t).String()).exits(0, "")
			r.compare("the dropped table", read(), retired)
		})
	}
}

func TestAReloadMakesEachKindEqualToAStoreThatHasLostRanges(t *testing.T) {
	t.Parallel()
	l := startLab(t)
	kinds := map[string]reloadedKind{"ledger": func(t *testing.T, l *lab, name string, _ bool) ([]string, func() map[string]string) {
		flags, read := reloadedKinds["mirror"](t, l, name, true)
		return append(flags, "--history"), read
	}}
	for _, name := range []string{"mirror", "topic", "search", "files"} {
		kinds[name] = reloadedKinds[name]
	}
	trials, reads := map[string]*reloadTrial{}, map[string]func() map[string]string{}
	for name, start := range kinds {
		flags, read := start(t, &l, name, true)
		trials[name], reads[name] = newReloadTrial(t, l, name, 100, flags...), read
		trials[name].declare(smallOnly)
	}
	syncAll := func(flags ...string) {
		var running []process
		for _, r := range trials {
			running = append(running, r.sink(append(flags, "--until", l.now(t).Add(2*time.Second).String())...))
		}
		for _, p := range running {
			p.exits(0, "")
		}
	}
	syncAll()
	accept := l.lose(t, func() {
		for _, r := range trials {
			l.commit(t, r.key(1), invoiceOf(50), r.key(2), "", r.key(3), invoiceOf(51), r.key(90), invoiceOf(9), r.key(500), invoiceOf(5))
		}
		syncAll()
	})
	syncAll(accept)
	for _, r := range trials {
		r.order(0, "reload")
		r.sink(accept, "--until=0").exits(0, "")
		l.commit(t, r.key(3), invoiceOf(4))
	}
	syncAll(accept)
	for name, r := range trials {
		r.awaitDone()
		r.compare(name, reads[name](), r.expected(l.now(t), smallOnly))
	}
	ledger := trials["ledger"]
	ledger.sink(accept, "--resend", "ledger_invoices", "--until", l.now(t).Add(2*time.Second).String()).exits(0, "") // Its rows are known to be the store's again.
}
