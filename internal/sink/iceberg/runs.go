package iceberg

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/objects"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/parquet"
)

// A draft is a run whose files are stored, but which has no manifests and is in no record yet.
type draft struct {
	name          string
	replaces      []run // Those that it was merged from, which lie next to each other.
	data, deletes []dataFile
}

// sourcesOf reads some runs, and returns the newest first. With recheck, the rows are to be parsed again, and only the misfits are excused.
func (t *table) sourcesOf(ctx context.Context, runs []run, recheck bool) (all []source) {
	for _, r := range slices.Backward(runs) {
		for _, path := range r.manifests() { // A run's deletes do not apply to its own rows, and so count as older.
			m, _ := r.manifestAt(path)
			all = append(all, t.sourceOf(ctx, path, m.Files, recheck))
		}
	}
	return all
}

// sourceOf reads a manifest, which must list so many files.
func (t *table) sourceOf(ctx context.Context, path string, files int64, recheck bool) source {
	return func(yield func([]entry, error) bool) {
		listed, err := readAvro[manifestEntry](ctx, t.storage, path)
		if err == nil && int64(len(listed)) != files {
			err = t.damaged(strings.TrimPrefix(path, t.location), errors.New("it has been cut short"))
		}
		more := true
		for i := 0; i < len(listed) && more && err == nil; i++ {
			err = t.readFile(ctx, listed[i].File, recheck, func(some []entry) bool { more = yield(some, nil); return more })
		}
		if more {
			yield(nil, err)
		}
	}
}

func (t *table) readFile(ctx context.Context, f dataFile, recheck bool, yield func([]entry) bool) error {
	path := strings.TrimPrefix(f.Path, t.location)
	local, err := t.Open(ctx, path)
	if err != nil {
		return err
	}
	defer local.Close()
	var entries []entry
	err = t.layout.Decode(local, f.Bytes, func(rows []parquet.Decoded) bool {
		entries = entries[:0]
		for i := range rows {
			e := entry{key: rows[i].Key, value: rows[i].Value, ts: rows[i].TS}
			if f.Content == contentEqualityDeletes {
				e.flags = deleted | hides
			} else if rows[i].Misfit || !recheck {
				e.flags, e.parsed = excused, rows[i].Parsed
			}
			entries = append(entries, e)
		}
		return yield(entries)
	})
	if err != nil {
		return t.damaged(path, err)
	}
	return nil
}

// A runWriter cuts a run into files. It ends a data file and a delete file at the same key, so
// that a reader needs only the deletes whose bounds overlap the file that it is reading.
type runWriter struct {
	*table
	draft
	session       sink.Session
	maxBytes      int
	bytes         int // In the open files, by parquet.RowBytes.
	rows, removed openFile
}

type openFile struct {
	parquet.StateFile
	spooled *os.File // Nil until there is a row.
	count   int
	first   client.Change
}

// writeRun stores the merge of some sources. If it is to be the oldest run, it has nothing to hide, and so no deletes.
func (w *writer) writeRun(ctx context.Context, t *table, begun uint64, sources []source, oldest bool) (draft, error) {
	r := &runWriter{table: t, draft: draft{name: t.newName(w.session.Partition.Index, begun)}, session: w.session}
	r.maxBytes = min(cmp.Or(w.session.RequestBytes(), w.limits.fileBytes), w.limits.fileBytes)
	defer r.rows.abandon()
	defer r.removed.abandon()
	err := merge(ctx, sources, func(e entry) error {
		if oldest {
			e.flags &^= hides
		}
		return r.add(ctx, e)
	})
	if err == nil {
		err = r.finishFiles(ctx)
	}
	return r.draft, err
}

func (r *runWriter) add(ctx context.Context, e entry) (err error) {
	c := client.Change{TS: e.ts, Key: e.key, Value: e.value}
	size := parquet.RowBytes(c)
	if r.bytes+size > r.maxBytes {
		err = r.finishFiles(ctx)
	}
	r.bytes += size
	if err == nil && e.flags&hides != 0 {
		err = r.addTo(&r.removed, client.Change{TS: e.ts, Key: e.key, Delete: true}, true, nil)
	}
	if err == nil && e.flags&deleted == 0 {
		err = r.addTo(&r.rows, c, e.flags&excused != 0, e.parsed)
	}
	return err
}

func (r *runWriter) addTo(f *openFile, c client.Change, excused bool, parsed parquet.Parsed) (err error) {
	if f.spooled == nil {
		if f.spooled, err = r.Spool(r.session.Slot()); err != nil {
			return err
		}
		if f.first = (client.Change{Key: slices.Clone(c.Key), TS: c.TS}); c.Delete {
			f.StateFile = r.layout.Keys(f.spooled)
		} else {
			f.StateFile = r.layout.Rows(f.spooled, r.session.Refuse)
		}
	}
	f.count++
	return f.Add(c, excused, parsed)
}

func (r *runWriter) finishFiles(ctx context.Context) error {
	err := r.finish(ctx, &r.rows, dataFile{}, &r.data)
	if err == nil {
		err = r.finish(ctx, &r.removed, dataFile{Content: contentEqualityDeletes}, &r.deletes)
	}
	r.bytes = 0
	return err
}

// finish uploads a file, if it has been begun, and adds it to a list.
func (r *runWriter) finish(ctx context.Context, f *openFile, described dataFile, list *[]dataFile) error {
	if f.spooled == nil {
		return nil
	}
	defer f.abandon()
	columns, err := f.Finish()
	if err != nil {
		return err
	}
	info, err := f.spooled.Stat()
	if err != nil {
		return err
	}
	path := fmt.Sprintf("%s%s-%d.parquet", dataDirectory, r.name, len(r.data)+len(r.deletes))
	described.Path, described.Format, described.Rows, described.Bytes = r.location+path, "PARQUET", int64(f.count), info.Size()
	described.describe(columns)
	*list = append(*list, described)
	return r.session.Upload(r.bytes, f.count, f.first, func() error { return parquet.UploadLimit(r.Create(ctx, path, f.spooled)) })
}

func (f *openFile) abandon() {
	if f.spooled != nil {
		f.Abandon()
		objects.Discard(f.spooled)
	}
	*f = openFile{}
}

// list writes a draft's manifests, for a snapshot. A merge keeps the sequence number of its newest
// input, so that later deletes still apply to it. Any other run inherits that of its record.
func (t *table) list(ctx context.Context, d draft, snapshot int64) (r run, err error) {
	r = run{Name: d.name, Snapshot: snapshot}
	entry := manifestEntry{Status: statusAdded, Snapshot: &snapshot}
	if n := len(d.replaces); n > 0 {
		r.Sequence = d.replaces[n-1].Sequence
		entry.Sequence = new(int64(r.Sequence))
	}
	if r.Data, err = t.writeManifest(ctx, r.dataPath(), t.fields, entry, d.data); err == nil {
		r.Deletes, err = t.writeManifest(ctx, r.deletesPath(), t.fields, entry, d.deletes)
	}
	return r, err
}

// writeManifest lists files of one kind, each with an entry like the one given.
func (s *storage) writeManifest(ctx context.Context, path string, fields []parquet.Field, like manifestEntry, files []dataFile) (m manifest, err error) {
	if len(files) == 0 {
		return m, nil
	}
	var entries []manifestEntry
	for _, like.File = range files {
		entries, m = append(entries, like), m.plus(manifest{Files: 1, Rows: like.File.Rows, Bytes: like.File.Bytes})
	}
	content := "data"
	if files[0].Content != contentData {
		content = "deletes"
	}
	m.Length, err = writeAvro(ctx, s, path, manifestSchema(), s.declared.manifestHeader(fields, content), entries)
	return m, err
}

func (s schema) manifestHeader(fields []parquet.Field, content string) object {
	// ClickHouse refuses a table in which one id has two schemas, if only in their order.
	return object{"schema": schemaOf(s.ID, s.arrange(fields)), "schema-id": s.ID, "partition-spec": "[]", "partition-spec-id": 0, "content": content}
}
