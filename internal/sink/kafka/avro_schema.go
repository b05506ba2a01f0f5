package kafka

import (
	"encoding/json"
	"slices"

	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

type object = map[string]any

func avroRecord(name string, fields ...object) object {
	return object{"type": "record", "name": name, "fields": fields}
}

func avroFields(kind any, names ...string) (fields []object) {
	for _, name := range names {
		fields = append(fields, object{"name": name, "type": kind})
	}
	return fields
}

// avroOptional has a default, so a schema that adds or drops the field is compatible in both directions.
func avroOptional(name string, kind any) object {
	return object{"name": name, "type": []any{"null", kind}, "default": nil}
}

// avroSchema returns the schema of a topic's envelopes.
func avroSchema(topic *topic) string {
	t := topic.table
	row := []object{avroOptional("key", "string"), avroOptional("key_bytes", "bytes")}
	for _, c := range slices.Concat(t.Columns, topic.former) {
		row = append(row, avroOptional(c.Name, topic.avroType(c)))
	}
	row = append(row, avroOptional("value", "string"), avroOptional("value_bytes", "bytes"))
	source := slices.Concat(avroFields("string", "version", "connector", "name", "db", "table", "snapshot", "commit_ts"), avroFields("long", "ts_ms"))
	transaction := slices.Concat(avroFields("string", "id"), avroFields("long", "total_order", "data_collection_order"))
	envelope := avroRecord(schemaName(t, "Envelope"), slices.Concat(
		[]object{avroOptional("before", avroRecord(schemaName(t, "Value"), row...)), avroOptional("after", schemaName(t, "Value"))},
		avroFields(avroRecord("rangefeed.Source", source...), "source"), avroFields("string", "op"), avroFields("long", "ts_ms"),
		[]object{avroOptional("transaction", avroRecord("event.block", transaction...))})...)
	text, _ := json.Marshal(envelope)
	return string(text)
}

func (t *topic) avroType(c tables.Column) any {
	if t.inMillis(&c) {
		return object{"type": "long", "logicalType": avroMillis}
	}
	return map[tables.Kind]any{
		tables.TextKind: "string", tables.JSONKind: "string", tables.BigintKind: "long", tables.DoubleKind: "double", tables.BooleanKind: "boolean",
		tables.TimestampKind: object{"type": "long", "logicalType": avroMicros},
		tables.DateKind:      object{"type": "int", "logicalType": "date"},
		tables.DecimalKind:   object{"type": "bytes", "logicalType": "decimal", "precision": c.Type.Precision, "scale": c.Type.Scale},
	}[c.Type.Kind]
}
