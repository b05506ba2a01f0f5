package importer

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// Spark, Arrow and pandas store the types that Parquet lacks as bare integers, bytes and structs, and name them only in schemas of their own.
// Read without those, the month 2027-01 would be 684.

const sparkSchemaKey = "org.apache.spark.sql.parquet.row.metadata"

// checkWritersTypes refuses a file that has such a column.
func checkWritersTypes(f footer) error {
	if text, found := f.lookup(sparkSchemaKey); found {
		var schema struct{ Fields []map[string]any }
		if err := json.Unmarshal([]byte(text), &schema); err == nil { // Spark's first versions wrote no JSON, and had no such types.
			for _, field := range schema.Fields {
				if kind := foreignSparkType(field["type"]); kind != "" {
					return fmt.Errorf("field %q: %w", field["name"], unsupported(kind))
				}
			}
		}
	}
	if text, found := f.lookup("ARROW:schema"); found {
		encoded, err := base64.StdEncoding.DecodeString(text)
		if err != nil {
			return fmt.Errorf("the file's Arrow schema is damaged: %w", err)
		}
		for _, field := range arrowSchema(encoded).tables(arrowSchemaFields) {
			if kind := foreignArrowType(field); kind != "" {
				return fmt.Errorf("field %q: %w", field.text(arrowFieldName), unsupported(kind))
			}
		}
	}
	if text, found := f.lookup("pandas"); found && strings.HasPrefix(f.CreatedBy, "fastparquet") { // It writes no Arrow schema.
		var schema struct{ Columns []map[string]any }
		if err := json.Unmarshal([]byte(text), &schema); err != nil {
			return fmt.Errorf("the file's pandas schema is damaged: %w", err)
		}
		for _, column := range schema.Columns {
			if kind, _ := column["numpy_type"].(string); foreignPandasType.MatchString(kind) {
				return fmt.Errorf("field %q: %w", column["name"], unsupported(kind))
			}
		}
	}
	return nil
}

var foreignPandasType = regexp.MustCompile(`^(timedelta|period|interval)`)

// plainSparkType matches the types that Parquet's own schema describes.
var plainSparkType = regexp.MustCompile(`^(boolean|byte|short|integer|long|float|double|decimal|string|char|varchar|binary|date|time|timestamp|timestamp_ntz|void|null)\b`)

// foreignSparkType returns the name of any other type within one of Spark's.
func foreignSparkType(t any) string {
	if name, isName := t.(string); isName && !plainSparkType.MatchString(name) {
		return name
	}
	parts, _ := t.(map[string]any)
	fields, _ := parts["fields"].([]any)
	inner := []any{parts["elementType"], parts["keyType"], parts["valueType"], parts["sqlType"]}
	for _, field := range fields {
		field, _ := field.(map[string]any)
		inner = append(inner, field["type"])
	}
	for _, t := range inner {
		if t != nil {
			if kind := foreignSparkType(t); kind != "" {
				return kind
			}
		}
	}
	return ""
}

// The numbers of the fields that are read from Arrow's Message.fbs and Schema.fbs.
const (
	arrowMessageHeader, arrowSchemaFields          = 2, 1
	arrowFieldName, arrowFieldKind, arrowFieldType = 0, 2, 3
	arrowFieldChildren, arrowFieldMetadata         = 5, 6
	arrowKey, arrowValue, arrowIntBits             = 0, 1, 0
)

// The numbers of some kinds of type. Parquet's own schema describes all others up to the last.
const arrowInt, arrowInterval, arrowUnion, arrowDuration, arrowLastKind = 2, 11, 14, 18, 26

// plainArrowExtensions mean just what they are stored as.
var plainArrowExtensions = []string{"arrow.json", "arrow.uuid", "geoarrow.wkb", "geoarrow.wkt", "ogc.wkb"}

func foreignArrowType(field flatTable) string {
	for _, pair := range field.tables(arrowFieldMetadata) {
		if name := pair.text(arrowValue); pair.text(arrowKey) == "ARROW:extension:name" && !slices.Contains(plainArrowExtensions, name) {
			return name
		}
	}
	switch kind := field.data[field.find(arrowFieldKind)]; {
	case kind == arrowInterval, kind == arrowDuration:
		return "duration"
	case kind == arrowUnion, kind > arrowLastKind:
		return fmt.Sprint("number ", kind, " of Arrow's")
	case kind == arrowInt:
		t := field.follow(field.find(arrowFieldType))
		if bits := t.number(t.find(arrowIntBits)); bits > 64 { // Polars has these.
			return fmt.Sprint("Int", bits)
		}
	}
	for _, child := range field.tables(arrowFieldChildren) {
		if kind := foreignArrowType(child); kind != "" {
			return kind
		}
	}
	return ""
}

// arrowSchema returns the schema in one of Arrow's messages. That begins with its length, and since 2019 with a mark before that.
func arrowSchema(message []byte) flatTable {
	if binary.LittleEndian.Uint32(message) == 0xffffffff {
		message = message[4:]
	}
	root := flatTable{data: message[4:]}.follow(0)
	return root.follow(root.find(arrowMessageHeader))
}

// A flatTable is a place in a FlatBuffer. Its methods panic if that is damaged.
type flatTable struct {
	data []byte
	at   int
}

func (t flatTable) number(at int) int { return int(binary.LittleEndian.Uint32(t.data[at:])) }

// follow returns what an offset points to. That lies further on, so no walk goes round in circles.
func (t flatTable) follow(offset int) flatTable {
	return flatTable{t.data, offset + max(t.number(offset), 1)}
}

// find returns where a field is, or 0 if it is left out.
func (t flatTable) find(field int) int {
	layout, entry := t.data[t.at-int(int32(t.number(t.at))):], 4+2*field
	if entry >= int(binary.LittleEndian.Uint16(layout)) || binary.LittleEndian.Uint16(layout[entry:]) == 0 {
		return 0
	}
	return t.at + int(binary.LittleEndian.Uint16(layout[entry:]))
}

// vector returns where the elements of a field begin, and their number.
func (t flatTable) vector(field int) (start, count int) {
	if at := t.find(field); at > 0 {
		at = t.follow(at).at
		return at + 4, t.number(at)
	}
	return 0, 0
}

func (t flatTable) text(field int) string {
	start, count := t.vector(field)
	return string(t.data[start:][:count])
}

func (t flatTable) tables(field int) (all []flatTable) {
	start, count := t.vector(field)
	for i := range count {
		all = append(all, t.follow(start+4*i))
	}
	return all
}
