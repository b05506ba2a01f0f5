package webhook

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"strconv"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/client/ndjson"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

type writer struct {
	*Destination
	session  sink.Session
	outbox   outbox
	last     commit
	released bool // Whether it may post.

	// These are of the next commit.
	staged []batch
	events uint64
	sum    client.Sum
	lines  []byte // The last few events, which are in no batch yet.
	unsent uint64 // How many those are.
}

func (w *writer) Write(ctx context.Context, changes []client.Change) error {
	for _, c := range changes {
		if !c.Row {
			w.sum = w.sum.Plus(c.Sum())
		}
		if err := w.add(ctx, appendChange(w.lines, c, w.cfg.Tables.Lookup(c.Key))); err != nil {
			return err
		}
	}
	return nil
}

func appendChange(b []byte, c client.Change, table *tables.Table) []byte {
	switch {
	case c.Row:
		b = append(b, `{"type":"row","ts":"`...)
	case c.Delete:
		b = append(b, `{"type":"change","op":"delete","ts":"`...)
	default:
		b = append(b, `{"type":"change","op":"put","ts":"`...)
	}
	b = append(strconv.AppendUint(b, uint64(c.TS), 10), `",`...)
	b = ndjson.AppendField(append(ndjson.AppendField(b, "table", []byte(table.Name)), ','), "key", c.Key)
	if reason := table.WhyNoRow(c.Key, c.Value); reason != "" { // The endpoint would take it for one.
		b = ndjson.AppendField(append(b, ','), "misfit", []byte(reason))
	}
	if !c.Delete {
		b = ndjson.AppendField(append(b, ','), "value", c.Value)
	}
	if c.Before != nil {
		b = ndjson.AppendField(append(b, ','), "before", c.Before)
	}
	return append(b, "}\n"...)
}

// add takes the lines with one more event.
func (w *writer) add(ctx context.Context, lines []byte) error {
	if had := len(w.lines); had > 0 && len(lines) > w.endpoint.batchBytes() {
		if err := w.stage(ctx); err != nil {
			return err
		}
		lines = append(lines[:0], lines[had:]...)
	}
	w.lines, w.unsent, w.events = lines, w.unsent+1, w.events+1
	return nil
}

func (w *writer) stage(ctx context.Context) error {
	if w.unsent == 0 {
		return nil
	}
	b, err := w.outbox.stage(ctx, w.last.Number+1, w.last.Events+w.events-w.unsent+1, w.lines)
	w.staged, w.lines, w.unsent = append(w.staged, b), w.lines[:0], 0
	return err
}

// Flush has nothing to wait for, since the outbox refuses no change.
func (w *writer) Flush(context.Context) error { return nil }

func (w *writer) Commit(ctx context.Context, p sink.Progress) error {
	next := commit{Number: w.last.Number + 1, Idle: w.last.Idle, Stream: w.last.Stream, Progress: p, Passed: w.last.Passed, Before: w.cfg.Before}
	numbered := w.last.Events
	if next.Stream == "" || p.Renumbered != w.last.Progress.Renumbered { // Such a commit has no events.
		if err := w.deliver(ctx); err != nil { // Only in their own stream can the endpoint tell whether it has had these.
			return err
		}
		next.Stream, numbered = w.session.Slot()+"-"+rand.Text(), 0
	}
	sum, was := w.sum.Plus(client.Sum{Count: w.last.Count, Digest: w.last.Digest}), w.last.Progress
	if !was.Loading {
		next.Passed = was.Checkpoint
	}
	if !p.Loading && was.Version != 0 && p.Checkpoint > next.Passed {
		const form = `{"type":"checkpoint","ts":"%d","time":"%s","count":%d,"digest":"%s"}` + "\n"
		at := p.Checkpoint.Time().UTC().Format("2006-01-02T15:04:05.000Z")
		if err := w.add(ctx, fmt.Appendf(w.lines, form, uint64(p.Checkpoint), at, sum.Count, sink.Hex(sum.Digest))); err != nil {
			return err
		}
		sum = client.Sum{}
	}
	if err := w.stage(ctx); err != nil {
		return err
	}
	next.Events, next.Batches, next.Count, next.Digest = numbered+w.events, w.staged, sum.Count, sum.Digest
	if w.events == 0 && next.Number > 1 {
		next.Idle++
	}
	if !w.released && next.Stream == w.last.Stream {
		next.Batches = w.last.Batches
	}
	if err := w.outbox.decide(ctx, next); err != nil {
		return fmt.Errorf("commit to the outbox: %w", err)
	}
	w.last, w.staged, w.events, w.sum = next, nil, 0, client.Sum{}
	if !w.released {
		return nil
	}
	return w.Release(ctx)
}

// Release implements sink.Poster.
func (w *writer) Release(ctx context.Context) error {
	w.released = true
	if w.session.Announce != nil {
		if err := w.session.Announce(ctx, w.last.length()); err != nil {
			return err
		}
		w.session.Committed()
	}
	if err := w.deliver(ctx); err != nil {
		return err
	}
	w.endpoint.forgetOldLimit()
	return w.outbox.prune(ctx, w.last)
}

// deliver posts the last commit's batches, one after another.
func (w *writer) deliver(ctx context.Context) error {
	for i, b := range w.last.Batches {
		last := mark{w.last.Stream, w.last.Events}
		if i+1 < len(w.last.Batches) {
			last.event = w.last.Batches[i+1].First - 1
		}
		if w.endpoint.has(last) {
			continue
		}
		lines, err := w.outbox.read(ctx, b)
		if err != nil {
			return err
		}
		events := bytes.Split(bytes.TrimSuffix(lines, []byte("\n")), []byte("\n"))
		if err := w.endpoint.send(ctx, mark{w.last.Stream, b.First}, events); err != nil {
			return err
		}
	}
	return nil
}

// Length implements sink.Appender.
func (w *writer) Length(context.Context) (uint64, bool, error) { return w.last.length(), true, nil }

// CountRow implements sink.Appender. No row is ever set aside.
func (w *writer) CountRow(client.Change) {}

func (w *writer) Place() string { return w.place }

func (w *writer) Close() {}
