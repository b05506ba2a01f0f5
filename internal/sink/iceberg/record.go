package iceberg

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	parquetgo "github.com/parquet-go/parquet-go"

	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/parquet"
)

// A record is one entry of the commit log. It describes all tables and all partitions, and never changes once it is stored.
type record struct {
	Number   uint64    `json:"number"` // From 1.
	Time     time.Time `json:"time"`
	Snapshot int64     `json:"snapshot"` // The id of the snapshot that shows it, in every table.
	// Columns has, for each table, every column that was ever given an id.
	Columns map[string][]parquet.Field `json:"columns"`
	// UUIDs has that of each table, and of NAME_progress, by its name in the catalog. The records of d2c6d7c4 have none.
	UUIDs map[string]string `json:"uuids,omitempty"`
	// Of is the number of partitions, some of which may not have begun.
	Of         uint32               `json:"of"`
	Partitions map[uint32]partition `json:"partitions"`
	// NoDeletes says that each commit merges the deletes away.
	NoDeletes bool `json:"no_deletes,omitempty"`

	bytes int64 // Of its file.
}

// runs returns those of all tables and partitions.
func (r record) runs() (all []run) {
	for _, p := range r.Partitions {
		for _, s := range p.Shares {
			all = append(all, s.Runs...)
		}
	}
	return all
}

type partition struct {
	Commit   uint64           `json:"commit"`   // The last record that it has made.
	Snapshot int64            `json:"snapshot"` // That record's, which tells it from another of its number.
	Progress sink.Progress    `json:"progress"`
	Shares   map[string]share `json:"shares"`
}

// A share is one partition's part of a table.
type share struct {
	// Definitions is a hash of the typed columns that its files have, with any textMark. Fields are all their columns.
	Definitions string          `json:"definitions"`
	Fields      []parquet.Field `json:"fields"`
	Runs        []run           `json:"runs"`    // Oldest first.
	Changed     uint64          `json:"changed"` // The last record that did more than compact it.
}

// A run has each of some keys once, in files that are in key order. Its deletes hide those keys in older runs.
type run struct {
	// Name begins those of all its files.
	Name string `json:"name"`
	// Sequence is Iceberg's data sequence number, which is the number of the record that brought its latest changes.
	Sequence uint64 `json:"sequence"`
	// Added is the record that first had it, and Snapshot is that record's.
	Added    uint64   `json:"added"`
	Snapshot int64    `json:"snapshot"`
	Data     manifest `json:"data"`
	Deletes  manifest `json:"deletes"`
}

// A manifest sums up a run's data files or its delete files. One without files is not stored.
type manifest struct {
	Length int64 `json:"length"` // Of the manifest itself.
	Files  int64 `json:"files"`
	Rows   int64 `json:"rows"`
	Bytes  int64 `json:"bytes"`
}

func (m manifest) plus(o manifest) manifest {
	return manifest{m.Length + o.Length, m.Files + o.Files, m.Rows + o.Rows, m.Bytes + o.Bytes}
}

func (r run) dataPath() string    { return metadataDirectory + r.Name + "-m0.avro" }
func (r run) deletesPath() string { return metadataDirectory + r.Name + "-m1.avro" }

// manifests returns the paths of those that it has, with the data first.
func (r run) manifests() (paths []string) {
	if r.Data.Files > 0 {
		paths = append(paths, r.dataPath())
	}
	if r.Deletes.Files > 0 {
		paths = append(paths, r.deletesPath())
	}
	return paths
}

// manifestAt takes one of those paths, and says what the manifest has.
func (r run) manifestAt(path string) (_ manifest, content int32) {
	if path == r.deletesPath() {
		return r.Deletes, contentDeletes
	}
	return r.Data, 0
}

// keys returns about how many the run has.
func (r run) keys() int64 { return max(r.Data.Rows, r.Deletes.Rows) }

// A progressRow is a row of the table NAME_progress, whose only data file is the last record.
type progressRow struct {
	Partition   int32  `parquet:"sink_partition,id(1)"`
	Checkpoint  int64  `parquet:"checkpoint,id(2)"`
	Time        int64  `parquet:"checkpoint_time,id(3),timestamp(microsecond)"`
	Loading     bool   `parquet:"loading,id(4)"`
	DeadLetters string `parquet:"dead_letters,id(5),plain"`
	Record      string `parquet:"record,id(6),plain"` // Only in the first row.
}

var progressFields = []parquet.Field{
	{ID: 1, Name: "sink_partition", Type: "int", Required: true},
	{ID: 2, Name: "checkpoint", Type: "long", Required: true},
	{ID: 3, Name: "checkpoint_time", Type: "timestamptz", Required: true},
	{ID: 4, Name: "loading", Type: "boolean", Required: true},
	{ID: 5, Name: "dead_letters", Type: "string", Required: true},
	{ID: 6, Name: "record", Type: "string", Required: true},
}

func (r record) encode() ([]byte, error) {
	var rows []progressRow
	for _, i := range slices.Sorted(maps.Keys(r.Partitions)) {
		p := r.Partitions[i].Progress
		letters, err := json.Marshal(append([]sink.DeadLetter{}, p.Letters...))
		if err != nil {
			return nil, err
		}
		rows = append(rows, progressRow{int32(i), int64(p.Checkpoint), p.Checkpoint.Time().UnixMicro(), p.Loading, string(letters), ""})
	}
	whole, err := json.Marshal(r)
	if err != nil {
		return nil, err
	}
	rows[0].Record = string(whole)
	var data bytes.Buffer
	err = parquetgo.Write(&data, rows, parquetgo.Compression(&parquetgo.Snappy), parquetgo.PageBufferSize(4<<10),
		parquetgo.SkipPageBounds("record"), parquetgo.SkipPageStatistics("record"), parquetgo.SkipPageBounds("dead_letters"), parquetgo.SkipPageStatistics("dead_letters"))
	if err != nil {
		return nil, err
	}
	return parquet.WithoutPageIndex(data.Bytes())
}

func decodeRecord(number uint64, data []byte) (r record, _ error) {
	r.bytes = int64(len(data))
	rows, err := parquetgo.Read[progressRow](bytes.NewReader(data), r.bytes)
	if err != nil {
		return r, err
	} else if len(rows) == 0 {
		return r, errors.New("it has no rows")
	}
	if err = json.Unmarshal([]byte(rows[0].Record), &r); err == nil && r.Number != number {
		err = fmt.Errorf("it is commit %d", r.Number)
	}
	return r, err
}

// assignIDs gives each field the id that its name and type have among the known columns, or else a new one, and returns all that are then known.
// Another type needs another id, unless Iceberg allows that widening in place. A table that is new to the log keeps the catalog's ids.
func assignIDs(fields, known []parquet.Field, t *loaded) []parquet.Field {
	isNew, last := len(known) == 0, t.Metadata.LastColumn
	for _, f := range known {
		last = max(last, f.ID)
	}
	created := t.Metadata.schema().Fields
	for i := range fields {
		f := &fields[i]
		if at := slices.IndexFunc(known, func(k parquet.Field) bool { return k.Name == f.Name && k.Type == f.Type }); at >= 0 {
			f.ID = known[at].ID
			continue
		}
		if at := slices.IndexFunc(created, func(c field) bool { return isNew && c.resembles(*f) || c.promotesTo(*f) }); at >= 0 {
			f.ID = created[at].ID
		} else {
			last++
			f.ID = last
		}
		known = append(slices.Clip(known), *f)
	}
	return known
}
