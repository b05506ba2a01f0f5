package kafka

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/twmb/franz-go/pkg/sr"

	"github.com/rangefeed/rangefeed/internal/sink"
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

// avroSchema returns the schema of a table's envelopes.
func avroSchema(t *tables.Table) string {
	row := []object{avroOptional("key", "string"), avroOptional("key_bytes", "bytes")}
	for _, c := range t.Columns {
		row = append(row, avroOptional(c.Name, avroType(c.Type)))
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

func avroType(t tables.Type) any {
	return map[tables.Kind]any{
		tables.TextKind: "string", tables.JSONKind: "string", tables.BigintKind: "long", tables.DoubleKind: "double", tables.BooleanKind: "boolean",
		tables.TimestampKind: object{"type": "long", "logicalType": "timestamp-micros"},
		tables.DateKind:      object{"type": "int", "logicalType": "date"},
		tables.DecimalKind:   object{"type": "bytes", "logicalType": "decimal", "precision": t.Precision, "scale": t.Scale},
	}[t.Kind]
}

// register learns the id of each table's schema, which the registry adds as a version if it is new.
func (f *avroFormat) register(ctx context.Context, registry *sr.Client, stored sink.Progress) error {
	for _, t := range f.tables {
		for _, c := range t.Columns {
			// Registries let a scale change, and a reader with the other schema would then be out by a power of ten.
			was, had := stored.Columns.TypeOf(t.Name, c.Name)
			if had && (!stored.Unanswered(t.Name) || hasBegunRows(stored, t.Table)) && (was.Kind != c.Type.Kind || was.Scale != c.Type.Scale) {
				return sink.Fatal(fmt.Errorf("the column %s.%s is %s in topic %s, which Avro cannot read as %s; nothing has been changed: give the new definition a new name",
					t.Name, c.Name, was, t.Topic, c.Type))
			}
		}
	}
	for _, t := range f.tables {
		subject := t.Topic + "-value"
		id, err := registry.RegisterSchema(ctx, subject, sr.Schema{Schema: avroSchema(t.Table)}, -1, -1)
		if f.ids = append(f.ids, id); err == nil {
			continue
		}
		refusal, _ := errors.AsType[*sr.ResponseError](err)
		switch err = fmt.Errorf("register the schema of table %s under the subject %s: %w", t.Name, subject, err); {
		case refusal == nil, refusal.StatusCode >= http.StatusInternalServerError, refusal.StatusCode == http.StatusTooManyRequests, refusal.StatusCode == http.StatusRequestTimeout:
			return err
		case refusal.StatusCode == http.StatusConflict:
			return sink.Fatal(fmt.Errorf("%w; undo the edit of the tables file, or if that subject is left from another topic, delete it or choose another topic", err))
		}
		return sink.Fatal(fmt.Errorf("%w; check the path, user and password of --schema-registry, which answers %d", err, refusal.StatusCode))
	}
	return nil
}
