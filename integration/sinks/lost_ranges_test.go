//go:build integration

package sinks

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
)

func (l lab) rangefeed(t testing.TB, args ...string) []byte {
	t.Helper()
	var complaints strings.Builder
	cmd := exec.CommandContext(t.Context(), clustertest.Binary(t), append(args, "--control", l.ControlAddrs()[0])...)
	cmd.Stderr = &complaints
	output, err := cmd.Output()
	if err != nil && args[0] != "status" { // That one fails while anything is amiss.
		t.Fatalf("%v: %v\n%s%s", args, err, output, &complaints)
	}
	return output
}

func (l lab) status(t testing.TB) (s client.ClusterStatus) {
	must(t, json.Unmarshal(l.rangefeed(t, "status", "--json"), &s))
	return s
}

// lose has a recovery of ranges take what during commits, and returns the flag that accepts the loss.
func (l lab) lose(t testing.TB, during func()) string {
	ids := map[string]string{}
	for _, s := range l.status(t).Stores {
		ids[s.Address] = fmt.Sprint(s.ID)
	}
	l.rangefeed(t, "range", "transfer", "a", "--to", ids[l.Stores[0].Addr()]) // A leader has every commit.
	l.Stores[0].Stop()
	during()
	for _, n := range l.Stores[1:] {
		n.Kill()
		must(t, os.RemoveAll(n.Dir))
	}
	must(t, l.Start())
	for _, n := range l.Stores {
		must(t, n.WaitHealthy(t.Context()))
	}
	l.rangefeed(t, "recover", "ranges", "--lost", ids[l.Stores[1].Addr()]+","+ids[l.Stores[2].Addr()], "--confirm")
	_, err := l.feed.Audit(t.Context(), 0, l.now(t), client.Keys{})
	lost, refused := errors.AsType[*client.DataLostError](err)
	if !refused {
		t.Fatalf("an audit got %v", err)
	}
	return "--accept-loss=" + lost.Losses[0].ID
}

// syncAll runs some sinks until a period of one second has ended.
func (l lab) syncAll(t testing.TB, sinks map[string][]string, flags ...string) {
	t.Helper()
	var running []process
	for name, args := range sinks {
		running = append(running, l.start(t, slices.Concat(args, flags, []string{"--name", name, "--until", l.now(t).Add(time.Second).String()})...))
	}
	for _, p := range running {
		p.exits(0, "")
	}
}

func TestNoSinkTakesTheStoreForItsDestinationAfterALossOfRanges(t *testing.T) {
	t.Parallel()
	l, pg, search, k := startLab(t), outside.StartPostgres(t).URL, outside.StartOpenSearch(t).URL, outside.StartKafka(t)
	posts, files, catalog := t.TempDir(), t.TempDir(), outside.StartIceberg(t)
	l.env = catalog.Env()
	endpoint := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body, err := io.ReadAll(r.Body); err != nil || os.WriteFile(filepath.Join(posts, r.Header.Get("Webhook-Id")), body, 0o600) != nil {
			w.WriteHeader(http.StatusInternalServerError)
		}
	}))
	t.Cleanup(endpoint.Close)
	admin, err := kadm.NewOptClient(kgo.SeedBrokers(k.Addr))
	must(t, err)
	defer admin.Close()
	_, err = admin.CreateTopic(t.Context(), 1, 1, map[string]*string{"retention.ms": new("86400000")}, "trimmed")
	must(t, err)
	const filtered, plain = `prefix: f/, where: 'value.n > 0'`, `prefix: p/`
	sinks := map[string][]string{}
	add := func(name, rules string, args ...string) {
		sinks[name] = append(args, "--dead-letter", maskKey, "--tables", tablesFile(t, `tables: {`+name+`: {`+rules+`, columns: {n: bigint}}}`))
	}
	add("ledger", filtered, "postgres", "--url", pg, "--history", "--period=1s")
	add("found", filtered, "opensearch", "--url", search)
	add("topic", filtered, "kafka", "--brokers", k.Addr, "--topic-partitions=1")
	add("connect", filtered, "kafka", "--brokers", k.Addr, "--topic-partitions=1", "--debezium")
	add("trimmed", filtered, "kafka", "--brokers", k.Addr, "--topic-partitions=1")
	add("frozen", filtered, catalog.Flags("lake")...)
	add("files", filtered, "parquet", "--to", files)
	add("posts", filtered, "webhook", "--to", endpoint.URL, "--outbox", t.TempDir())
	add("mirror", plain, "postgres", "--url", pg)
	add("search", plain, "opensearch", "--url", search)
	add("envelopes", plain, "kafka", "--brokers", k.Addr, "--topic-partitions=1", "--debezium", "--debezium-schemas=false")
	add("lake", plain, "parquet", "--to", t.TempDir())
	expectLetters := func(want int) {
		t.Helper()
		letters := map[string]int{}
		for _, s := range l.status(t).Sinks {
			letters[s.Name] = int(s.DeadLetters)
		}
		for _, name := range []string{"mirror", "search", "envelopes", "lake"} {
			if letters[name] != want {
				t.Errorf("the sink %s has %d dead letters, want %d", name, letters[name], want)
			}
		}
	}
	records := func(topic string) (all string) {
		for _, r := range consume(t, k, topic) {
			all += string(r.Key) + string(r.Value)
		}
		return all
	}

	l.commit(t, "f/kept", `{"n":1}`, "f/deleted", `{"n":0}`, "f/redrafted", `{"n":0}`, "f/SECRET", `{"n":0}`, "p/twice", `{"n":1}`)
	l.syncAll(t, sinks)
	l.commit(t, "p/twice", `{"n":"kept"}`)
	accept := l.lose(t, func() {
		l.commit(t, "f/deleted", `{"n":20}`, "f/redrafted", `{"n":300}`, "f/new", `{"n":4000}`, "p/twice", `{"n":"lost"}`, "p/once", `{"n":"lost"}`, "p/new", `{"n":1}`)
		l.syncAll(t, sinks)
	})
	l.syncAll(t, sinks, accept)
	l.syncAll(t, sinks)
	expectLetters(2)

	l.commit(t, "f/deleted", "", "f/redrafted", `{"n":-1}`, "f/new", "", "f/SECRET", "", "p/twice", `{"n":2}`, "p/once", "", "p/new", "")
	l.commit(t, "f/redrafted", `{"n":-2}`)
	_, err = admin.DeleteRecords(t.Context(), kadm.Offsets{"trimmed": {0: {Topic: "trimmed", At: 1}}})
	must(t, err)
	trimmed, webhook := sinks["trimmed"], sinks["posts"]
	for _, name := range []string{"trimmed", "posts"} {
		l.catchUp(t, append(sinks[name], "--name", name)...).exits(1, "cannot tell whether the destination has that row")
		delete(sinks, name)
	}
	l.syncAll(t, sinks)
	expectLetters(0)
	var billed string
	must(t, connect(t, pg).QueryRow(t.Context(), `SELECT concat(ARRAY(SELECT key FROM ledger), ' ', count(*), ' ', sum(coalesce(n, 0) - coalesce(before_n, 0)))
		FROM ledger_changes WHERE ts <= (SELECT max(until_ts) FROM ledger_closed_periods)`).Scan(&billed))
	if billed != "{f/kept} 6 0" {
		t.Errorf("the ledger's rows, its closed changes and their sum are %s", billed)
	}
	if count := get(t, search+"/found/_refresh") + get(t, search+"/found/_count"); !strings.Contains(count, `{"count":1,`) {
		t.Errorf("the index has %s", count)
	}
	if sent := records("envelopes"); !strings.Contains(sent, `{"before":{"key":"p/new","n":null},"after":null`) {
		t.Errorf("no envelope deletes the row that the store has lost: %s", sent)
	}
	for name, deletes := range map[string]int{
		"topic": strings.Count(records("topic"), `"op":"delete"`), "connect": strings.Count(records("connect"), `"op":"d"`), "files": strings.Count(dumpFiles(t, files), "op:delete"),
	} {
		if deletes != 3 {
			t.Errorf("the sink %s has sent %d deletes", name, deletes)
		}
	}
	if keys := catalog.ClickHouse(t, "lake", "frozen", "SELECT key FROM t"); !slices.Equal(keys, []string{"f/kept"}) {
		t.Errorf("Iceberg has %v", keys)
	}
	if all := get(t, search+"/found-storage/_search?size=100") + records("topic") + records("connect") + dumpFiles(t, files) + dumpFiles(t, posts); strings.Contains(all, "SECRET") {
		t.Errorf("a key that never matched has been sent: %s", all)
	}

	l.syncAll(t, map[string][]string{"posts": webhook}, "--delete-unmatched")
	for _, key := range []string{"deleted", "redrafted", "new"} {
		if sent := dumpFiles(t, posts); !strings.Contains(sent, `"key":"f/`+key+`"}`) || strings.Contains(sent, `:-1`) {
			t.Errorf("the endpoint lacks the delete of %s, or has a value that does not match: %s", key, sent)
		}
	}

	_, err = admin.DeleteTopic(t.Context(), "trimmed")
	must(t, err)
	l.syncAll(t, map[string][]string{"trimmed": trimmed}, "--resend=trimmed")
	if sent := records("trimmed"); strings.Count(sent, `"key":"f/`) != 1 || !strings.Contains(sent, "f/kept") {
		t.Errorf("the topic that was loaded again has %s", sent)
	}
}

func TestALedgerWaitsForACorrectionThatARecoveryHasLost(t *testing.T) {
	t.Parallel()
	l, pg := startLab(t), outside.StartPostgres(t).URL
	args := []string{"postgres", "--url", pg, "--history", "--period=1s", "--dead-letter", "--tables", tablesFile(t, `tables: {bills: {prefix: b/, columns: {n: bigint}}}`)}
	ledger := map[string][]string{"postgres": args}
	args = slices.Clip(append(args, "--name=postgres"))
	l.commit(t, "b/lost", `{"n":1}`)
	l.syncAll(t, ledger)
	l.commit(t, "b/lost", `{"n":"bad"}`, "b/kept", `{"n":"bad"}`)
	l.syncAll(t, ledger)
	l.commit(t, "b/kept", `{"n":20}`)
	accept := l.lose(t, func() {
		l.commit(t, "b/lost", `{"n":300}`)
		l.start(t, append(args, "--discard=b/lost", "--discard=b/kept", "--until=0")...).exits(0, "discarding")
	})
	for range 2 {
		l.catchUp(t, append(args, accept)...).exits(1, `lost the corrections of 1 discarded changes, such as that of the key "b/lost"`)
	}
	l.commit(t, "b/lost", `{"n":4000}`)
	l.syncAll(t, ledger, accept)
	var sum int
	must(t, connect(t, pg).QueryRow(t.Context(), `SELECT sum(n) FROM bills_as_of((SELECT max(period_end) FROM postgres_closed_periods))`).Scan(&sum))
	if sum != 4020 {
		t.Errorf("the last closed period ends with %d", sum)
	}

	_, err := connect(t, pg).Exec(t.Context(), `UPDATE postgres_progress SET progress = progress - 'lost_ranges' - 'outlived' - 'requires'`) // An earlier release stored none.
	must(t, err)
	l.start(t, append(args, "--resend=bills", "--until=0")...).exits(1, "has accepted a loss of ranges")
}
