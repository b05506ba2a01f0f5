//go:build integration

package sinks

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/rangefeed/rangefeed/integration/outside"
)

// flagOf returns the value that follows a flag.
func flagOf(flags []string, name string) string { return flags[slices.Index(flags, name)+1] }

func deleteAt(t *testing.T, url string) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodDelete, url, nil)
	must(t, err)
	answer, err := http.DefaultClient.Do(request)
	if must(t, err); answer.Body.Close() != nil || answer.StatusCode/100 != 2 {
		t.Fatalf("DELETE %s: %s", url, answer.Status)
	}
}

// dropsInvoices removes a trial's first table from each kind of destination, as its owner would.
var dropsInvoices = map[string]func(t *testing.T, flags []string){
	"posts": func(*testing.T, []string) {},
	"topic": func(t *testing.T, flags []string) {
		deleteTopics(t, &outside.Kafka{Addr: flagOf(flags, "--brokers")}, "topic_invoices")
	},
	"search": func(t *testing.T, flags []string) { deleteAt(t, flagOf(flags, "--url")+"/search_invoices-storage") },
	"files": func(t *testing.T, flags []string) {
		must(t, os.RemoveAll(filepath.Join(flagOf(flags, "--to"), "tables", "files_invoices")))
	},
	"lake": func(t *testing.T, flags []string) {
		must(t, (&outside.Iceberg{Catalog: flagOf(flags, "--catalog")}).Drop("lake", "lake_invoices"))
	},
}

func TestATableRetiresAtOneTimeInAllPartitionsAndCanThenBeDropped(t *testing.T) {
	t.Parallel()
	shared := startLab(t)
	for name, drop := range dropsInvoices {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := shared
			flags, read := reloadedKinds[name](t, &l, name, false)
			r := newReloadTrial(t, l, name, 200, append(flags, "--interval=1s")...)
			r.declare(noRules)
			r.sink("--partitions=2", "--until", l.now(t).String()).exits(0, "")
			stop := r.write()
			ahead, stalled := r.sink("--partition=0/2"), r.sink("--partition=1/2")
			l.goesOn(stalled, name+".1", "level=ERROR")
			must(t, stalled.Process.Signal(syscall.SIGSTOP))
			r.order(0, "retire")
			eventually(t, func() error { return r.doneBy(1) })
			must(t, stalled.Process.Signal(syscall.SIGCONT))
			r.awaitDone()
			order := r.lastOrder()
			if order.At < order.Ordered {
				t.Fatalf("the order of %s has retired the table at %s", order.Ordered, order.At)
			}
			r.compare("the retired table", read(), r.expected(order.At, noRules))

			drop(t, flags)
			if !l.goesOn(ahead, name+".0", "level=ERROR") || !l.goesOn(stalled, name+".1", "level=ERROR") {
				t.Fatal("the sink has stopped")
			}
			stop()
			ahead.kill()
			stalled.kill()
			r.sink("--partitions=2", "--until", l.now(t).String()).exits(0, "")
		})
	}
}

func TestATableThatIsGoneRetiresAtOnce(t *testing.T) {
	t.Parallel()
	shared := startLab(t)
	for _, name := range []string{"topic", "search", "lake"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := shared
			flags, _ := reloadedKinds[name](t, &l, name, false)
			r := newReloadTrial(t, l, name, 10, append(flags, "--partitions=2")...)
			// An index of the lowest prefix has the progress.
			must(t, os.WriteFile(r.file, fmt.Appendf(nil, `tables: {%[1]s_invoices: {prefix: %[1]s/invoice/}, %[1]s_bids: {prefix: %[1]s/bid/}}`, name), 0o600))
			sync := func() process { return r.sink("--until", l.now(t).String()) }
			sync().exits(0, "")
			dropsInvoices[name](t, flags)
			l.commit(t, r.key(1), invoiceOf(2), name+"/bid/1", `{}`)
			sync().exits(1, "")
			r.order(0, "retire")
			sync().exits(0, "")
			r.awaitDone()
			sync().exits(0, "")
		})
	}
}
