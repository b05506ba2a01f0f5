//go:build integration

package integration

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/opensearch"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
	"github.com/rangefeed/rangefeed/internal/timeline"
)

// Past the limit on letters, a sink keeps no key of a refused change if the store has corrected it.
func TestSinkStopsIfARestoreLosesTheCorrectionsThatItCountsOn(t *testing.T) {
	t.Parallel()
	o, l, backup := startOpenSearch(t), startLab(t), t.TempDir()
	o.declare(t, "*", unfitField)
	writeAll := func(name, value string) map[string]string {
		writes := map[string]string{}
		for id := range 110 { // With such keys, under a hundred letters fit.
			writes[fmt.Sprintf("%s/%04000d", name, id)] = value
		}
		eventually(t, "the writes commit", func() error { return l.commit(t.Context(), writes) })
		return writes
	}
	sync := func(name string, code int, saying string) {
		l.startSink(t, o, name, "--dead-letter", "--until", l.now(t).String()).expectExit(t, code, saying)
	}
	sync("kept", 0, "")
	sync("lost", 0, "")
	writeAll("kept", string(o.unfit()))
	writeAll("lost", string(o.unfit()))
	spoiled := l.now(t).String()
	correct := func(name string) map[string]string {
		corrections := writeAll(name, `{"n":1}`)
		l.startSink(t, o, name, "--dead-letter", "--until", spoiled).expectExit(t, 0, "")
		return corrections
	}
	want := correct("kept")
	l.restart(t, func(n *cluster.Node) error { return n.BackUp(backup) })
	correct("lost")
	l.restart(t, func(n *cluster.Node) error { return n.Restore(backup) })

	for range 2 { // A restart must not get past it either.
		sync("lost", 4, "corrections")
	}
	sync("kept", 0, "")
	sameRows(t, o.read(t, "kept").rows, want)
}

func TestSinkStopsIfARestoreLosesTheCorrectionOfADiscard(test *testing.T) {
	test.Parallel()
	l, p, backup := startLab(test), startPostgres(test), test.TempDir()
	kept, lost := newLedger(test, l, p, "kept"), newLedger(test, l, p, "lost")
	for _, t := range []billingTrial{kept, lost} {
		t.write(1, invoiceOf("0.125"))
		t.sync(0, "", "--dead-letter")
	}
	discard := func(t billingTrial) {
		eventually(t, "the correction commits", func() error { return l.commit(t.Context(), map[string]string{t.invoice(1): invoiceOf("5")}) })
		t.start("--discard", t.invoice(1), "--until", "0").expectExit(t, 0, "discarding")
	}
	discard(kept)
	l.restart(test, func(n *cluster.Node) error { return n.BackUp(backup) })
	discard(lost)
	l.restart(test, func(n *cluster.Node) error { return n.Restore(backup) })
	for range 2 { // A restart must not get past it either.
		lost.sync(4, "corrections")
	}
	kept.sync(0, "")
	kept.expectAnswer("5", `SELECT trim_scale(sum(amount)) FROM @_invoices`)
}

// An openedDestination calls opened after each connection.
type openedDestination struct {
	sink.Destination
	opened func()
}

func (d openedDestination) Open(ctx context.Context, s sink.Session) (sink.Writer, sink.Progress, error) {
	defer d.opened()
	return d.Destination.Open(ctx, s)
}

// A momentTrial runs a sink in the test's own process, so that it comes to a write within a moment.
type momentTrial struct {
	*testing.T
	lab    *lab
	search openSearchSystem
	backup string
	cfg    sink.Config
}

// lose copies the running cluster, and then commits to it.
func (t *momentTrial) lose(writes map[string]string) {
	for _, n := range t.lab.Nodes() {
		n.Pause()
	}
	for _, n := range t.lab.Nodes() {
		must(t, n.BackUp(t.backup))
	}
	for _, n := range t.lab.Nodes() {
		n.Resume()
	}
	t.write(writes)
}

func (t *momentTrial) write(writes map[string]string) {
	eventually(t, "the writes commit", func() error { return t.lab.commit(t.Context(), writes) })
}

func (t *momentTrial) index() sink.Destination { return t.search.destination(t, t.cfg.Name) }

func (t *momentTrial) run(d sink.Destination, until client.Timestamp) error {
	t.cfg.Until = &until
	return sink.Run(t.Context(), t.lab.feed, d, t.cfg)
}

func (t *momentTrial) stopsAfterARestore(d sink.Destination) {
	t.lab.restart(t, func(n *cluster.Node) error { return n.Restore(t.backup) })
	if err := t.run(d, t.lab.now(t)); !errors.As(err, new(*client.HistoryDivergedError)) {
		t.Fatalf("the sink ended with %v, want another history", err)
	}
}

// Control's record cannot tell a copy from the cluster as it was a moment later. Only a history with a sum of the changes can.
func TestSinkStopsIfARestoreLosesOnlyAMoment(t *testing.T) {
	t.Parallel()
	o := startOpenSearch(t)
	o.declare(t, "*", unfitField)
	begin := func(t *testing.T, name string) *momentTrial {
		return &momentTrial{t, startLab(t), o, t.TempDir(), sink.Config{Name: name, Kind: "opensearch", Snapshot: true, Log: slog.New(slog.DiscardHandler)}}
	}

	t.Run("WithTheCorrectionsOfFoldedLetters", func(test *testing.T) {
		t := begin(test, "corrections")
		t.cfg.DeadLetters = true
		spoiled, corrected := map[string]string{}, map[string]string{}
		for id := range 110 {
			key := fmt.Sprintf("%04000d", id)
			spoiled[key], corrected[key] = string(o.unfit()), `{"n":1}`
		}
		must(t, t.run(t.index(), t.lab.now(t)))
		t.write(spoiled)
		var folded sink.DeadLetter
		watched := gatedDestination{t.index(), func(p sink.Progress) {
			for _, l := range p.Letters {
				if l.ReplacedBy != 0 {
					folded = l
				}
			}
		}}
		must(t, t.run(openedDestination{watched, sync.OnceFunc(func() { t.lose(corrected) })}, t.lab.now(t)))
		// The restore alone does not always show this, since control may have recorded more within the moment.
		if at, err := timeline.Parse(folded.History); err != nil || at.Keys == "" {
			t.Errorf("the letter's history has no sum: %+v, %v", at, err)
		}
		t.stopsAfterARestore(t.index())
	})

	// The index has the row, and the sink is killed before it has stored any progress of its snapshot.
	t.Run("WithARowOfTheFirstSnapshot", func(test *testing.T) {
		t, rows := begin(test, "snapshot"), map[string]string{"lost": `{}`}
		ctx, kill := context.WithCancel(t.Context())
		defer kill()
		killed := gatedDestination{t.index(), func(p sink.Progress) {
			if !p.Loading || p.LoadBegun() {
				kill()
			}
		}}
		_ = sink.Run(ctx, t.lab.feed, openedDestination{killed, sync.OnceFunc(func() { t.lose(rows) })}, t.cfg)
		sameRows(t, o.read(t, "snapshot-storage-loading").rows, rows)
		t.stopsAfterARestore(t.index())
	})

	t.Run("WithAChangeOfOneTableJustBeforeAnotherIsAdded", func(test *testing.T) {
		t := begin(test, "addition")
		with := func(names ...string) sink.Destination {
			file := "tables:"
			for _, name := range names {
				file += fmt.Sprintf("\n  %s: {prefix: %[1]s/}", name)
			}
			var err error
			t.cfg.Tables, err = tables.Parse([]byte(file))
			must(t, err)
			d, err := opensearch.New(opensearch.Config{URL: o.URL, Tables: t.cfg.Tables})
			must(t, err)
			return d
		}
		must(t, t.run(with("old"), t.lab.now(t)))
		t.lose(map[string]string{"old/lost": `{}`})
		until := t.lab.now(t)
		must(t, t.run(with("old"), until), t.run(with("old", "added"), until))
		t.stopsAfterARestore(with("old", "added"))
	})
}
