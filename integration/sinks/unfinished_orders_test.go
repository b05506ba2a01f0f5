//go:build integration

package sinks

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/rangefeed/rangefeed/integration/outside"
)

// startEndpoint returns a URL that answers with a status.
func startEndpoint(t *testing.T) (url string, status *atomic.Int64) {
	status = new(atomic.Int64)
	status.Store(http.StatusOK)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(int(status.Load()))
	}))
	t.Cleanup(server.Close)
	return server.URL, status
}

func TestWorkersOfAWebhookShareOneEndpointAndWhatTheyKnowOfIt(t *testing.T) {
	t.Parallel()
	l := startLab(t)
	production, status := startEndpoint(t)
	staging, _ := startEndpoint(t)
	r := newReloadTrial(t, l, "hooks", 50, "webhook", "--outbox", t.TempDir(), "--partitions=2")
	r.declare(noRules)
	bothGoOn := func(p process) {
		t.Helper()
		if !l.goesOn(p, "hooks.0", "level=ERROR") || !l.goesOn(p, "hooks.1", "level=ERROR") {
			t.Fatal("the worker has ended")
		}
	}
	first := r.sink("--to", production)
	bothGoOn(first)
	r.write()
	r.sink("--to", staging).exits(1, "give every worker the same destination")
	bothGoOn(first)

	second := r.sink("--to", production)
	second.says("copying")
	bothGoOn(first)
	status.Store(http.StatusNotFound)
	second.kill()
	had := strings.Count(first.output(), "this worker's share has changed")
	eventually(t, func() error {
		after := strings.Split(first.output(), "this worker's share has changed")
		if said := after[len(after)-1]; len(after) <= had+1 || !strings.Contains(said, "partition=0 error") || !strings.Contains(said, "partition=1 error") {
			return fmt.Errorf("the worker does not try both partitions again:\n%s", said)
		}
		return nil
	})
	status.Store(http.StatusOK)
	bothGoOn(first)
}

func TestAPauseDoesNotVouchForAStalledSink(t *testing.T) {
	t.Parallel()
	r := newReloadTrial(t, startLab(t), "stalled", 1, "parquet", "--to", t.TempDir(), "--interval=1s")
	r.declare(noRules)
	p := r.sink()
	r.goesOn(p, "stalled", "level=ERROR")
	must(t, p.Process.Signal(syscall.SIGSTOP))
	if said := r.run(t, 1, "pause", "stalled"); !strings.Contains(said, "may still write") {
		t.Errorf("the command says %s", said)
	}
	must(t, p.Process.Signal(syscall.SIGCONT))
	p.says("paused, until")
	r.shows(t, []string{"list"}, "paused")
	r.run(t, 0, "pause", "stalled")
}

func TestAReloadThatCannotFindTheRowsThatTheStoreHasLostIsNeverDone(t *testing.T) {
	t.Parallel()
	l := startLab(t)
	url, _ := startEndpoint(t)
	r := newReloadTrial(t, l, "blind", 10, "webhook", "--to", url, "--outbox", t.TempDir())
	r.declare(noRules)
	r.sink("--until", l.now(t).String()).exits(0, "")
	accept := l.lose(t, func() {
		l.commit(t, r.key(500), invoiceOf(5))
		r.sink("--until", l.now(t).String()).exits(0, "")
	})
	r.sink(accept, "--until", l.now(t).String()).exits(0, "")
	r.order(0, "reload")
	p := r.sink(accept)
	p.says("cannot list its keys")
	l.shows(t, []string{"show", "blind"}, "cannot list its keys")
	p.kill()
	r.sink(accept, "--until", l.now(t).String()).exits(0, "")
	if done := r.lastOrder().FinishedBy; len(done) > 0 {
		t.Errorf("the order is done by %v", done)
	}
}

func TestAnOrderToDiscardReadsOnToItsOwnTime(t *testing.T) {
	t.Parallel()
	l, url := startLab(t), outside.StartPostgres(t).URL
	d := reloadedDatabase{newReloadTrial(t, l, "ahead", 1, "postgres", "--url", url, "--history", "--period", "1s"), connect(t, url)}
	d.declare(noRules)
	d.sink("--until", l.now(t).String()).exits(0, "")
	l.commit(t, d.key(7), `{"amount":"12,50"}`)
	l.commit(t, d.key(7), invoiceOf(12))
	d.sink("--until=0", "--discard-until", l.now(t).String()).exits(0, "")
	d.sink("--until", l.now(t).String()).exits(0, "")
}

func TestAReloadDeletesADocumentThatSomebodyHasWrittenBack(t *testing.T) {
	t.Parallel()
	l := startLab(t)
	flags, read := reloadedKinds["search"](t, &l, "search", false)
	r := newReloadTrial(t, l, "search", 10, flags...)
	r.declare(noRules)
	r.sink("--until", l.now(t).String()).exits(0, "")
	index := flagOf(flags, "--url") + "/search_invoices-storage"
	old := get(t, index+"/_source/search%2Finvoice%2F1")
	l.commit(t, r.key(1), "")
	r.sink("--until", l.now(t).String()).exits(0, "")
	answer, err := http.Post(index+"/_doc/search%2Finvoice%2F1", "application/json", strings.NewReader(old))
	if must(t, err, answer.Body.Close()); len(read()) != 10 {
		t.Fatalf("the document has not come back: %s", answer.Status)
	}
	r.order(0, "reload")
	r.runUntilDone()
	r.compare("the index", read(), r.expected(l.now(t), noRules))
}

func TestParquetRefusesToWithholdWhatItsFilesHaveAsAStray(t *testing.T) {
	t.Parallel()
	l, dir := startLab(t), t.TempDir()
	run := func(to, more string) process {
		return l.catchUp(t, "parquet", "--name", "lake"+fmt.Sprint(len(to)), "--to", to, "--dead-letter", maskKey, "--tables", tablesFile(t, `tables: {loads: {pattern: "load/{id}"}`+more+`}`))
	}
	l.commit(t, "load/1", `{}`, "load/1/driver", `{"phone":"555"}`)
	run(dir, "").exits(0, "")
	const drivers = `, drivers: {pattern: "load/{id}/driver", omit: [value.phone]}`
	run(dir, drivers).exits(1, "load a new location")
	run(dir+"-new", drivers).exits(0, "")
}
