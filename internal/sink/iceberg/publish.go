package iceberg

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/rangefeed/rangefeed/client"
)

// A view is what one snapshot shows of a table.
type view struct {
	share // Of all partitions together.
	// write, if not nil, makes the runs. It is called only if they are needed.
	write   func() ([]run, error)
	loading bool
}

// loadingView is shown until a table's first load is in, since a table without a snapshot answers as if it were empty.
// It lists a manifest that is never written, so that a query fails, with that name in its error.
var loadingView = view{loading: true}

const loadingManifest = dataDirectory + "this-table-is-still-being-loaded.avro" // Among the metadata, SeaweedFS would deny access to such a name.

func loadingSummary() map[string]string {
	return map[string]string{"operation": "append", loadingProperty: "true"}
}

// viewOf joins the shares of a table. There is none to show while some partition has yet to load its share, or has other columns.
// Readers then keep the last snapshot, and never see a table that lacks some rows or a column that is null in some.
func (r record) viewOf(table string) (v view, whole bool) {
	first := r.Partitions[0].Shares[table]
	for i := range r.Of {
		s, begun := r.Partitions[i].Shares[table]
		if !begun || r.Partitions[i].Progress.Unanswered(table) || s.Definitions != first.Definitions {
			return v, false
		}
		v.Fields, v.Runs, v.Changed = first.Fields, append(v.Runs, s.Runs...), max(v.Changed, s.Changed)
	}
	return v, true
}

// catchUp publishes the last record that this connection knows.
//
// Some catalogs let two updates of one snapshot both succeed, so this one may have undone that of a later record. If there is one, it is published too.
func (w *writer) catchUp(ctx context.Context) error {
	if err := w.eachTable(func(t *table) error { return w.attach(ctx, t, false) }); err != nil || w.last.Number == 0 {
		return err
	}
	if err := w.publish(ctx, w.last); err != nil {
		return err
	}
	later, err := w.readLast(ctx)
	if err != nil || later.Number == w.last.Number {
		return err
	}
	return w.publish(ctx, later)
}

// publish shows a record in each table, and last in the table of progress.
func (w *writer) publish(ctx context.Context, r record) error {
	err := w.eachTable(func(t *table) error {
		switch v, whole := r.viewOf(t.Name); {
		case t.storage == nil:
		case whole:
			return w.show(ctx, t.storage, r, v)
		case !t.found.current().hasList():
			return w.show(ctx, t.storage, r, loadingView)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return w.show(ctx, w.progress, r, view{share: share{Fields: progressFields, Changed: r.Number}, write: func() (_ []run, err error) {
		only := run{Name: w.progress.newName(snapshotOwner, r.Number), Sequence: r.Number, Added: r.Number, Snapshot: r.Snapshot}
		file := dataFile{Path: w.progress.location + w.log.Path(r.Number), Format: "PARQUET", Rows: int64(len(r.Partitions)), Bytes: r.bytes}
		only.Data, err = w.progress.writeManifest(ctx, only.dataPath(), progressFields, manifestEntry{Status: statusAdded, Snapshot: &r.Snapshot}, []dataFile{file})
		return []run{only}, err
	}})
}

// show makes a view a table's current snapshot, unless that already shows the record or a later one.
func (w *writer) show(ctx context.Context, s *storage, r record, v view) error {
	var failed error
	var tried string
	raced := r.Of > 1
	for range maxRaces {
		t, err := w.catalog.reload(ctx, s)
		if err != nil {
			return err
		}
		mend, due, err := w.isDue(ctx, s, t, r, v)
		if err != nil {
			return err
		}
		if due {
			if failed != nil && t.MetadataLocation == tried && !isConflict(failed) {
				return failed // It has lost no race, which catalogs report in various ways.
			}
			tried = t.MetadataLocation
			if t, failed = w.addSnapshot(ctx, s, t, r, v, mend); failed != nil {
				raced = true
				continue
			}
			if mend, err = s.tagsToMend(ctx, &t.Metadata); err != nil {
				return err
			} else if len(mend) > 0 {
				continue
			}
		}
		if raced {
			return w.catalog.mendMetadataFile(ctx, s)
		}
		return nil
	}
	return failed
}

// isDue reports whether a table needs a snapshot of a view, and which tags that must mend.
func (w *writer) isDue(ctx context.Context, s *storage, t *loaded, r record, v view) (mend []tag, due bool, err error) {
	if err := w.checkOwner(s.table, t); err != nil || v.loading {
		return nil, !t.current().hasList(), err
	}
	shown := t.current().commit()
	if shown > r.Number {
		if err := w.checkLogReaches(ctx, s.table, shown); !errors.Is(err, errLogAhead) {
			return nil, false, err
		}
		return nil, false, nil
	}
	mend, err = s.tagsToMend(ctx, &t.Metadata)
	return mend, shown < r.Number || len(mend) > 0, err
}

// runsToShow looks for a view's files once in each connection, and whenever another program has written to the table or rolled it back.
func (s *storage) runsToShow(ctx context.Context, m *metadata, v view) ([]run, error) {
	switch parent := m.current(); {
	case v.write != nil:
		return v.write()
	case v.loading:
		return v.Runs, nil
	case parent == nil || parent.isLoading():
	case parent.commit() == 0:
		slog.Warn("another program has written to the table, and the sink is putting its own files back; turn off any other compaction of it", "table", s.table)
	case s.checked && parent.Sequence == m.LastSequence:
		return v.Runs, nil
	}
	err := s.checkFiles(ctx, v.Runs)
	s.checked = err == nil
	return v.Runs, err
}

// addSnapshot returns the table as it then is.
func (w *writer) addSnapshot(ctx context.Context, s *storage, t *loaded, r record, v view, mend []tag) (_ *loaded, err error) {
	m, parent := &t.Metadata, t.current()
	if err := m.checkTagsKeepColumns(s.table, v.Fields); err != nil {
		return nil, err
	}
	if v.Runs, err = s.runsToShow(ctx, m, v); err != nil {
		return nil, err
	}
	next := snapshot{ID: newSnapshotID(), Schema: m.CurrentSchema, Summary: loadingSummary()}
	var declared schema
	if !v.loading {
		if declared, err = w.catalog.declare(ctx, s.table, t, v.Fields); err != nil {
			return nil, err
		}
		next.Schema, next.Summary = declared.ID, summarize(r, v, parent.commit())
		if m.snapshot(r.Snapshot) == nil { // Otherwise the record is being shown once more.
			next.ID = r.Snapshot
		}
	}
	most := w.cfg.MaxSnapshots
	// Through the new schema, the earlier snapshots would have null in a replaced column. And some readers lose deletes that are matched by bytes.
	if m.replacedColumn(v.Fields) != "" || m.schema().gainsMatchColumn(v.Fields) {
		most = 1
	}
	expired := m.expired(time.Now().Add(-w.cfg.Retain), most)
	// This only saves time, since tagsBeforeGap finds any catalog's gap. Elsewhere a tag keeps the time of its snapshot.
	if isSeaweedFS(t.MetadataLocation) {
		mend = append(mend, m.tagsBefore(expired)...)
	}
	c := newChange(m)
	c.relist(mend)
	next.Sequence, next.TimeMs = c.nextPlace(r.Number)
	if parent != nil {
		next.Parent = parent.ID
	}
	name := s.newName(snapshotOwner, r.Number)
	entries := s.listEntries(v.Runs)
	if v.loading {
		entries = []listEntry{{Path: s.location + loadingManifest, Length: 1 << 10, Sequence: 1, MinSequence: 1, Snapshot: next.ID, AddedFiles: 1, AddedRows: 1, Partitions: []any{}}}
	} else if s != w.progress {
		if entries, err = s.withDeletes(ctx, entries, name, next, declared.manifestHeader(v.Fields, "deletes")); err != nil {
			return nil, err
		}
	}
	if next.ManifestList, err = s.writeList(ctx, next, name, entries); err != nil {
		return nil, err
	}

	if len(expired)+len(mend) > 0 {
		next.Summary[basisProperty] = path.Base(t.MetadataLocation)
	}
	if next.Schema != m.CurrentSchema {
		c.add(object{"action": "set-current-schema", "schema-id": next.Schema})
	}
	if m.Properties[pruneProperty] == "true" { // See metadataLife.
		c.setProperty(pruneProperty, "false")
	}
	c.addSnapshot(next)
	c.setRef(mainBranch, ref{Snapshot: next.ID, Type: "branch"})
	for _, id := range expired {
		c.removeSnapshot(id)
	}
	return w.catalog.update(ctx, s.table, c)
}

// writeList returns the location of a snapshot's list of manifests.
func (s *storage) writeList(ctx context.Context, of snapshot, name string, entries []listEntry) (string, error) {
	header := object{"snapshot-id": of.ID, "sequence-number": of.Sequence, "parent-snapshot-id": nil}
	if of.Parent != 0 {
		header["parent-snapshot-id"] = of.Parent
	}
	list := fmt.Sprintf("%ssnap-%d-1-%s.avro", metadataDirectory, of.ID, name)
	_, err := writeAvro(ctx, s, list, listSchema(), header, entries)
	return s.location + list, err
}

func (s *storage) listEntries(runs []run) (entries []listEntry) {
	for _, r := range runs {
		for _, path := range r.manifests() {
			m, content := r.manifestAt(path)
			entries = append(entries, listEntry{
				Path: s.location + path, Length: cmp.Or(s.lengths[strings.TrimPrefix(path, metadataDirectory)], m.Length),
				Content: content, Sequence: int64(r.Added), MinSequence: int64(r.Sequence),
				Snapshot: r.Snapshot, AddedFiles: int32(m.Files), AddedRows: m.Rows, Partitions: []any{},
			})
		}
	}
	return entries
}

// withDeletes adds an empty manifest of deletes to a snapshot that has none, so that Spark refuses to give the table's changes.
// It would get them wrong, since no manifest says which files a snapshot has removed, or has shown first.
func (s *storage) withDeletes(ctx context.Context, entries []listEntry, name string, of snapshot, header object) ([]listEntry, error) {
	if slices.ContainsFunc(entries, func(e listEntry) bool { return e.Content == contentDeletes }) {
		return entries, nil
	}
	path, sequence := run{Name: name}.deletesPath(), int64(of.Sequence)
	length, err := writeAvro[manifestEntry](ctx, s, path, manifestSchema(), header, nil)
	return append(entries, listEntry{Path: s.location + path, Length: length, Content: contentDeletes, Sequence: sequence, MinSequence: sequence, Snapshot: of.ID, Partitions: []any{}}), err
}

// summarize describes the snapshot of a record, which follows that of the record numbered parent.
func summarize(r record, v view, parent uint64) map[string]string {
	var data, deletes manifest
	for _, each := range v.Runs {
		data, deletes = data.plus(each.Data), deletes.plus(each.Deletes)
	}
	facts := object{
		"operation": "overwrite", commitProperty: r.Number,
		"total-records": data.Rows, "total-data-files": data.Files, "total-files-size": data.Bytes + deletes.Bytes,
		"total-delete-files": deletes.Files, equalityDeletesProperty: deletes.Rows, "total-position-deletes": 0,
	}
	if v.Changed <= parent {
		facts["operation"] = "replace"
	}
	least := ^client.Timestamp(0)
	for i, p := range r.Partitions {
		if least = min(least, p.Progress.Checkpoint); len(r.Partitions) > 1 {
			facts[fmt.Sprint(checkpointProperty, ".", i)] = uint64(p.Progress.Checkpoint)
		}
	}
	facts[checkpointProperty], facts[checkpointProperty+"-time"] = uint64(least), least.Time().UTC().Format("2006-01-02T15:04:05.000Z")
	summary := map[string]string{}
	for name, value := range facts {
		summary[name] = fmt.Sprint(value)
	}
	return summary
}
