package parquet

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
)

// maxFileBytes counts keys and values before compression.
const maxFileBytes = 512 << 20

type writer struct {
	objects objects
	slot    string
	number  uint64           // Of the next manifest.
	from    client.Timestamp // The checkpoint of the last one.

	files []File     // Stored, and waiting for that manifest.
	sum   client.Sum // Of their changes.

	open *openFile // The feed is in commit order, so one at a time will do.
}

type openFile struct {
	File
	spooled *os.File
	hour    time.Time // Zero for the snapshot.
	sum     client.Sum
	bytes   int
	encoder *encoder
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
		f := w.open
		f.sum, f.LastTS, f.bytes = f.sum.Plus(c.Sum()), c.TS, f.bytes+rowBytes(c)
		if err := f.encoder.add(c); err != nil {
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
	w.open.encoder = newEncoder(spooled)
	return nil
}

func (w *writer) finishFile(ctx context.Context) error {
	f := w.open
	if f == nil {
		return nil
	}
	w.open = nil
	defer discard(f.spooled)
	if err := f.encoder.finish(); err != nil {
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
		w.open.encoder.abandon()
		discard(w.open.spooled)
	}
}

// discard ignores errors: the file has been synced and linked, or is not wanted.
func discard(spooled *os.File) {
	_ = spooled.Close()
	_ = os.Remove(spooled.Name())
}
