package iceberg

import (
	"bytes"
	"compress/flate"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"sync"

	"github.com/twmb/avro"
	"github.com/twmb/avro/ocf"

	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/parquet"
)

// This file has the manifests and manifest lists of Iceberg's format 2, for a table without partitions.

const (
	statusAdded = 1

	contentData, contentPositionDeletes, contentEqualityDeletes = 0, 1, 2 // Of a file.
	contentDeletes                                              = 1       // Of a manifest.
)

type manifestEntry struct {
	Status       int32    `avro:"status"`
	Snapshot     *int64   `avro:"snapshot_id"`
	Sequence     *int64   `avro:"sequence_number"` // If nil, it is the manifest's.
	FileSequence *int64   `avro:"file_sequence_number"`
	File         dataFile `avro:"data_file"`
}

type dataFile struct {
	Content     int32               `avro:"content"`
	Path        string              `avro:"file_path"`
	Format      string              `avro:"file_format"`
	Partition   struct{}            `avro:"partition"`
	Rows        int64               `avro:"record_count"`
	Bytes       int64               `avro:"file_size_in_bytes"`
	Values      []perColumn[int64]  `avro:"value_counts"`
	Nulls       []perColumn[int64]  `avro:"null_value_counts"`
	Lower       []perColumn[[]byte] `avro:"lower_bounds"`
	Upper       []perColumn[[]byte] `avro:"upper_bounds"`
	EqualityIDs *[]int32            `avro:"equality_ids"`
}

type perColumn[T any] struct {
	ID    int32 `avro:"key"`
	Value T     `avro:"value"`
}

type listEntry struct {
	Path          string `avro:"manifest_path"`
	Length        int64  `avro:"manifest_length"`
	Spec          int32  `avro:"partition_spec_id"`
	Content       int32  `avro:"content"`
	Sequence      int64  `avro:"sequence_number"`
	MinSequence   int64  `avro:"min_sequence_number"`
	Snapshot      int64  `avro:"added_snapshot_id"`
	AddedFiles    int32  `avro:"added_files_count"`
	ExistingFiles int32  `avro:"existing_files_count"`
	DeletedFiles  int32  `avro:"deleted_files_count"`
	AddedRows     int64  `avro:"added_rows_count"`
	ExistingRows  int64  `avro:"existing_rows_count"`
	DeletedRows   int64  `avro:"deleted_rows_count"`
	Partitions    []any  `avro:"partitions"`
}

// These write Avro schemas. Readers find a field by its id.
func required(id int, name, kind string) string {
	return fmt.Sprintf(`{"name":%q,"type":%s,"field-id":%d}`, name, kind, id)
}

func optional(id int, name, kind string) string {
	return required(id, name, `["null",`+kind+`],"default":null`)
}

func recordOf(name string, fields ...string) string {
	return fmt.Sprintf(`{"type":"record","name":%q,"fields":[%s]}`, name, strings.Join(fields, ","))
}

func listOf(id int, kind string) string {
	return fmt.Sprintf(`{"type":"array","items":%s,"element-id":%d}`, kind, id)
}

func mapOf(keyID int, kind string) string {
	pair := recordOf(fmt.Sprintf("k%d_v%d", keyID, keyID+1), required(keyID, "key", avroInt), required(keyID+1, "value", kind))
	return `{"type":"array","logicalType":"map","items":` + pair + `}`
}

const avroInt, avroLong, avroString, avroBytes, avroBoolean = `"int"`, `"long"`, `"string"`, `"bytes"`, `"boolean"`

var manifestSchema = sync.OnceValue(func() *avro.Schema {
	return avro.MustParse(recordOf("manifest_entry",
		required(0, "status", avroInt), optional(1, "snapshot_id", avroLong),
		optional(3, "sequence_number", avroLong), optional(4, "file_sequence_number", avroLong),
		required(2, "data_file", recordOf("r2",
			required(134, "content", avroInt), required(100, "file_path", avroString), required(101, "file_format", avroString),
			required(102, "partition", recordOf("r102")), required(103, "record_count", avroLong), required(104, "file_size_in_bytes", avroLong),
			optional(109, "value_counts", mapOf(119, avroLong)), optional(110, "null_value_counts", mapOf(121, avroLong)),
			optional(125, "lower_bounds", mapOf(126, avroBytes)), optional(128, "upper_bounds", mapOf(129, avroBytes)),
			optional(135, "equality_ids", listOf(136, avroInt))))))
})

var listSchema = sync.OnceValue(func() *avro.Schema {
	return avro.MustParse(recordOf("manifest_file",
		required(500, "manifest_path", avroString), required(501, "manifest_length", avroLong), required(502, "partition_spec_id", avroInt),
		required(517, "content", avroInt), required(515, "sequence_number", avroLong), required(516, "min_sequence_number", avroLong),
		required(503, "added_snapshot_id", avroLong),
		required(504, "added_files_count", avroInt), required(505, "existing_files_count", avroInt), required(506, "deleted_files_count", avroInt),
		required(512, "added_rows_count", avroLong), required(513, "existing_rows_count", avroLong), required(514, "deleted_rows_count", avroLong),
		optional(507, "partitions", listOf(508, recordOf("r508",
			required(509, "contains_null", avroBoolean), optional(518, "contains_nan", avroBoolean),
			optional(510, "lower_bound", avroBytes), optional(511, "upper_bound", avroBytes))))))
})

func (f *dataFile) describe(columns []parquet.Statistics) {
	for _, c := range columns {
		id := int32(c.ID)
		f.Values, f.Nulls = append(f.Values, perColumn[int64]{id, c.Values}), append(f.Nulls, perColumn[int64]{id, c.Nulls})
		if c.Lower != nil {
			f.Lower, f.Upper = append(f.Lower, perColumn[[]byte]{id, c.Lower}), append(f.Upper, perColumn[[]byte]{id, c.Upper})
		}
		if f.Content == contentEqualityDeletes && c.Name == parquet.MatchColumn {
			f.EqualityIDs = &[]int32{id}
		}
	}
}

// writeAvro returns the size of the file that it has created.
func writeAvro[T any](ctx context.Context, to *storage, path string, schema *avro.Schema, header object, entries []T) (int64, error) {
	metadata := map[string][]byte{"format-version": []byte("2")}
	for key, value := range header {
		if text, ok := value.(string); ok {
			metadata[key] = []byte(text)
		} else {
			metadata[key], _ = json.Marshal(value) // Numbers and schemas always can be.
		}
	}
	var data bytes.Buffer
	w, err := ocf.NewWriter(&data, schema, ocf.WithMetadata(metadata), ocf.WithCodec(ocf.DeflateCodec(flate.BestSpeed))) // Readers need know no other codec.
	for i := 0; i < len(entries) && err == nil; i++ {
		err = w.Encode(&entries[i])
	}
	if err == nil {
		err = w.Close()
	}
	if err != nil {
		return 0, err
	}
	return int64(data.Len()), to.Write(ctx, path, data.Bytes())
}

// readAvro takes a path in the table, or a whole location.
func readAvro[T any](ctx context.Context, from *storage, path string) (entries []T, _ error) {
	path, _ = from.pathOf(path)
	data, err := from.Read(ctx, path)
	if err != nil {
		return nil, err
	}
	r, err := ocf.NewReader(bytes.NewReader(data))
	if err != nil {
		return nil, from.damaged(path, err)
	}
	defer r.Close()
	for {
		var entry T
		if err := r.Decode(&entry); err == io.EOF {
			return entries, nil
		} else if err != nil {
			return nil, from.damaged(path, err)
		}
		entries = append(entries, entry)
	}
}

func (s *storage) damaged(path string, err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		err = errors.New("it is missing, which may be the work of another program that compacts the table")
	}
	return sink.Fatal(fmt.Errorf("the table %s needs %s%s; put it back, or load a new namespace under a new --name: %w", s.table, s.location, path, err))
}
