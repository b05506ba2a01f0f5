package iceberg

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/objects"
)

// maxRaces is how often a commit may lose a number to other partitions, or a table to other publishers, before it connects again.
const maxRaces = 100

func (w *writer) progressName() string { return catalogName(w.session.Name) + progressSuffix }

// openLog returns the last record.
func (w *writer) openLog(ctx context.Context, t *loaded) (last record, err error) {
	if err := w.checkOwner(w.progressName(), t); err != nil {
		return last, err
	}
	if w.progress, err = w.catalog.storageOf(w.progressName(), t); err != nil {
		return last, err
	}
	if err := w.catalog.checkRelease(ctx, t); err != nil {
		return last, err
	}
	w.log = objects.Sequence{Store: w.progress, Directory: dataDirectory, Suffix: ".parquet"}
	if last, err = w.readLast(ctx); err != nil {
		return last, err
	}
	return last, w.checkIdentity(last, w.progressName(), t)
}

// createTables makes those that the catalog lacks.
func (w *writer) createTables(ctx context.Context) error {
	if w.progress == nil {
		t, err := w.catalog.ensure(ctx, w.progressName(), progressFields, w.session.Name, w.catalog.createEmpty)
		if err == nil {
			_, err = w.openLog(ctx, t)
		}
		if err != nil {
			return err
		}
	}
	return w.eachTable(func(t *table) error { return w.attach(ctx, t, true) })
}

// readLast returns the log's last record, or the zero record if it has none. It fails if the log has been set back.
func (w *writer) readLast(ctx context.Context) (record, error) {
	above := max(w.last.Number, 1) - 1
	switch number, err := w.log.Highest(ctx, above); {
	case err != nil || number == w.last.Number:
		return w.last, err
	case number < w.last.Number:
		return w.last, fmt.Errorf("commit %d has vanished from %s", w.last.Number, w.progress.location)
	}
	number, data, err := w.log.Last(ctx, above)
	if err != nil {
		return w.last, err
	}
	r, err := decodeRecord(number, data)
	if err != nil {
		return w.last, w.progress.damaged(w.log.Path(number), err)
	}
	return r, nil
}

// readSuccessor is readLast, but fails unless that record has the same commit of this partition as the connection's.
func (w *writer) readSuccessor(ctx context.Context) (record, error) {
	r, err := w.readLast(ctx)
	if err == nil && r.Partitions[w.session.Partition.Index].Snapshot != w.own().Snapshot {
		return w.last, errors.New("another copy has committed")
	}
	return r, err
}

// refresh reads what other partitions have committed.
func (w *writer) refresh(ctx context.Context) (err error) {
	w.last, err = w.readSuccessor(ctx)
	return err
}

// CheckSiblings implements sink.Writer.
func (w *writer) CheckSiblings(ctx context.Context) error {
	if w.session.Partition.Of == 1 {
		return nil
	}
	if err := w.refresh(ctx); err != nil {
		return err
	}
	return w.checkSiblings()
}

// checkSiblings covers partitions beyond this sink's number too, so that it refuses their settings.
func (w *writer) checkSiblings() error {
	count := w.session.Partition.Of
	for i := range w.last.Partitions {
		count = max(count, i+1)
	}
	for i := range count {
		if i == w.session.Partition.Index {
			continue
		}
		if err := w.session.CheckSibling(i, w.last.Partitions[i].Progress); err != nil {
			return err
		}
	}
	return nil
}

// rebase is refresh for a commit whose checks have been made. Those have shown that the cluster holds the positions that had been read.
// That says nothing of one that was since stored in another timeline, of which a restore may have lost either that or this commit's.
func (w *writer) rebase(ctx context.Context) error {
	checked := w.last.Number
	if err := w.refresh(ctx); err != nil || w.last.Number == checked {
		return err
	}
	for _, i := range slices.Sorted(maps.Keys(w.last.Partitions)) {
		if p := w.last.Partitions[i]; p.Commit > checked && p.Progress.Timeline != w.session.Timeline {
			return fmt.Errorf("partition %d has just committed on the other side of a restart of the cluster", i)
		}
	}
	return w.checkSiblings()
}

// append commits by creating the next record, with what own returns for this partition, and then publishes it.
func (w *writer) append(ctx context.Context, snapshot int64, own func(number uint64) partition) error {
	for range maxRaces {
		if err := w.rebase(ctx); err != nil {
			return err
		}
		next := record{Number: w.last.Number + 1, Time: time.Now(), Snapshot: snapshot, Of: w.session.Partition.Of, Columns: w.last.Columns, Partitions: map[uint32]partition{}}
		next.NoDeletes = w.publishesNoDeletes()
		w.register(&next)
		maps.Copy(next.Partitions, w.last.Partitions)
		next.Partitions[w.session.Partition.Index] = own(next.Number)
		data, err := next.encode()
		if err == nil {
			err = w.progress.Write(ctx, w.log.Path(next.Number), data)
		}
		if errors.Is(err, fs.ErrExist) {
			continue
		}
		if err != nil {
			return fmt.Errorf("make commit %d: %w", next.Number, err)
		}
		next.bytes = int64(len(data))
		w.last = next
		// After a long delay the number may have been free only because its record was swept. The last record, which never is, then lacks this commit.
		if _, err := w.readSuccessor(ctx); err != nil {
			return err
		}
		return w.catchUp(ctx)
	}
	return errors.New("other partitions keep committing first; give them all a longer --interval")
}
