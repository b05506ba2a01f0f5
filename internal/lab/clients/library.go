package clients

import (
	"context"
	"errors"
	"math"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/history"
)

// readLibrary reads through the Go client. It hides its reconnects, so all that
// it hands out is held to the promises of a single connection.
func (w *Workload) readLibrary(ctx context.Context, conn *history.Conn, receive func(history.Event)) (err error) {
	defer func() {
		if tooOld, ok := errors.AsType[*client.ResumeTooOldError](err); ok {
			conn.Ending, conn.Horizon = history.TooOld, history.TS(tooOld.Horizon)
		} else if _, diverged := errors.AsType[*client.HistoryDivergedError](err); diverged {
			conn.Ending = history.Diverged
		} else if _, broken := errors.AsType[*client.BrokenFeedError](err); broken {
			conn.Ending = history.Garbled
		} else if err == nil {
			conn.Ending = history.Ended
		} else if _, refused := errors.AsType[*client.RefusedError](err); refused || ctx.Err() == nil {
			conn.Ending = history.Rejected
		}
	}()
	// A rolling snapshot is also handed from one Reader to the next, as by a program that restarts.
	for o, batches := libraryOptions(conn.Request), 2; ; batches += 3 {
		reader, err := w.feed.Read(ctx, o)
		if err != nil {
			return err
		}
		if !conn.Accepted {
			conn.Accepted, conn.From = true, history.TS(reader.From())
		}
		if !conn.Rolling {
			batches = math.MaxInt
		}
		if ended, err := readBatches(ctx, reader, batches, receive); ended {
			return err
		}
		o.From, o.History, o.Snapshot, o.Rolling = new(reader.Checkpoint()), reader.History(), false, false
	}
}

// readBatches reads at most so many batches, and closes the reader.
func readBatches(ctx context.Context, reader *client.Reader, limit int, receive func(history.Event)) (ended bool, _ error) {
	defer reader.Close()
	for batch, err := range reader.Batches(ctx) {
		if err != nil {
			return true, err
		}
		for c := range batch.All() {
			switch {
			case c.Row:
				receive(history.Event{Type: history.Row, Key: history.Key(c.Key), Value: history.ValueOf(c.Value)})
			case c.Delete:
				receive(changeEvent(history.TS(c.TS), c.Key, nil, c.Before))
			default:
				receive(changeEvent(history.TS(c.TS), c.Key, append([]byte{}, c.Value...), c.Before))
			}
		}
		if c := batch.Checkpoint; c != nil {
			receive(history.Event{Type: history.Checkpoint, TS: history.TS(c.TS), Count: c.Count, Digest: c.Digest, Partial: c.Partial})
		}
		if limit--; limit == 0 {
			return false, nil
		}
	}
	return true, nil
}

func libraryOptions(r history.Request) client.Options {
	o := client.Options{Before: r.Before, Snapshot: r.Snapshot, Rolling: r.Snapshot && r.Rolling, Consumer: r.Consumer,
		Keys: client.Keys{Start: []byte(r.Start), End: []byte(r.End),
			Partition: client.Partition{Index: uint32(r.Partition), Of: uint32(r.Partitions)}}}
	for _, prefix := range r.Prefixes {
		if prefix != "" {
			o.Keys.Prefixes, o.Keys.Start, o.Keys.End = append(o.Keys.Prefixes, []byte(prefix)), nil, nil
		}
	}
	if r.Resume != 0 {
		o.From = new(client.Timestamp(r.Resume))
	}
	if r.Until != 0 {
		o.Until = new(client.Timestamp(r.Until))
	}
	if r.ByKey {
		o.Order = client.KeyOrder
	}
	return o
}
