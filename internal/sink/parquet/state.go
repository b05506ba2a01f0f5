package parquet

import (
	"encoding/hex"
	"fmt"
	"math"
	"os"
	"slices"

	"github.com/parquet-go/parquet-go"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

const (
	// IdentifierColumn has the key of every row in a State's files.
	IdentifierColumn = keyBytesColumn
	// MatchColumn has that key in hexadecimal, which keeps its order. Deletes are matched by it, since Iceberg's
	// Java reader before 1.10, and Trino 434, lose those of a binary column. No tables file can have such a name.
	MatchColumn = "_key_hex"
)

// A State lays out files that have a row for each key, where this package's own have one for each change.
// It has the same columns but for the operation, in the types that Iceberg prescribes.
type State struct{ rows, keys *layout }

// A Field is a column of a State.
type Field struct {
	ID       int    `json:"id"`
	Name     string `json:"name"`
	Type     string `json:"type"` // As Iceberg writes it.
	Required bool   `json:"required"`
}

// stateColumns returns the columns of a table's State, and their fields without ids.
// They have no delta encodings, which not every reader knows.
func stateColumns(t *tables.Table) (columns []column, fields []Field) {
	all := slices.DeleteFunc(newLayout(t).columns, func(c column) bool { return c.name == opColumn })
	for _, c := range slices.Concat(all[2:], all[:2]) { // The key comes first, and the timestamps last.
		kind := "string"
		switch typed := slices.IndexFunc(t.Columns, func(of tables.Column) bool { return of.Name == c.name }); {
		case typed >= 0:
			kind = icebergType(t.Columns[typed].Type, &c)
			convert := c.value
			c.value = func(r *row) parquet.Value {
				if len(r.carried) > 0 {
					return r.carried[typed]
				}
				return convert(r)
			}
		case c.name == tsColumn:
			kind, c.node = "long", parquet.Leaf(parquet.Int64Type)
		case c.name == timeColumn:
			kind, c.node = "timestamptz", parquet.Timestamp(parquet.Microsecond)
			c.value = func(r *row) parquet.Value { return parquet.Int64Value(r.TS.Time().UnixMicro()) }
		case c.name == keyBytesColumn:
			kind, c.node = "binary", parquet.Leaf(parquet.ByteArrayType)
			c.value = func(r *row) parquet.Value { return parquet.ByteArrayValue(r.Key) }
		case c.name == valueBytesColumn:
			kind = "binary"
		}
		if kind == "string" {
			c.node = parquet.Optional(parquet.String())
		}
		if c.node.Type().Kind() == parquet.ByteArray {
			c.node = parquet.Encoded(c.node, &parquet.Plain)
		}
		columns, fields = append(columns, c), append(fields, Field{Name: c.name, Type: kind, Required: c.node.Required()})
	}
	// It is optional only because a table that lacks it cannot gain a required column.
	match := column{name: MatchColumn, node: parquet.Encoded(parquet.Optional(parquet.String()), &parquet.Plain), value: func(r *row) parquet.Value {
		r.keyHex = hex.AppendEncode(r.keyHex[:0], r.Key)
		return parquet.ByteArrayValue(r.keyHex)
	}}
	return append(columns, match), append(fields, Field{Name: MatchColumn, Type: "string"})
}

// icebergType names a type. It also narrows a wide decimal's column to the fewest bytes that hold its digits.
func icebergType(t tables.Type, c *column) string {
	if t.Kind != tables.DecimalKind {
		return map[tables.Kind]string{
			tables.TextKind: "string", tables.JSONKind: "string", tables.BigintKind: "long", tables.DoubleKind: "double",
			tables.BooleanKind: "boolean", tables.TimestampKind: "timestamptz", tables.DateKind: "date",
		}[t.Kind]
	}
	if c.node.Type().Kind() == parquet.FixedLenByteArray {
		size, wide := int(math.Ceil((float64(t.Precision)*math.Log2(10)+1)/8)), c.value
		c.node = parquet.Optional(parquet.Decimal(t.Scale, t.Precision, parquet.FixedLenByteArrayType(size)))
		c.value = func(r *row) parquet.Value {
			v := wide(r)
			if b := v.ByteArray(); !v.IsNull() {
				return parquet.FixedLenByteArrayValue(b[len(b)-size:])
			}
			return v
		}
	}
	return fmt.Sprintf("decimal(%d, %d)", t.Precision, t.Scale)
}

// StateFields returns the columns of a table's State, without ids.
func StateFields(t *tables.Table) []Field {
	_, fields := stateColumns(t)
	return fields
}

// NewState takes the result of StateFields, with ids.
func NewState(t *tables.Table, fields []Field) *State {
	columns, _ := stateColumns(t)
	s := &State{rows: &layout{table: t, columns: columns}, keys: &layout{table: &tables.Table{Key: tables.Bytes}}}
	for i := range columns {
		columns[i].node = parquet.FieldID(columns[i].node, fields[i].ID)
		if name := columns[i].name; name == IdentifierColumn || name == MatchColumn {
			s.keys.columns = append(s.keys.columns, columns[i])
		}
	}
	for _, l := range []*layout{s.rows, s.keys} {
		l.schema = parquet.NewSchema(t.Name, newOrderedGroup(l.columns))
	}
	return s
}

// A StateFile is being written. It must be finished or abandoned.
type StateFile struct{ encoder *encoder }

// stateShare is for one of the few files that are written at once.
var stateShare = share{groupBytes: maxRowGroupBytes, groupsInFlight: 3}

// Rows begins a file of whole rows. Refuse is told of each misfit that is not excused, from any goroutine.
func (s *State) Rows(out *os.File, refuse func(client.Change, error) error) StateFile {
	return StateFile{newEncoder(out, "", s.rows, stateShare, refuse)}
}

// Keys begins a file that has only the IdentifierColumn, which Decode reads, and the MatchColumn.
func (s *State) Keys(out *os.File) StateFile {
	return StateFile{newEncoder(out, "", s.keys, stateShare, nil)}
}

// RowBytes measures a row before compression.
func RowBytes(c client.Change) int { return rowBytes(c) }

// Add copies a row. Parsed may be empty, and must be unless it comes from a file that this State has decoded, and whose columns have the same definitions.
func (f StateFile) Add(c client.Change, excused bool, parsed Parsed) error {
	return f.encoder.add(c, excused, parsed)
}

// Abandon does nothing after Finish.
func (f StateFile) Abandon() { f.encoder.abandon() }

// Statistics describe one column of a file.
type Statistics struct {
	ID            int
	Name          string
	Values, Nulls int64
	// The bounds are inclusive, in Iceberg's encoding. They are nil if they are not known.
	Lower, Upper []byte
}

// Finish completes the file.
func (f StateFile) Finish() (all []Statistics, _ error) {
	if err := f.encoder.finish(); err != nil {
		return nil, err
	}
	for i, c := range f.encoder.layout.columns {
		s, of, known := Statistics{ID: c.node.ID(), Name: c.name}, c.node.Type(), !c.unbounded
		var bounds []parquet.Value
		for _, g := range f.encoder.file.File().Metadata().RowGroups {
			chunk := &g.Columns[i].MetaData
			stats := &chunk.Statistics
			s.Values, s.Nulls = s.Values+chunk.NumValues, s.Nulls+stats.NullCount
			if len(stats.MinValue) > 0 && len(stats.MaxValue) > 0 {
				bounds = append(bounds, of.Kind().Value(stats.MinValue), of.Kind().Value(stats.MaxValue))
			} else if stats.NullCount < chunk.NumValues {
				known = false
			}
		}
		if known && len(bounds) > 0 {
			decimal := slices.ContainsFunc(f.encoder.layout.table.Columns, func(typed tables.Column) bool {
				return typed.Name == c.name && typed.Type.Kind == tables.DecimalKind
			})
			s.Lower, s.Upper = bound(slices.MinFunc(bounds, of.Compare), decimal), bound(slices.MaxFunc(bounds, of.Compare), decimal)
		}
		all = append(all, s)
	}
	return all, nil
}

// bound is Parquet's plain encoding, except that a decimal is big-endian, in as few bytes as it needs.
func bound(v parquet.Value, decimal bool) []byte {
	b := v.AppendBytes(nil)
	if decimal && v.Kind() != parquet.FixedLenByteArray {
		slices.Reverse(b)
	}
	for decimal && len(b) > 1 && int8(b[0]) == int8(b[1])>>7 {
		b = b[1:]
	}
	return b
}
