package parquet

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/objects"
	"github.com/rangefeed/rangefeed/internal/sink"
)

// maxFileBytes counts keys and values before compression.
const maxFileBytes = 512 << 20

// These lie in a table's directory. The last is a layout of time.
const (
	snapshotDirectory = "snapshot/"
	changesDirectory  = "changes/"
	hourDirectory     = changesDirectory + "2006-01-02/15/"
)

type writer struct {
	*Destination
	session  sink.Session
	number   uint64            // Of the next manifest.
	follows  string            // The last one's ID.
	stored   sink.Progress     // In the last one.
	uniform  map[string]string // Its Manifest.Tables, or the next one's.
	swept    bool
	siblings map[uint32]lastRead

	files, rewritten []File     // Staged, and waiting for that manifest.
	sum              client.Sum // Of the changes in files.

	open []*openFile // For each table. The feed is in commit order, so one will do.
}

type openFile struct {
	File
	spooled   *os.File
	hour      time.Time // Zero for the snapshot.
	sum       client.Sum
	bytes     int // By rowBytes.
	maxBytes  int
	firstKey  []byte
	encoder   *encoder
	rewritten bool
}

func (w *writer) Write(ctx context.Context, changes []client.Change) error {
	for _, c := range changes {
		table := w.tables.Lookup(c.Key).Position
		if f := w.open[table]; f == nil || c.TS != f.LastTS || !f.hasRoomFor(c) {
			if err := w.turnTo(ctx, table, c); err != nil {
				return err
			}
		}
		if err := w.open[table].add(c, false); err != nil {
			return err
		}
	}
	return nil
}

func (f *openFile) hasRoomFor(c client.Change) bool {
	return f.bytes == 0 || f.bytes+rowBytes(c) <= f.maxBytes
}

func (f *openFile) add(c client.Change, excused bool) error {
	if f.sum.Count == 0 {
		f.FirstTS, f.firstKey = c.TS, slices.Clone(c.Key)
	}
	f.sum, f.LastTS, f.bytes = f.sum.Plus(c.Sum()), c.TS, f.bytes+rowBytes(c)
	return f.encoder.add(c, excused, nil)
}

// turnTo makes sure that the table has an open file of the change's hour, with room.
func (w *writer) turnTo(ctx context.Context, table int, c client.Change) error {
	var hour time.Time
	if !c.Row {
		hour = c.TS.Time().Truncate(time.Hour)
	}
	if f := w.open[table]; f != nil && f.hour.Equal(hour) && f.hasRoomFor(c) {
		return nil
	}
	if err := w.finishFile(ctx, table); err != nil {
		return err
	}
	return w.beginFile(table, hour)
}

func (w *writer) beginFile(table int, hour time.Time) error {
	spooled, err := w.objects.Spool(w.session.Slot())
	if err != nil {
		return err
	}
	l := w.layouts[table]
	f := &openFile{File: File{Table: l.table.Name, Columns: l.fingerprint}, spooled: spooled, hour: hour}
	f.maxBytes = min(cmp.Or(w.session.RequestBytes(), maxFileBytes), maxFileBytes)
	directory := snapshotDirectory
	if !hour.IsZero() {
		directory, f.Hour = hour.Format(hourDirectory), hour.Format(time.RFC3339)
	}
	// The name owes nothing to the checkpoint, and no two attempts share one.
	name := fmt.Sprintf("%d-%s", w.number, rand.Text())
	f.Path, f.Staged = l.directory+directory+w.session.Slot()+"-"+name+".parquet", stagingDirectory(w.session.Slot())+name
	f.encoder = newEncoder(spooled, name, l, shareOf(len(w.layouts)), w.session.Refuse)
	w.open[table] = f
	return nil
}

// finishFile stages the table's open file, if it has one, for the next manifest to list.
func (w *writer) finishFile(ctx context.Context, table int) error {
	f := w.open[table]
	if f == nil {
		return nil
	}
	w.open[table] = nil
	defer objects.Discard(f.spooled)
	if err := f.encoder.finish(); err != nil {
		return err
	}
	info, err := f.spooled.Stat()
	if err != nil {
		return err
	}
	f.Count, f.Digest, f.Bytes = f.sum.Count, sink.Hex(f.sum.Digest), info.Size()
	switch {
	case f.rewritten:
		w.rewritten = append(w.rewritten, f.File)
	case f.hour.IsZero():
		w.files = append(w.files, f.File)
	default:
		w.files, w.sum = append(w.files, f.File), w.sum.Plus(f.sum)
	}
	return w.session.Upload(f.bytes, int(f.Count), client.Change{Key: f.firstKey, TS: f.FirstTS}, func() error {
		err := w.objects.Create(ctx, f.Staged, f.spooled)
		if f.rewritten { // It must keep all its rows.
			return err
		}
		return UploadLimit(err)
	})
}

func (w *writer) Flush(ctx context.Context) error {
	for table := range w.open {
		if err := w.finishFile(ctx, table); err != nil {
			return err
		}
	}
	return nil
}

func (w *writer) Commit(ctx context.Context, p sink.Progress) error {
	if p.Timeline == w.session.Timeline { // Otherwise the commit has nothing from the feed.
		if err := w.fenceSiblings(ctx, p.Timeline); err != nil {
			return err
		}
	}
	if err := w.moveIn(ctx, p); err != nil {
		return err
	}
	if err := w.moveOut(ctx, p); err != nil {
		return err
	}
	if err := w.Flush(ctx); err != nil {
		return err
	}
	m := Manifest{
		ID: rand.Text(), Follows: w.follows,
		From: max(w.stored.Checkpoint, p.Start), Count: w.sum.Count, Digest: sink.Hex(w.sum.Digest),
		Files: append([]File{}, w.files...), Rewritten: w.rewritten, Tables: w.uniform, Progress: p,
	}
	if err := w.markUnfinished(ctx, m); err != nil {
		return err
	}
	if err := w.decide(ctx, m); err != nil {
		return fmt.Errorf("create manifest %d: %w", w.number, err)
	}
	w.number, w.follows, w.stored, w.files, w.rewritten, w.sum = w.number+1, m.ID, p, nil, nil, client.Sum{}
	if err := w.publish(ctx, w.number-1, m); err != nil {
		return err
	}
	if err := w.removeMarkers(ctx, m); err != nil || w.swept {
		return err
	}
	w.swept = true
	return w.sweepStaged(ctx)
}

// decide commits the next manifest by staging it. That fails if another copy has
// taken its number, whether that one's manifest is still staged or is in place.
func (w *writer) decide(ctx context.Context, m Manifest) error {
	slot := w.session.Slot()
	var staged []string
	for _, f := range slices.Concat(m.Files, m.Rewritten) {
		staged = append(staged, f.Staged)
	}
	if err := cmp.Or(w.checkPrevious(ctx), objects.CheckPresent(ctx, w.objects, staged)); err != nil {
		return err
	}
	if err := w.createJSON(ctx, stagedManifestPath(slot, w.number), m); err != nil {
		return err
	}
	if err := w.checkPrevious(ctx); err != nil {
		return err
	}
	_, err := w.objects.Read(ctx, manifestPath(slot, w.number))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return cmp.Or(err, fs.ErrExist)
}

// checkPrevious fails if the location has been deleted, set back or unmounted. Writing on would leave a gap.
func (w *writer) checkPrevious(ctx context.Context) error {
	if w.number <= 1 {
		return nil
	}
	if _, err := w.objects.Read(ctx, manifestPath(w.session.Slot(), w.number-1)); err != nil {
		return fmt.Errorf("read the one before: %w", err)
	}
	return nil
}

// publish puts a committed manifest's files in place, and then the manifest. Several copies
// may do so at once. One that gets here late finds that the staged files have gone.
func (w *writer) publish(ctx context.Context, number uint64, m Manifest) error {
	for _, f := range slices.Concat(m.Files, m.Rewritten) {
		err := w.objects.Move(ctx, f.Staged, f.Path, manifestPath(w.session.Slot(), number))
		if errors.Is(err, fs.ErrNotExist) { // If the manifest is in place then so was the file, and it is readers who will miss it.
			_, err = w.objects.Read(ctx, manifestPath(w.session.Slot(), number))
		}
		switch {
		case errors.Is(err, fs.ErrNotExist):
			return sink.Fatal(fmt.Errorf("%s was committed, and is neither there nor at %s; put it back, or load a new location", f.Path, f.Staged))
		case err != nil:
			return fmt.Errorf("move %s into place: %w", f.Path, err)
		}
	}
	if err := w.createJSON(ctx, manifestPath(w.session.Slot(), number), m); err != nil && !errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("publish manifest %d: %w", number, err)
	}
	return w.objects.Remove(ctx, stagedManifestPath(w.session.Slot(), number))
}

// sweepStaged removes what earlier copies staged and never committed. It spares
// the files for manifests above this copy's last, which may be a successor's.
func (w *writer) sweepStaged(ctx context.Context) error {
	directory := stagingDirectory(w.session.Slot())
	names, err := w.objects.List(ctx, directory, "")
	for _, name := range names {
		digits, _, _ := strings.Cut(name, "-")
		if number, malformed := strconv.ParseUint(digits, 10, 64); malformed == nil && number < w.number {
			err = errors.Join(err, w.objects.Remove(ctx, directory+name))
		}
	}
	return err
}

// moveIn prepares the first manifest that has a table. That lists a file for it,
// without rows if need be, so that a table can be queried before it has any.
func (w *writer) moveIn(ctx context.Context, p sink.Progress) error {
	if w.number == 1 {
		if err := w.claimLocation(ctx, p); err != nil {
			return err
		}
	}
	for table, l := range w.layouts {
		name := l.table.Name
		if added := w.stored.Tables[name] == "" && p.Tables[name] != ""; w.number > 1 && !added {
			continue
		}
		w.uniform[name] = l.fingerprint
		if w.open[table] != nil {
			continue
		}
		if err := w.beginFile(table, time.Time{}); err != nil {
			return err
		}
	}
	return nil
}

// moveOut ends the rows of keys that fitted no table, in the commit that adds one for them. Their later changes go
// there, so a reader of the table that has kept them so far would otherwise find them for ever. Each has a letter.
// These deletes are no changes of the store, and so lie with the snapshot, which no manifest's sum counts.
func (w *writer) moveOut(ctx context.Context, p sink.Progress) error {
	for _, l := range w.stored.Letters {
		key := []byte(l.Key)
		to := w.tables.Lookup(key)
		from := slices.IndexFunc(w.layouts, func(of *layout) bool { return of.table.Name == l.Table })
		if len(key) == 0 || l.Delete || from < 0 || to == nil || !to.Owns(key) || w.stored.Tables[to.Name] != "" || p.Tables[to.Name] == "" {
			continue
		}
		if err := w.turnTo(ctx, from, client.Change{Row: true}); err != nil {
			return err
		}
		if err := w.open[from].add(client.Change{TS: max(p.Checkpoint, l.TS+1), Key: key, Delete: true}, true); err != nil {
			return err
		}
	}
	return nil
}

func (w *writer) createJSON(ctx context.Context, path string, value any) error {
	spooled, err := w.objects.Spool(w.session.Slot())
	if err != nil {
		return err
	}
	defer objects.Discard(spooled)
	if err := json.NewEncoder(spooled).Encode(value); err != nil {
		return err
	}
	return w.objects.Create(ctx, path, spooled)
}

func (w *writer) Close() {
	for _, f := range w.open {
		if f != nil {
			f.encoder.abandon()
			objects.Discard(f.spooled)
		}
	}
}

// UploadLimit marks the error of an upload that was too large or too slow, so that the sink makes smaller files.
func UploadLimit(err error) error {
	if errors.Is(err, objects.ErrTooLarge) {
		return sink.TooLarge("the upload limit of the S3 service or its proxy", err)
	} else if errors.Is(err, objects.ErrTooSlow) {
		return sink.TooSlow("the timeout of the S3 service or its proxy", err)
	}
	return err
}
