// Package backup writes the feed to a backup location, as the log that brings a backup up to date.
//
// Each commit is one segment, which names its interval and its position. A partition's segments are numbered without
// gaps and are created only if absent, so of two copies that try the same number only one goes on. The
// sink takes no snapshot and refuses no change. Package archive has the layout.
package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/archive"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// maxUploads bounds the full data files that are in memory.
const maxUploads = 3

// A destination is a backup location.
type destination struct {
	to   *archive.Archive
	feed *client.Client
	log  *slog.Logger
}

// Needs implements sink.Destination.
func (d destination) Needs() sink.Needs {
	all := tables.Default("log")
	return sink.Needs{Tables: all, Schema: sink.SchemaOf(all, func(t *tables.Table) string { return t.Name }), Confirmed: true}
}

// Open implements sink.Destination.
func (d destination) Open(ctx context.Context, s sink.Session) (sink.Writer, sink.Progress, error) {
	w := &writer{destination: d, session: s, slot: archive.Slot{Log: s.Name, Partition: s.Partition.Index}, open: &archive.Builder{}}
	w.warnings.Interval = time.Minute
	w.uploads.SetLimit(maxUploads)
	stored, last, err := w.readProgress(ctx, w.slot)
	if err == nil {
		err = s.Admit(stored)
	}
	if err == nil {
		err = w.CheckSiblings(ctx)
	}
	if err != nil {
		return nil, sink.Progress{}, err
	}
	w.number, w.reached = last+1, stored.Checkpoint
	w.uploading, w.abandon = context.WithCancel(context.WithoutCancel(ctx))
	return w, stored, nil
}

type writer struct {
	destination
	session  sink.Session
	slot     archive.Slot
	number   uint64           // Of the next segment.
	reached  client.Timestamp // Where the last one ends, or 0.
	idsUntil client.Timestamp // Where its ids end, or 0.
	warnings rate.Sometimes
	// savedRecords is the revision of the sinks' orders that this connection has stored in this timeline, if any.
	savedRecords *uint64
	// The location has been checked against this cluster and this timeline.
	cluster, timeline uint64

	open      *archive.Builder
	scratch   change.Block
	files     []*archive.Changes // Each is filled in by its upload.
	uploads   errgroup.Group
	uploading context.Context
	abandon   context.CancelFunc
}

// fatalIfDamaged stops the sink for a fault of the files. A full disk or an outage may pass.
func fatalIfDamaged(err error) error {
	if errors.As(err, new(*archive.FileError)) {
		return sink.Fatal(err)
	}
	return err
}

func (w *writer) readProgress(ctx context.Context, slot archive.Slot) (p sink.Progress, number uint64, err error) {
	last, number, err := w.to.LastSegment(ctx, slot)
	if err != nil || number == 0 {
		if errors.As(err, new(*archive.FileError)) && !errors.Is(err, fs.ErrNotExist) { // A missing one was pruned just now.
			err = sink.Fatal(fmt.Errorf("%w: start a new log, under another --name", err))
		}
		return p, 0, err
	}
	if err := json.Unmarshal(last.Progress, &p); err != nil {
		return p, 0, sink.Fatal(fmt.Errorf("read the progress in segment %d: %w", number, err))
	}
	if slot == w.slot {
		w.idsUntil, err = client.Timestamp(last.Ids.GetUntil()), fatalIfDamaged(w.to.CheckNotStray(ctx, slot, number, last))
	}
	return p, number, err
}

// CheckSiblings implements sink.Writer.
func (w *writer) CheckSiblings(ctx context.Context) error {
	for i := range w.session.Partition.Of {
		if i != w.slot.Partition {
			theirs, _, err := w.readProgress(ctx, archive.Slot{Log: w.slot.Log, Partition: i})
			if err != nil {
				return err
			}
			if err := w.session.CheckSibling(i, theirs); err != nil {
				return err
			}
		}
	}
	return nil
}

// Write implements sink.Writer.
func (w *writer) Write(ctx context.Context, changes []client.Change) error {
	defer context.AfterFunc(ctx, w.abandon)()
	for _, c := range changes {
		if c.Row || c.TS <= w.reached {
			return sink.Fatal(fmt.Errorf("the log has reached %s, and takes neither a snapshot nor a change at %s", w.reached, c.TS))
		}
		w.scratch = w.scratch[:0].Append(change.Change{TS: c.TS, Key: c.Key, Value: c.Value, Delete: c.Delete})
		if w.open.Add(w.scratch.First()); w.open.RawBytes() >= archive.FileBytes {
			w.upload()
		}
	}
	return nil
}

// upload blocks while maxUploads are under way. Flush returns its error.
func (w *writer) upload() {
	full, file := w.open, &archive.Changes{}
	w.open, w.files = &archive.Builder{}, append(w.files, file)
	w.uploads.Go(func() error {
		written, err := w.to.WriteChanges(w.uploading, w.slot, w.number, full)
		proto.Merge(file, written)
		return err
	})
}

// Flush implements sink.Writer.
func (w *writer) Flush(ctx context.Context) error {
	defer context.AfterFunc(ctx, w.abandon)()
	if w.open.RawBytes() > 0 {
		w.upload()
	}
	return w.uploads.Wait()
}

// Commit implements sink.Writer.
func (w *writer) Commit(ctx context.Context, p sink.Progress) error {
	from := max(w.reached, p.Start)
	cluster, timeline, err := archive.SourceOf(p.History)
	if err == nil && cluster != w.cluster {
		err = fatalIfDamaged(w.to.Claim(ctx, cluster))
	}
	if err == nil && timeline != w.timeline {
		err = checkHistory(ctx, w.feed, w.to, from)
	}
	if err = cmp.Or(err, w.Flush(ctx)); err != nil {
		return err
	}
	progress, err := json.Marshal(p)
	if err != nil {
		return err
	}
	segment := &archive.Segment{
		Cluster: cluster, Partition: w.slot.Partition, Partitions: w.session.Partition.Of,
		From: uint64(from), Until: uint64(p.Checkpoint), History: p.History, Changes: w.files, Progress: progress,
	}
	if err := w.addIDs(ctx, segment); err != nil {
		return err
	}
	w.noteTimelines(ctx, timeline, segment)
	w.addSinkRecords(ctx, timeline, segment)
	if err := w.to.AppendSegment(ctx, w.slot, w.number, segment); err != nil {
		return fmt.Errorf("create segment %d: %w", w.number, err)
	}
	w.cluster, w.timeline, w.number, w.reached, w.files = cluster, timeline, w.number+1, p.Checkpoint, nil
	w.idsUntil = client.Timestamp(segment.Ids.Until)
	w.confirmSinkRecords(ctx, segment)
	return w.to.NoteEnd(ctx, w.slot, segment)
}

// Place implements sink.Writer.
func (w *writer) Place() string { return w.to.Place() }

// Close implements sink.Writer. The data files that it abandons go when their segment's number is pruned.
func (w *writer) Close() {
	w.abandon()
	_ = w.uploads.Wait()
}
