//go:build integration

package integration

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/sink"
)

// These tests show known issues of the OpenSearch sink, and of the code that all sinks share.

func TestPausedPartitionStoresNothingOfALostHistory(t *testing.T) {
	t.Parallel()
	const name = "late"
	s := startDirectory(t)
	late := pauseBeforeCommit(t, s, name, func(gate func(sink.Progress)) sink.Destination { return gatedDestination{s.destination(t, name), gate} })
	must(t, late.run(1, late.now(t), s.destination(t, name)))
	_ = late.resume() // What matters is what it has stored.
	d := s.destination(t, name)
	w, stored, err := d.Open(t.Context(), sink.Session{
		Name: name, Partition: client.Partition{Of: 2}, Schema: d.Needs().Schema,
		Admit: func(sink.Progress) error { return nil }, CheckSibling: func(uint32, sink.Progress) error { return nil },
	})
	must(t, err)
	defer w.Close()
	// It has connected again, and may have reached the same time in the new history, which has no invoice by then.
	late.expectHeld(t, stored)
	sameRows(t, s.read(t, name).rows, nil)
}

func TestFencedCopyDoesNotHideItsSuccessorsFailure(test *testing.T) {
	test.Parallel()
	t := lakeTrial{test, startLab(test), "hourly", test.TempDir(), filepath.Join(test.TempDir(), "tables.yaml")}
	t.declare("")
	t.write(0, 1, "1")
	t.start("--interval", "1h")
	t.lab.expectStatus(t, `hourly .*running`)
	t.declare("amount: bigint")
	successor := t.start("--interval", "100ms")
	eventually(t, "the successor takes over", func() error {
		if !strings.Contains(successor.output(), "msg=copying") {
			return errors.New("it has not begun to copy")
		}
		return nil
	})
	t.write(0, 1, "1.5")
	successor.expectExit(t, 1, "does not fit")
	time.Sleep(client.SinkReportInterval + time.Second)
	status := t.lab.rangefeed(t, "status", "--json", "--control", t.lab.ControlAddrs()[0])
	if <-status.exited; !strings.Contains(status.output(), `"`+string(client.SinkFailed)+`"`) {
		t.Error("the copy that owns the location has failed, and status does not say so")
	}
}

func TestEmptyTableOfTheFirstFileCanBeDropped(test *testing.T) {
	test.Parallel()
	t := lakeTrial{test, startLab(test), "misspelt", test.TempDir(), filepath.Join(test.TempDir(), "tables.yaml")}
	must(t, t.lab.commit(t.Context(), map[string]string{"invoice/1": "{}", "load/1": "{}"}))
	must(t, os.WriteFile(t.file, []byte(`tables: {invoices: {prefix: invoice/}, loads: {prefix: lod/}}`), 0o600))
	t.load("0/1")
	must(t, os.WriteFile(t.file, []byte(`tables: {invoices: {prefix: invoice/}, all_loads: {prefix: load/}}`), 0o600))
	t.load("0/1", "--drop", "loads")
}

// searchUntil runs an OpenSearch sink of these tables up to a time.
func (l *lab) searchUntil(t *testing.T, o openSearchSystem, tables string, until client.Timestamp, flags ...string) *process {
	file := filepath.Join(t.TempDir(), "tables.yaml")
	must(t, os.WriteFile(file, []byte(outside.Sparse("tables: {"+tables+"}")), 0o600))
	return l.rangefeed(t, overriding([]string{
		"sink", "opensearch", "--url", o.URL, "--name", "search", "--tables", file, "--capture", l.CaptureAddrs()[0], "--until", until.String(),
	}, flags)...)
}

func TestOpenSearchSinkDropsTheTableThatHasItsProgress(t *testing.T) {
	t.Parallel()
	o, l := startOpenSearch(t), startLab(t)
	must(t, l.commit(t.Context(), map[string]string{"event/1": "not JSON", "load/1": "{}"}))
	l.searchUntil(t, o, "notes: {prefix: event/, value: json}, loads: {prefix: load/}", l.now(t)).expectExit(t, 1, "event/1")
	l.searchUntil(t, o, "texts: {prefix: event/, value: text}, loads: {prefix: load/}", l.now(t), "--drop", "notes").expectExit(t, 0, "")

	// A later table is given the dropped one's index, which still has the progress as it was at the drop.
	const later = "texts: {prefix: event/, value: text}, loads: {prefix: load/}, trips: {prefix: trip/}"
	must(t, l.commit(t.Context(), map[string]string{"bid/1": "{}", "trip/1": "{}"}))
	l.searchUntil(t, o, later, l.now(t)).expectExit(t, 0, "")
	for range 2 {
		l.searchUntil(t, o, "bids: {prefix: bid/, index: notes}, "+later, l.now(t)).expectExit(t, 0, "")
	}
	sameRows(t, o.read(t, "notes").rows, l.scan(t, "bid/", l.now(t)))
}

// The last run ends between the put and the delete, where a search would otherwise have to be quick.
func TestRestoreOfOneIndexRevivesNoKeyOfAnother(t *testing.T) {
	t.Parallel()
	const tables = "invoices: {prefix: invoice/}, loads: {prefix: load/}"
	o, l := startOpenSearch(t), startLab(t)
	l.searchUntil(t, o, tables, l.now(t)).expectExit(t, 0, "")
	must(t, o.call("PUT", "/_snapshot/backups", []byte(`{"type":"fs","settings":{"location":"backups"}}`), nil),
		o.call("PUT", "/_snapshot/backups/one?wait_for_completion=true", []byte(`{"indices":"invoices-storage"}`), nil))
	must(t, l.commit(t.Context(), map[string]string{"load/1": "{}"}))
	between := l.now(t)
	must(t, l.commit(t.Context(), map[string]string{"load/1": ""}))
	l.searchUntil(t, o, tables, l.now(t)).expectExit(t, 0, "")

	must(t, o.call("PUT", "/loads-storage/_settings", []byte(`{"index.gc_deletes":"1ms"}`), nil), o.call("DELETE", "/loads-storage/_doc/load%2F1", nil, nil))
	time.Sleep(time.Second) // OpenSearch's clock for forgetting a delete is coarse.
	o.drop(t, "invoices")
	must(t, o.call("POST", "/_snapshot/backups/one/_restore?wait_for_completion=true", []byte(`{}`), nil))
	<-l.searchUntil(t, o, tables, between).exited
	sameRows(t, o.read(t, "loads").rows, nil)
}

func TestNumberWithAHugeExponentDoesNotHangOpenSearch(t *testing.T) {
	t.Parallel()
	o := startOpenSearch(t)
	o.declare(t, "loads", `"weight":{"type":"long"}`)
	h := takeOver(t, o.destination(t, "loads"), "only")
	must(t, h.apply(10, put(10, "a", `{"weight":1}`), put(10, "b", `{"weight":"1e-4"}`)))
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		if h.Write(ctx, []client.Change{put(20, "c", `{"weight":"1e-400000000"}`)}) == nil {
			_ = h.Flush(ctx) // A refusal would do too.
		}
	}()
	select {
	case <-ended:
	case <-ctx.Done():
	}
	if ctx.Err() != nil {
		t.Error("the document was neither written nor refused")
	}
}
