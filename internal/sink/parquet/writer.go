package parquet

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
)

// Both limits count keys and values before compression. A row group is what a
// transaction of any size costs in memory.
const (
	maxRowGroupBytes = 32 << 20
	maxFileBytes     = 512 << 20

	rowOverheadBytes = 32
	rowsPerCall      = 1024
)

// A Row is one row of a file.
type Row struct {
	TS    int64  `parquet:"ts,delta"`
	Time  int64  `parquet:"time,timestamp(millisecond),delta"`
	Op    string `parquet:"op,dict"` // put, delete, or row for the snapshot.
	Key   []byte `parquet:"key"`
	Value []byte `parquet:"value,optional"` // Null for a delete.
}

type writer struct {
	objects objects
	slot    string
	number  uint64           // Of the next manifest.
	from    client.Timestamp // The checkpoint of the last one.

	files []File     // Stored, and waiting for that manifest.
	sum   client.Sum // Of their changes.

	open    *openFile // The feed is in commit order, so one at a time will do.
	encoder *parquet.GenericWriter[Row]
	rows    []Row // Not yet given to the encoder.
}

type openFile struct {
	File
	spooled           *os.File
	hour              time.Time // Zero for the snapshot.
	sum               client.Sum
	bytes, groupBytes int
}

func (w *writer) Write(ctx context.Context, changes []client.Change) error {
	for i, c := range changes {
		if i == 0 || c.TS != w.open.LastTS || w.open.bytes >= maxFileBytes {
			var hour time.Time
			if !c.Row {
				hour = c.TS.Time().Truncate(time.Hour)
			}
			if err := w.turnTo(ctx, hour, c.TS); err != nil {
				return err
			}
		}
		if err := w.add(c); err != nil {
			return err
		}
	}
	return nil
}

// turnTo makes sure that a file of this hour is open and has room.
func (w *writer) turnTo(ctx context.Context, hour time.Time, first client.Timestamp) error {
	if w.open != nil && w.open.hour.Equal(hour) && w.open.bytes < maxFileBytes {
		return nil
	}
	if err := w.finishFile(ctx); err != nil {
		return err
	}
	spooled, err := w.objects.spool(w.slot)
	if err != nil {
		return err
	}
	// The name owes nothing to the checkpoint, and no two attempts share one.
	name := fmt.Sprintf("%s-%d-%s.parquet", w.slot, w.number, rand.Text())
	w.open = &openFile{File: File{Path: "snapshot/" + name, FirstTS: first}, spooled: spooled, hour: hour}
	if !hour.IsZero() {
		w.open.Path, w.open.Hour = hour.Format("changes/2006-01-02/15/")+name, hour.Format(time.RFC3339)
	}
	if w.encoder != nil {
		w.encoder.Reset(spooled)
		return nil
	}
	w.encoder = parquet.NewGenericWriter[Row](spooled, parquet.Compression(&parquet.Snappy),
		// Bounds would put two whole values in the footer for each row group.
		parquet.SkipPageBounds("value"), parquet.SkipPageStatistics("value"))
	return nil
}

func (w *writer) add(c client.Change) error {
	row := Row{TS: int64(c.TS), Time: c.TS.Time().UnixMilli(), Op: "put", Key: c.Key, Value: c.Value}
	switch {
	case c.Delete:
		row.Op, row.Value = "delete", nil
	case c.Row:
		row.Op = "row"
	}
	if !c.Delete && row.Value == nil {
		row.Value = []byte{} // Nil would be written as null.
	}
	w.rows = append(w.rows, row)
	f, size := w.open, len(c.Key)+len(c.Value)+rowOverheadBytes
	f.sum = f.sum.Plus(c.Sum())
	f.LastTS, f.bytes, f.groupBytes = c.TS, f.bytes+size, f.groupBytes+size
	if len(w.rows) < rowsPerCall && f.groupBytes < maxRowGroupBytes {
		return nil
	}
	if err := w.encode(); err != nil || f.groupBytes < maxRowGroupBytes {
		return err
	}
	f.groupBytes = 0
	return w.encoder.Flush()
}

func (w *writer) encode() error {
	_, err := w.encoder.Write(w.rows)
	clear(w.rows)
	w.rows = w.rows[:0]
	return err
}

func (w *writer) finishFile(ctx context.Context) error {
	f := w.open
	if f == nil {
		return nil
	}
	w.open = nil
	defer discard(f.spooled)
	if err := w.encode(); err != nil {
		return err
	}
	if err := w.encoder.Close(); err != nil {
		return err
	}
	info, err := f.spooled.Stat()
	if err != nil {
		return err
	}
	f.Count, f.Digest, f.Bytes = f.sum.Count, sink.Hex(f.sum.Digest), info.Size()
	w.files = append(w.files, f.File)
	if !f.hour.IsZero() {
		w.sum = w.sum.Plus(f.sum)
	}
	return w.objects.create(ctx, f.Path, f.spooled)
}

func (w *writer) Commit(ctx context.Context, p sink.Progress) error {
	if err := w.finishFile(ctx); err != nil {
		return err
	}
	spooled, err := w.objects.spool(w.slot)
	if err != nil {
		return err
	}
	defer discard(spooled)
	m := Manifest{From: max(w.from, p.Start), Count: w.sum.Count, Digest: sink.Hex(w.sum.Digest), Files: append([]File{}, w.files...), Progress: p}
	if err := json.NewEncoder(spooled).Encode(m); err != nil {
		return err
	}
	if err := w.objects.create(ctx, manifestPath(w.slot, w.number), spooled); err != nil {
		return fmt.Errorf("create manifest %d: %w", w.number, err)
	}
	w.number, w.from, w.files, w.sum = w.number+1, p.Checkpoint, nil, client.Sum{}
	return nil
}

func (w *writer) Close() {
	if w.open != nil {
		discard(w.open.spooled)
	}
}

// discard ignores errors: the file has been synced and linked, or is not wanted.
func discard(spooled *os.File) {
	_ = spooled.Close()
	_ = os.Remove(spooled.Name())
}
