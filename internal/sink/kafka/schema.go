package kafka

import (
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// A schema is Kafka Connect's, in the JSON that its JsonConverter reads.
type schema struct {
	Type       string            `json:"type"`
	Optional   bool              `json:"optional,omitempty"`
	Name       string            `json:"name,omitempty"`
	Parameters map[string]string `json:"parameters,omitempty"`
	Fields     []schema          `json:"fields,omitempty"`
	Items      *schema           `json:"items,omitempty"`
	Field      string            `json:"field,omitempty"` // Its name in the enclosing struct.
}

func structOf(name string, fields ...schema) schema {
	return schema{Type: "struct", Name: name, Fields: fields}
}

func field(name, kind string) schema { return schema{Type: kind, Field: name} }

// optional returns s as a field that may be null or absent.
func (s schema) optional(name string) schema {
	s.Field, s.Optional = name, true
	return s
}

// A wrapper is what comes before and after a payload. The zero wrapper adds nothing.
type wrapper struct{ before, after string }

func (s schema) wrapper() wrapper {
	text, _ := json.Marshal(s)
	return wrapper{`{"schema":` + string(text) + `,"payload":`, "}"}
}

func (w wrapper) wrap(dst, payload []byte) []byte {
	return append(append(append(dst, w.before...), payload...), w.after...)
}

var (
	stringSchema, bytesSchema = schema{Type: "string"}, schema{Type: "bytes"}
	jsonSchema                = schema{Type: "string", Name: "io.debezium.data.Json"}

	boundaryKeySchema = structOf("io.debezium.connector.common.TransactionMetadataKey", field("id", "string"))
	boundarySchema    = structOf("io.debezium.connector.common.TransactionMetadataValue",
		field("status", "string"), field("id", "string"), field("ts_ms", "int64"), schema{Type: "int64"}.optional("event_count"),
		schema{Type: "array", Items: new(structOf("event.collection", field("data_collection", "string"), field("event_count", "int64")))}.optional("data_collections"))

	checkpointKeySchema = structOf("rangefeed.CheckpointKey", field("partition", "string"))
	checkpointSchema    = structOf("rangefeed.Checkpoint",
		field("type", "string"), field("ts", "string"), field("time", "string"), field("count", "int64"), field("digest", "string"), field("partition", "string"),
		schema{Type: "int64"}.optional("refused"), schema{Type: "int64"}.optional("dead_letters"),
		schema{Type: "array", Field: "topic_partitions", Items: new(structOf("rangefeed.TopicPartition",
			field("partition", "int32"), field("offset", "int64"), field("count", "int64"), field("digest", "string")))})

	// Connectors that write Avro take a schema's name for Avro's, which allows little.
	unfitForAvro = regexp.MustCompile(`^[0-9]|\W`)
)

func schemaName(t *tables.Table, suffix string) string {
	return "rangefeed." + unfitForAvro.ReplaceAllString(t.Name, "_") + "." + suffix
}

var textKeyField, bytesKeyField = stringSchema.optional("key"), bytesSchema.optional("key_base64")

// keySchema has no typed column, even from the key. A record's key picks its
// partition and is what compaction compares, so adding a column must not change it.
func keySchema(t *tables.Table, fields ...schema) schema {
	return structOf(schemaName(t, "Key"), fields...)
}

// envelopeSchema's name is how ExtractNewRecordState knows a change from other records.
func envelopeSchema(t *tables.Table, former []tables.Column) schema {
	row := structOf(schemaName(t, "Value"), textKeyField, bytesKeyField)
	for _, c := range slices.Concat(t.Columns, former) {
		// Even a "not null" column is null in a previous value that did not fit it.
		row.Fields = append(row.Fields, columnSchema(c.Type).optional(c.Name))
	}
	value := stringSchema
	if t.Value == tables.JSON {
		value = jsonSchema
	}
	row.Fields = append(row.Fields, value.optional("value"), bytesSchema.optional("value_base64"))
	source := structOf("rangefeed.Source", field("version", "string"), field("connector", "string"), field("name", "string"),
		field("db", "string"), field("table", "string"), field("snapshot", "string"), field("commit_ts", "string"), field("ts_ms", "int64"))
	source.Field = "source"
	transaction := structOf("event.block", field("id", "string"), field("total_order", "int64"), field("data_collection_order", "int64"))
	return structOf(schemaName(t, "Envelope"),
		row.optional("before"), row.optional("after"), source, field("op", "string"), field("ts_ms", "int64"), transaction.optional("transaction"))
}

func columnSchema(t tables.Type) schema {
	switch t.Kind {
	case tables.TextKind:
		return stringSchema
	case tables.JSONKind:
		return jsonSchema
	case tables.BigintKind:
		return schema{Type: "int64"}
	case tables.DoubleKind:
		return schema{Type: "double"}
	case tables.BooleanKind:
		return schema{Type: "boolean"}
	case tables.TimestampKind:
		return schema{Type: "string", Name: "io.debezium.time.ZonedTimestamp"}
	case tables.DateKind:
		return schema{Type: "int32", Name: "org.apache.kafka.connect.data.Date"}
	case tables.DecimalKind:
		return schema{Type: "bytes", Name: "org.apache.kafka.connect.data.Decimal", Parameters: map[string]string{
			"scale": strconv.Itoa(t.Scale), "connect.decimal.precision": strconv.Itoa(t.Precision),
		}}
	}
	panic(fmt.Sprintf("kafka: a column of kind %d", t.Kind))
}

// appendColumn appends a value as columnSchema describes it.
func appendColumn(dst []byte, t tables.Type, v tables.Value) []byte {
	switch {
	case v.Null:
		return append(dst, "null"...)
	case t.Kind == tables.JSONKind:
		return tables.Type{Kind: tables.TextKind}.AppendJSON(dst, v)
	case t.Kind == tables.DateKind:
		return strconv.AppendInt(dst, v.Int, 10)
	case t.Kind == tables.DecimalKind:
		// Debezium's default is the bytes in base64, which Flink cannot read.
		// JsonConverter takes a number as well, and neither passes it through a float.
		return t.AppendText(dst, v)
	}
	return t.AppendJSON(dst, v)
}
