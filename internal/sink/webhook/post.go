package webhook

import (
	"bytes"
	"context"
	"errors"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
)

// Stored implements sink.Poster.
func (w *writer) Stored() (client.SinkCommit, uint64) {
	return client.SinkCommit{ID: w.last.ID, After: w.last.After}, w.last.length()
}

// Probe implements sink.Poster. It posts a batch whose numbers are reserved, and all before which have been taken.
func (w *writer) Probe(ctx context.Context) (err error) {
	if w.endpoint.taken.Load() != nil {
		return nil
	}
	c, i := w.last, 0
	for c.Pending && err == nil {
		c, err = w.outbox.at(ctx, c.Number-1)
		i = len(c.Batches) - 1
	}
	if err != nil || len(c.Batches) == 0 {
		return err
	}
	return w.post(ctx, c, i)
}

// Release implements sink.Poster.
func (w *writer) Release(ctx context.Context) error {
	w.released = true
	err := w.reserve(ctx)
	if errors.Is(err, sink.ErrNumbersUnknown) {
		err = w.beginStream(ctx)
	}
	if err == nil {
		err = w.deliver(ctx)
	}
	if err != nil {
		return err
	}
	w.endpoint.forgetOldLimit()
	return w.outbox.prune(ctx, w.last)
}

// reserve has the cluster take the last commit, and records that it has.
func (w *writer) reserve(ctx context.Context) error {
	if w.session.Announce != nil {
		if err := w.session.Announce(ctx, w.last.length()); err != nil {
			return err
		}
		w.session.Committed()
	}
	if !w.last.Pending {
		return nil
	}
	return w.store(ctx, w.last.successor().reserved())
}

func (w *writer) beginStream(ctx context.Context) error {
	if err := w.endStream(ctx); err != nil {
		return err
	}
	if err := w.store(ctx, w.last.successor().inNewStream(w.session.Slot())); err != nil {
		return err
	}
	return w.reserve(ctx)
}

// endStream posts what the endpoint may have had already. Only in their own stream can it tell.
func (w *writer) endStream(ctx context.Context) error {
	if w.last.Pending {
		return nil
	}
	return w.deliver(ctx)
}

// deliver posts the last commit's batches, one after another.
func (w *writer) deliver(ctx context.Context) error {
	for i := range w.last.Batches {
		if err := w.post(ctx, w.last, i); err != nil {
			return err
		}
	}
	return nil
}

// post sends one of a commit's batches, unless the endpoint has taken it from this process.
func (w *writer) post(ctx context.Context, c commit, i int) error {
	last := mark{c.Stream, c.Events}
	if i+1 < len(c.Batches) {
		last.event = c.Batches[i+1].First - 1
	}
	if w.endpoint.has(last) {
		return nil
	}
	lines, err := w.outbox.read(ctx, c.Batches[i])
	if err != nil {
		return err
	}
	events := bytes.Split(bytes.TrimSuffix(lines, []byte("\n")), []byte("\n"))
	return w.endpoint.send(ctx, mark{c.Stream, c.Batches[i].First}, events)
}
