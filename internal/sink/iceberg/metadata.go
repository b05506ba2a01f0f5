package iceberg

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/rangefeed/rangefeed/internal/sink/parquet"
)

const (
	// ownerProperty, of a table, is the name of its sink.
	ownerProperty = "rangefeed.sink"
	// rewriteProperty is changed only to have the catalog write a metadata file.
	rewriteProperty = "rangefeed.rewrite"
	// pruneProperty has a catalog delete all but a table's last metadata files.
	pruneProperty = "write.metadata.delete-after-commit.enabled"

	// These are in a snapshot's summary.
	commitProperty     = "rangefeed.commit"
	checkpointProperty = "rangefeed.checkpoint"
	loadingProperty    = "rangefeed.loading"
	basisProperty      = "rangefeed.expiry-basis" // See lostTags.

	equalityDeletesProperty = "total-equality-deletes"
)

// loaded is what the sink reads of a table in the catalog.
type loaded struct {
	MetadataLocation string `json:"metadata-location"`
	Metadata         metadata
	Config           map[string]string
	Credentials      []struct {
		Prefix string
		Config map[string]string
	} `json:"storage-credentials"`
}

type metadata struct {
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
	Refs            map[string]ref
	// These have the oldest first.
	SnapshotLog []logEntry    `json:"snapshot-log"`
	MetadataLog []earlierFile `json:"metadata-log"`
}

type logEntry struct {
	ID int64 `json:"snapshot-id"`
}

type earlierFile struct {
	File string `json:"metadata-file"`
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

// promotesTo reports whether Iceberg lets a column get another's type in place. Of a tables file's widenings, it allows only more digits before the point.
func (f field) promotesTo(ours parquet.Field) bool {
	digits := func(kind any) (precision, scale int) {
		_, _ = fmt.Sscanf(fmt.Sprint(kind), "decimal(%d,%d)", &precision, &scale) // Other types have none.
		return precision, scale
	}
	precision, scale := digits(f.Type)
	newPrecision, newScale := digits(ours.Type)
	return f.Name == ours.Name && 0 < precision && precision < newPrecision && scale == newScale
}

// arrange returns the fields of a schema that has them, in its order.
func (s schema) arrange(fields []parquet.Field) []parquet.Field {
	place := func(ours parquet.Field) int {
		return slices.IndexFunc(s.Fields, func(f field) bool { return f.ID == ours.ID })
	}
	return slices.SortedStableFunc(slices.Values(fields), func(a, b parquet.Field) int { return place(a) - place(b) })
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

// isLoading reports whether a snapshot stands for a first load that is under way.
func (s *snapshot) isLoading() bool { return s != nil && s.Summary[loadingProperty] != "" }

// hasList reports whether a snapshot's list of manifests has been written. That of the one that a table is created with has not.
func (s *snapshot) hasList() bool {
	return s != nil && !strings.HasSuffix(s.ManifestList, loadingManifest)
}

func (m *metadata) snapshot(id int64) *snapshot {
	if i := slices.IndexFunc(m.Snapshots, func(s snapshot) bool { return s.ID == id }); i >= 0 {
		return &m.Snapshots[i]
	}
	return nil
}

func (m *metadata) current() *snapshot { return m.snapshot(m.CurrentSnapshot) }

func (m *metadata) schema() schema {
	for _, s := range m.Schemas {
		if s.ID == m.CurrentSchema {
			return s
		}
	}
	return schema{}
}

func (t *loaded) current() *snapshot { return t.Metadata.current() }
