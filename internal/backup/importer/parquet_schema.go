package importer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// The library's own schema leaves out the annotations that it does not know, so that their values pass for bytes or integers.
// The schema is therefore read from the footer, and a type is read only if it is listed here or in scalars.go.

// A footer describes a Parquet file.
type footer struct {
	*format.FileMetaData
	// annotated says whether each element of the schema has a logical type, even one that is newer than the library.
	annotated []bool
}

func readFooter(file io.ReaderAt, size int64) (footer, error) {
	opened, err := parquet.OpenFile(file, size, parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true))
	if err != nil {
		return footer{}, err
	}
	var tail [8]byte // The footer's length, and "PAR1".
	if _, err := file.ReadAt(tail[:], size-int64(len(tail))); err != nil {
		return footer{}, err
	}
	encoded := make([]byte, binary.LittleEndian.Uint32(tail[:]))
	if _, err := file.ReadAt(encoded, size-int64(len(tail)+len(encoded))); err != nil {
		return footer{}, err
	}
	var outline struct {
		Schema []struct {
			LogicalType *struct{} `thrift:"10,optional"`
		} `thrift:"2,required"`
	}
	if err := thrift.NewDecoder(new(thrift.CompactProtocol).NewReaderFromBytes(encoded)).Decode(&outline); err != nil {
		return footer{}, err
	}
	f := footer{FileMetaData: opened.Metadata()}
	for _, element := range outline.Schema {
		f.annotated = append(f.annotated, element.LogicalType != nil)
	}
	if f.EncryptionAlgorithm.Value != nil {
		return footer{}, errors.New("some of its columns are encrypted")
	}
	return f, nil
}

// lookup returns something that the writer has added to the footer.
func (f footer) lookup(key string) (value string, found bool) {
	for _, pair := range f.KeyValueMetadata {
		if pair.Key == key {
			return pair.Value, true
		}
	}
	return "", false
}

// A node is a leaf or a group of the schema.
type node struct {
	name                   string
	repeated               bool
	definition, repetition int // Its levels, where it is present.
	leaves                 int

	// unsupported says why its values cannot be read. Its nulls can.
	unsupported error
	// These are a leaf's.
	scalar scalar
	width  int // The bytes of a value, if that is fixed.
	// These are a group's.
	fields        []*node
	isList, isMap bool
}

// schema returns the tree of nodes, and its leaves in the order of their chunks.
func (f footer) schema() (root *node, leaves []*node) {
	times, next := calendarOf(f), 0
	var read func(parent *node) *node
	read = func(parent *node) *node {
		e, logical := &f.Schema[next], f.logicalType(next)
		next++
		n := &node{name: e.Name, width: int(e.TypeLength.V)}
		if parent != nil {
			n.definition, n.repetition = parent.definition, parent.repetition
			if e.RepetitionType.V != format.Required {
				n.definition++
			}
			if n.repeated = e.RepetitionType.V == format.Repeated; n.repeated {
				n.repetition++
			}
		}
		for range e.NumChildren.V {
			field := read(n)
			n.fields, n.leaves = append(n.fields, field), n.leaves+field.leaves
		}
		var known bool
		if len(n.fields) == 0 && e.Type.Valid {
			n.scalar, n.leaves, leaves = scalarOf(logical, e.Type.V, n.width, times), 1, append(leaves, n)
			known = n.scalar != nil
		} else {
			known = n.takeGroupType(logical)
		}
		if !known {
			n.unsupported = unsupported(describeType(logical, e))
		}
		return n
	}
	return read(nil), leaves
}

// takeGroupType reports whether a group is a struct, or has the shape of the list or the map that it is said to be.
func (n *node) takeGroupType(logical any) bool {
	repeats := len(n.fields) == 1 && n.fields[0].repeated
	switch logical.(type) {
	case nil:
		return true
	case *format.ListType:
		n.isList = repeats
	case *format.MapType:
		n.isMap = repeats && (len(n.fields[0].fields) == 1 || len(n.fields[0].fields) == 2)
	}
	return n.isList || n.isMap
}

// repeatsItsElement reports whether a list is of an older kind, without a group around each element. The rules are the specification's.
func (n *node) repeatsItsElement() bool {
	inner := n.fields[0]
	return len(inner.fields) != 1 || inner.fields[0].repeated || inner.name == "array" || inner.name == n.name+"_tuple"
}

// A namedType is an annotation that has no logical type in the library.
type namedType string

// convertedTypes has the logical type for each annotation of older writers, but decimals.
var convertedTypes = map[deprecated.ConvertedType]any{
	deprecated.UTF8: &format.StringType{}, deprecated.Enum: &format.EnumType{}, deprecated.Json: &format.JsonType{}, deprecated.Bson: &format.BsonType{},
	deprecated.List: &format.ListType{}, deprecated.Map: &format.MapType{}, deprecated.MapKeyValue: &format.MapType{},
	deprecated.Date: &format.DateType{}, deprecated.Interval: namedType("INTERVAL"),

	deprecated.TimeMillis:      &format.TimeType{Unit: parquet.Millisecond.TimeUnit()},
	deprecated.TimeMicros:      &format.TimeType{Unit: parquet.Microsecond.TimeUnit()},
	deprecated.TimestampMillis: &format.TimestampType{IsAdjustedToUTC: true, Unit: parquet.Millisecond.TimeUnit()},
	deprecated.TimestampMicros: &format.TimestampType{IsAdjustedToUTC: true, Unit: parquet.Microsecond.TimeUnit()},

	deprecated.Uint8: &format.IntType{BitWidth: 8}, deprecated.Int8: &format.IntType{BitWidth: 8, IsSigned: true},
	deprecated.Uint16: &format.IntType{BitWidth: 16}, deprecated.Int16: &format.IntType{BitWidth: 16, IsSigned: true},
	deprecated.Uint32: &format.IntType{BitWidth: 32}, deprecated.Int32: &format.IntType{BitWidth: 32, IsSigned: true},
	deprecated.Uint64: &format.IntType{BitWidth: 64}, deprecated.Int64: &format.IntType{BitWidth: 64, IsSigned: true},
}

// logicalType returns the annotation of an element of the schema, and nil only if that has none.
func (f footer) logicalType(i int) any {
	switch e := &f.Schema[i]; {
	case e.LogicalType.Value != nil:
		return e.LogicalType.Value
	case f.annotated[i]:
	case !e.ConvertedType.Valid:
		return nil
	case e.ConvertedType.V == deprecated.Decimal:
		return &format.DecimalType{Scale: e.Scale.V, Precision: e.Precision.V}
	case convertedTypes[e.ConvertedType.V] != nil:
		return convertedTypes[e.ConvertedType.V]
	}
	return namedType("of a newer Parquet")
}

func describeType(logical any, e *format.SchemaElement) string {
	switch logical.(type) {
	case namedType, *format.BsonType, *format.VariantType, *format.GeometryType, *format.GeographyType:
		return fmt.Sprint(logical)
	}
	if e.Type.Valid {
		return fmt.Sprintf("%v in %v", logical, e.Type.V)
	}
	return fmt.Sprintf("%v in a group of this shape", logical)
}

func unsupported(kind string) error {
	return fmt.Errorf("the type %s is not supported: export it as a string, a number or JSON", kind)
}
