package iceberg

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"github.com/rangefeed/rangefeed/client"
)

// A view is what one snapshot shows of a table.
type view struct {
	share // Of all partitions together.
	// write, if not nil, makes the runs. It is called only if they are needed.
	write func() ([]run, error)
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
		if v, whole := r.viewOf(t.Name); whole && t.storage != nil {
			return w.show(ctx, t.storage, r, v)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return w.show(ctx, w.progress, r, view{share{Fields: progressFields, Changed: r.Number}, func() (_ []run, err error) {
		only := run{Name: newName(snapshotOwner, r.Number), Sequence: r.Number, Added: r.Number, Snapshot: r.Snapshot}
		file := dataFile{Path: w.progress.location + w.log.Path(r.Number), Format: "PARQUET", Rows: int64(len(r.Partitions)), Bytes: r.bytes}
		only.Data, err = w.progress.writeManifest(ctx, only.dataPath(), progressFields, manifestEntry{Status: statusAdded, Snapshot: &r.Snapshot}, []dataFile{file})
		return []run{only}, err
	}})
}

// show makes a view a table's current snapshot, unless that already shows the record or a later one.
func (w *writer) show(ctx context.Context, s *storage, r record, v view) (failed error) {
	var tried string
	for range maxRaces {
		t, err := w.catalog.mustLoad(ctx, s.table)
		if err != nil {
			return err
		}
		if err := w.checkOwner(s.table, t); err != nil {
			return err
		}
		switch shown := t.current().commit(); {
		case shown == r.Number:
			return nil
		case shown > r.Number:
			if err := w.checkLogReaches(ctx, s.table, shown); !errors.Is(err, errLogAhead) {
				return err
			}
			return nil
		case failed != nil && t.MetadataLocation == tried && !hasStatus(failed, http.StatusConflict):
			return failed // It has lost no race, which catalogs report in various ways.
		}
		if failed, tried = w.addSnapshot(ctx, s, t, r, v), t.MetadataLocation; failed == nil {
			return nil
		}
	}
	return failed
}

func (w *writer) addSnapshot(ctx context.Context, s *storage, t *loaded, r record, v view) (err error) {
	m, parent := &t.Metadata, t.current()
	switch {
	case v.write != nil:
		v.Runs, err = v.write()
	case parent != nil && parent.commit() == 0:
		slog.Warn("another program has written to the table, and the sink is putting its own files back; turn off any other compaction of it", "table", s.table)
		err = s.checkFiles(ctx, v.Runs)
	}
	if err != nil {
		return err
	}
	next := snapshot{
		ID: r.Snapshot, Sequence: max(r.Number, m.LastSequence+1), TimeMs: max(time.Now().UnixMilli(), m.LastUpdatedMs),
		Summary: summarize(r, v, parent.commit()),
	}
	if t.snapshot(next.ID) != nil { // Somebody has written over it, or rolled it back.
		next.ID = newSnapshotID()
	}
	header := object{"snapshot-id": next.ID, "sequence-number": next.Sequence, "parent-snapshot-id": nil}
	if parent != nil {
		next.Parent, header["parent-snapshot-id"] = parent.ID, parent.ID
	}
	if next.Schema, err = w.catalog.declare(ctx, s.table, t, v.Fields); err != nil {
		return err
	}
	list := fmt.Sprintf("%ssnap-%d-1-%s.avro", metadataDirectory, next.ID, newName(snapshotOwner, r.Number))
	if _, err := writeAvro(ctx, s, list, listSchema(), header, s.listEntries(v.Runs)); err != nil {
		return err
	}
	next.ManifestList = s.location + list
	var updates []object
	if next.Schema != m.CurrentSchema {
		updates = append(updates, object{"action": "set-current-schema", "schema-id": next.Schema})
	}
	updates = append(updates, object{"action": "add-snapshot", "snapshot": next},
		object{"action": "set-snapshot-ref", "ref-name": "main", "type": "branch", "snapshot-id": next.ID})
	if expired := t.expired(time.Now().Add(-w.cfg.Retain), w.cfg.MaxSnapshots); len(expired) > 0 {
		updates = append(updates, object{"action": "remove-snapshots", "snapshot-ids": expired})
	}
	return w.catalog.update(ctx, s.table, t, updates)
}

func (s *storage) listEntries(runs []run) (entries []listEntry) {
	for _, r := range runs {
		for _, path := range r.manifests() {
			m, content := r.manifestAt(path)
			entries = append(entries, listEntry{
				Path: s.location + path, Length: m.Length, Content: content, Sequence: int64(r.Added), MinSequence: int64(r.Sequence),
				Snapshot: r.Snapshot, AddedFiles: int32(m.Files), AddedRows: m.Rows, Partitions: []any{},
			})
		}
	}
	return entries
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
		"total-delete-files": deletes.Files, "total-equality-deletes": deletes.Rows, "total-position-deletes": 0,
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
