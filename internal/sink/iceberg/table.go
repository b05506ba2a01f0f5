package iceberg

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/parquet"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// A table is one of the tables file, as a connection writes it.
type table struct {
	*tables.Table
	definitions string // As in a share.
	fields      []parquet.Field

	// These are set once the table has been found in the catalog.
	*storage
	found *loaded
	// layout is set once the log has the ids of its fields.
	layout *parquet.State
	// tagsUpgraded says that upgradeTags has nothing left to do.
	tagsUpgraded bool

	buffer      buffer
	drafts      []draft       // For the next commit.
	refilled    bool          // Whether those have given all rows the current definitions.
	compactions []*compaction // By their inputs, oldest first.
}

func newTable(t *tables.Table) *table {
	var definitions []string
	for _, c := range t.Columns {
		definitions = append(definitions, c.Name+" "+c.Definition())
	}
	slices.Sort(definitions)
	return &table{Table: t, definitions: sink.Hex(xxhash.Sum64String(strings.Join(definitions, "\n"))) + textMark, fields: parquet.StateFields(t)}
}

// checkOwner refuses a table that this sink has not created, or can no longer write.
func (w *writer) checkOwner(name string, t *loaded) error {
	switch owner := t.Metadata.Properties[ownerProperty]; {
	case owner == "":
		return sink.Fatal(fmt.Errorf("the table %s.%s was not made by a sink, and this one would replace its rows; drop it, or load a new table or namespace", w.cfg.Namespace, name))
	case owner != w.session.Name:
		return sink.Fatal(fmt.Errorf("the table %s.%s belongs to another sink, %q; go on under that name, or load a new table or namespace", w.cfg.Namespace, name, owner))
	case t.Metadata.Format != 2:
		return sink.Fatal(fmt.Errorf("the table %s.%s has Iceberg's format %d, and this sink writes format 2; load a new namespace", w.cfg.Namespace, name, t.Metadata.Format))
	}
	return nil
}

// checkIdentity refuses a table that has taken the name of one in a record, whose files are then another table's or purged.
// While there are no files it takes any, since SeaweedFS lets partitions that start together replace each other's new tables.
func (w *writer) checkIdentity(r record, name string, t *loaded) error {
	recorded, isLog := r.UUIDs[name], name == w.progressName()
	switch {
	case len(r.runs()) == 0 || recorded == t.Metadata.UUID:
		return nil
	case recorded == "" && (!isLog || t.Metadata.LastSequence > 0): // A log's own table shows a record before any has files.
		return nil
	case isLog:
		return sink.Fatal(fmt.Errorf("%s has the commits of an earlier table %s.%s, which has been dropped or renamed; drop the present one, and put that back or use a new --name",
			t.Metadata.Location, w.cfg.Namespace, name))
	}
	return sink.Fatal(fmt.Errorf("the table %s.%s is not the one that this sink has loaded; put that back, or load a new namespace under a new --name", w.cfg.Namespace, name))
}

// attach finds a table in the catalog, unless this connection has done so. With create, it makes one that is new to the log.
func (w *writer) attach(ctx context.Context, t *table, create bool) (err error) {
	if t.storage != nil {
		return nil
	}
	name, known := catalogName(t.Name), len(w.last.Columns[t.Name]) > 0
	if create && !known {
		t.found, err = w.catalog.ensure(ctx, name, t.fields, w.session.Name, w.catalog.createLoading)
	} else {
		t.found, err = w.catalog.load(ctx, name)
	}
	switch {
	case err != nil || t.found == nil && !known:
		return err
	case t.found == nil:
		return sink.Fatal(w.catalog.gone(name))
	}
	if err := cmp.Or(w.checkOwner(name, t.found), w.checkIdentity(w.last, name, t.found)); err != nil {
		return err
	}
	if shown := t.found.current(); !known && shown != nil && !shown.isLoading() {
		if !create {
			return nil // Another copy may just have begun. The first commit looks again.
		}
		return w.checkLogReaches(ctx, name, w.last.Number+1)
	}
	t.storage, err = w.catalog.storageOf(name, t.found)
	return err
}

var errLogAhead = errors.New("another copy or partition has just made the table")

// checkLogReaches is for a table that shows a record which this connection has not read. It returns errLogAhead if the log has that.
func (w *writer) checkLogReaches(ctx context.Context, table string, number uint64) error {
	if highest, err := w.log.Highest(ctx, number-1); err != nil {
		return err
	} else if highest != 0 {
		return errLogAhead
	}
	return sink.Fatal(fmt.Errorf("the table %s.%s has rows that %s does not account for; restore that table's files, or load a new namespace under a new --name", w.cfg.Namespace, table, w.progressName()))
}

// register gives the columns of this connection's tables ids in a record, and notes which tables those are.
func (w *writer) register(r *record) {
	columns := map[string][]parquet.Field{}
	maps.Copy(columns, r.Columns)
	r.UUIDs = map[string]string{}
	maps.Copy(r.UUIDs, w.last.UUIDs)
	r.UUIDs[w.progress.table] = w.progress.uuid
	for _, t := range w.tables {
		r.UUIDs[t.table] = t.uuid
		if t.layout == nil {
			columns[t.Name] = assignIDs(t.fields, columns[t.Name], t.found)
		}
	}
	r.Columns = columns
}

// declare returns a schema with these fields, and first adds one if need be. It does not make that the current schema.
func (c *catalog) declare(ctx context.Context, name string, t *loaded, fields []parquet.Field) (_ schema, err error) {
	for range 2 {
		m, id := &t.Metadata, 0
		for _, s := range append([]schema{m.schema()}, m.Schemas...) {
			if id = max(id, s.ID+1); s.has(fields) {
				return s, nil
			}
		}
		last := m.LastColumn
		for _, f := range fields {
			last = max(last, f.ID)
		}
		if _, err := c.update(ctx, name, newChange(m).add(object{"action": "add-schema", "schema": schemaOf(id, fields), "last-column-id": last})); err != nil {
			return schema{}, err
		}
		if t, err = c.mustLoad(ctx, name); err != nil { // The catalog chooses the id.
			return schema{}, err
		}
	}
	return schema{}, fmt.Errorf("the catalog has not kept the new columns of the table %s", name)
}

// checkFiles fails for good if a file of some runs is missing.
func (s *storage) checkFiles(ctx context.Context, runs []run) error {
	sizes, err := s.Sizes(ctx, dataDirectory)
	if err != nil {
		return err
	}
	if s.lengths, err = s.Sizes(ctx, metadataDirectory); err != nil {
		return err
	}
	for _, r := range runs {
		for _, manifest := range r.manifests() {
			entries, err := readAvro[manifestEntry](ctx, s, manifest)
			if errors.Is(err, fs.ErrNotExist) {
				return s.damaged(manifest, err)
			} else if err != nil {
				return err
			}
			for _, e := range entries {
				if name := path.Base(e.File.Path); sizes[name] != e.File.Bytes {
					return s.damaged(dataDirectory+name, fs.ErrNotExist)
				}
			}
		}
	}
	return nil
}
