package iceberg

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/rangefeed/rangefeed/internal/sink/parquet"
)

const (
	// ownerProperty, of a table, is the name of its sink.
	ownerProperty = "rangefeed.sink"
	// These are in a snapshot's summary.
	commitProperty     = "rangefeed.commit"
	checkpointProperty = "rangefeed.checkpoint"
)

// loaded is what the sink reads of a table in the catalog.
type loaded struct {
	MetadataLocation string `json:"metadata-location"`
	Metadata         struct {
		Format          int    `json:"format-version"`
		UUID            string `json:"table-uuid"`
		Location        string
		LastSequence    uint64 `json:"last-sequence-number"`
		LastUpdatedMs   int64  `json:"last-updated-ms"`
		LastColumn      int    `json:"last-column-id"`
		CurrentSchema   int    `json:"current-schema-id"`
		CurrentSnapshot int64  `json:"current-snapshot-id"`
		Schemas         []schema
		Snapshots       []snapshot
		Properties      map[string]string
		Refs            map[string]struct {
			Snapshot int64 `json:"snapshot-id"`
		}
	}
	Config      map[string]string
	Credentials []struct {
		Prefix string
		Config map[string]string
	} `json:"storage-credentials"`
}

type schema struct {
	ID     int `json:"schema-id"`
	Fields []field
}

// A field may be somebody else's, with a nested type.
type field struct {
	ID   int
	Name string
	Type any
}

// resembles reports whether two columns have the same name and type.
func (f field) resembles(ours parquet.Field) bool {
	return f.Name == ours.Name && strings.ReplaceAll(fmt.Sprint(f.Type), " ", "") == strings.ReplaceAll(ours.Type, " ", "")
}

// has reports whether a schema has just these columns, in any order.
func (s schema) has(fields []parquet.Field) bool {
	return len(s.Fields) == len(fields) && !slices.ContainsFunc(fields, func(ours parquet.Field) bool {
		return !slices.ContainsFunc(s.Fields, func(f field) bool { return f.ID == ours.ID && f.resembles(ours) })
	})
}

func schemaOf(id int, fields []parquet.Field) object {
	identifiers := []int{}
	for _, f := range fields {
		if f.Name == parquet.IdentifierColumn {
			identifiers = append(identifiers, f.ID)
		}
	}
	return object{"type": "struct", "schema-id": id, "fields": fields, "identifier-field-ids": identifiers}
}

type snapshot struct {
	ID           int64             `json:"snapshot-id"`
	Parent       int64             `json:"parent-snapshot-id,omitempty"`
	Sequence     uint64            `json:"sequence-number"`
	TimeMs       int64             `json:"timestamp-ms"`
	ManifestList string            `json:"manifest-list"`
	Summary      map[string]string `json:"summary"`
	Schema       int               `json:"schema-id"`
}

// commit returns the number of the record that a snapshot shows, or zero if it is nil or not the sink's.
func (s *snapshot) commit() uint64 {
	if s == nil {
		return 0
	}
	number, _ := strconv.ParseUint(s.Summary[commitProperty], 10, 64)
	return number
}

func (t *loaded) snapshot(id int64) *snapshot {
	if i := slices.IndexFunc(t.Metadata.Snapshots, func(s snapshot) bool { return s.ID == id }); i >= 0 {
		return &t.Metadata.Snapshots[i]
	}
	return nil
}

func (t *loaded) current() *snapshot { return t.snapshot(t.Metadata.CurrentSnapshot) }

func (t *loaded) schema() schema {
	for _, s := range t.Metadata.Schemas {
		if s.ID == t.Metadata.CurrentSchema {
			return s
		}
	}
	return schema{}
}

// expired returns the snapshots to remove as one more is added: those that were replaced before
// a time, and the oldest beyond a number. A tag or another branch keeps its snapshot.
func (t *loaded) expired(before time.Time, most int) (ids []int64) {
	named := map[int64]bool{}
	for name, ref := range t.Metadata.Refs {
		named[ref.Snapshot] = named[ref.Snapshot] || name != "main"
	}
	all := slices.SortedFunc(slices.Values(t.Metadata.Snapshots), func(a, b snapshot) int { return int(a.Sequence - b.Sequence) })
	for i := range len(all) - 1 {
		if !named[all[i].ID] && all[i].ID != t.Metadata.CurrentSnapshot && (len(all)-i >= most || all[i+1].TimeMs < before.UnixMilli()) {
			ids = append(ids, all[i].ID)
		}
	}
	return ids
}
