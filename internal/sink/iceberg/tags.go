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
	"time"

	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/parquet"
)

// This file expires snapshots, and keeps whole those that users have named. A branch other than main counts as a tag.

// A ref is a tag or a branch.
type ref struct {
	Snapshot       int64  `json:"snapshot-id"`
	Type           string `json:"type"`
	MaxAge         int64  `json:"max-ref-age-ms,omitempty"`
	MaxSnapshotAge int64  `json:"max-snapshot-age-ms,omitempty"`
	MinSnapshots   int    `json:"min-snapshots-to-keep,omitempty"`
}

const mainBranch = "main"

// A tag is a ref, with its snapshot.
type tag struct {
	name string
	ref
	state snapshot
}

func (m *metadata) tags() (all []tag) {
	for _, name := range slices.Sorted(maps.Keys(m.Refs)) {
		if s := m.snapshot(m.Refs[name].Snapshot); s != nil && name != mainBranch {
			all = append(all, tag{name, m.Refs[name], *s})
		}
	}
	return all
}

func (m *metadata) inOrder() []snapshot {
	return slices.SortedFunc(slices.Values(m.Snapshots), func(a, b snapshot) int { return cmp.Compare(a.Sequence, b.Sequence) })
}

// expired returns the snapshots to remove as one more is added: those that were replaced before
// a time, the oldest beyond a number, and that of a load. A tag keeps its snapshot.
func (m *metadata) expired(before time.Time, most int) (ids []int64) {
	named := map[int64]bool{}
	for _, t := range m.tags() {
		named[t.Snapshot] = true
	}
	all := m.inOrder()
	for i, s := range all {
		old := i+1 < len(all) && s.ID != m.CurrentSnapshot && (len(all)-i >= most || all[i+1].TimeMs < before.UnixMilli())
		if !named[s.ID] && (old || most == 1 || s.isLoading()) {
			ids = append(ids, s.ID)
		}
	}
	return ids
}

// tagsToMend returns those that the next update must list anew.
func (s *storage) tagsToMend(ctx context.Context, m *metadata) ([]tag, error) {
	lost, err := s.lostTags(ctx, m)
	return append(lost, m.tagsBeforeGap()...), err
}

// lostTags returns those that the sink's last update has removed with their snapshots. No update can depend on there
// being no new tag. So a snapshot records the metadata file that its expiry went by, and a later file shows what that has missed.
func (s *storage) lostTags(ctx context.Context, m *metadata) ([]tag, error) {
	var last snapshot
	for _, each := range m.inOrder() {
		if each.commit() != 0 && each.Parent != 0 { // One that has been listed anew has no parent.
			last = each
		}
	}
	basis, after := last.Summary[basisProperty], m
	for _, entry := range slices.Backward(m.MetadataLog) {
		if basis == "" || path.Base(entry.File) == basis {
			break
		}
		before, err := s.readMetadata(ctx, entry.File)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		if before.snapshot(last.ID) == nil {
			return slices.DeleteFunc(before.tags(), func(t tag) bool { return after.Refs[t.name] != ref{} || m.Refs[t.name] != ref{} }), nil
		}
		after = before
	}
	return nil, nil
}

// tagsBeforeGap returns those that the table's history shows as current during the time of snapshots that have expired.
// Time travel would answer with their rows. A catalog is meant to cut the history at such a gap, and SeaweedFS does not.
func (m *metadata) tagsBeforeGap() []tag {
	for i := len(m.SnapshotLog) - 1; i > 0; i-- {
		earlier, later := m.snapshot(m.SnapshotLog[i-1].ID), m.snapshot(m.SnapshotLog[i].ID)
		if earlier != nil && later != nil && earlier.Sequence < later.Sequence && m.snapshot(later.Parent) == nil {
			return m.tagsIn(m.SnapshotLog[:i])
		}
	}
	return nil
}

// tagsBefore returns those that would lie before a gap once some snapshots have been removed.
func (m *metadata) tagsBefore(removed []int64) []tag {
	for i, entry := range slices.Backward(m.SnapshotLog) {
		if slices.Contains(removed, entry.ID) {
			return slices.DeleteFunc(m.tagsIn(m.SnapshotLog[:i]), func(t tag) bool { return t.Snapshot == m.CurrentSnapshot })
		}
	}
	return nil
}

func (m *metadata) tagsIn(history []logEntry) []tag {
	return slices.DeleteFunc(m.tags(), func(t tag) bool { return !slices.Contains(history, logEntry{t.Snapshot}) })
}

// relist adds the snapshots of some tags outside the table's history, under their own ids.
// Catalogs take a snapshot only with a new sequence number and a recent time.
func (c *change) relist(tags []tag) {
	added := map[int64]bool{}
	for _, t := range tags {
		c.requireRef(t.name)
		if s := t.state; !added[s.ID] {
			if c.from.snapshot(s.ID) != nil {
				c.removeSnapshot(s.ID)
			}
			s.Parent, s.Summary = 0, maps.Clone(s.Summary)
			delete(s.Summary, basisProperty)
			s.Sequence, s.TimeMs = c.nextPlace(0)
			c.addSnapshot(s)
			added[s.ID] = true
		}
		c.setRef(t.name, t.ref)
	}
}

// replacedColumn returns the name of a column of the present schema that has another id among these fields, or "".
func (m *metadata) replacedColumn(fields []parquet.Field) string {
	for _, was := range m.schema().Fields {
		if slices.ContainsFunc(fields, func(f parquet.Field) bool { return f.Name == was.Name && f.ID != was.ID }) {
			return was.Name
		}
	}
	return ""
}

// checkTagsKeepColumns refuses fields that replace a tag's column. Some readers take an old snapshot through the present schema.
func (m *metadata) checkTagsKeepColumns(table string, fields []parquet.Field) error {
	var names []string
	column := m.replacedColumn(fields)
	for _, t := range m.tags() {
		then := metadata{Schemas: m.Schemas, CurrentSchema: t.state.Schema}
		if column != "" && then.replacedColumn(fields) != "" {
			names = append(names, t.name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	return sink.Fatal(fmt.Errorf("the column %s.%s cannot get its new type in place, so some readers would find it null in the tags or branches %s; "+
		"keep its type and add a column with a new name, or copy those states to other tables and drop their tags", table, column, strings.Join(names, ", ")))
}
