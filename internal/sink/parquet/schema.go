package parquet

import (
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"
	"github.com/parquet-go/parquet-go"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// The columns that every table has. The key is in exactly one of its two, and
// the value of a put in exactly one of its three, byte for byte. So a file gives
// back the changes that it was made from, whatever its other columns are.
const (
	tsColumn         = "ts"
	timeColumn       = "time"
	opColumn         = "op"
	keyColumn        = "key"
	keyBytesColumn   = "key_bytes"
	valueColumn      = "value"
	valueTextColumn  = "value_text"
	valueBytesColumn = "value_bytes"
	misfitColumn     = "misfit"

	opPut, opDelete, opRow = "put", "delete", "row"

	// strayMark begins the misfit of each change, even a delete, of a key that is not its table's own.
	// Readers leave those out, since the key's later changes go to another table once one is added for it.
	strayMark = "no table"
)

// A layout is how one table's changes become the rows of its files. It never
// changes, and is safe for concurrent use.
type layout struct {
	table     *tables.Table
	directory string // Ends in a slash.
	columns   []column
	schema    *parquet.Schema
	// fingerprint changes with the definition of any typed column, and with fileVersion.
	fingerprint string
}

type column struct {
	name  string
	node  parquet.Node
	value func(*row) parquet.Value
	// unbounded columns get no statistics, which would put two whole values in
	// the footer for each row group.
	unbounded bool
}

// A row is a change that has been looked into.
type row struct {
	*client.Change
	keyIn, valueIn string // The columns that hold them.
	keyHex         []byte // Memory for the MatchColumn.
	typed          []tables.Value
	carried        []parquet.Value // In place of typed, if the row was filled from a Parsed.
	misfit         error
	stray          bool
}

func newLayout(t *tables.Table) *layout {
	l := &layout{table: t, directory: "tables/" + t.Name + "/"}
	l.columns = []column{
		{name: tsColumn, node: parquet.Encoded(parquet.Int(64), &parquet.DeltaBinaryPacked),
			value: func(r *row) parquet.Value { return parquet.Int64Value(int64(r.TS)) }},
		{name: timeColumn, node: parquet.Encoded(parquet.Timestamp(parquet.Millisecond), &parquet.DeltaBinaryPacked),
			value: func(r *row) parquet.Value { return parquet.Int64Value(r.TS.Time().UnixMilli()) }},
		{name: opColumn, node: parquet.Encoded(parquet.String(), &parquet.RLEDictionary), value: opOf},
		keyIn(keyColumn, parquet.String()),
	}
	definitions := xxhash.New()
	fmt.Fprintln(definitions, fileVersion)
	for i, c := range t.Columns {
		l.columns = append(l.columns, typedColumn(c, i))
		fmt.Fprintln(definitions, c.Name, c.Definition())
	}
	switch t.Value {
	case tables.JSON:
		l.columns = append(l.columns, valueIn(valueColumn, parquet.JSON()))
	case tables.Text:
		l.columns = append(l.columns, valueIn(valueColumn, parquet.String()))
	case tables.Any:
		l.columns = append(l.columns, valueIn(valueColumn, parquet.JSON()), valueIn(valueTextColumn, parquet.String()))
	}
	binary := parquet.Leaf(parquet.ByteArrayType)
	l.columns = append(l.columns, keyIn(keyBytesColumn, binary), valueIn(valueBytesColumn, binary),
		column{name: misfitColumn, node: parquet.Optional(parquet.String()), value: misfitOf})
	l.schema, l.fingerprint = parquet.NewSchema(t.Name, newOrderedGroup(l.columns)), sink.Hex(definitions.Sum64())
	return l
}

func (l *layout) setChange(r *row, c *client.Change) {
	if r.Change, r.keyIn = c, keyBytesColumn; l.table.Key == tables.Any && utf8.Valid(c.Key) {
		r.keyIn = keyColumn
	}
}

// fill looks into a change, and reuses the memory that r has.
func (l *layout) fill(r *row, c *client.Change) {
	t := l.table
	r.carried = r.carried[:0]
	l.setChange(r, c)
	r.typed, r.misfit = t.Row(r.typed, c.Key, c.Value, c.Delete)
	r.stray = (r.misfit != nil || c.Delete) && !t.Owns(c.Key)
	switch {
	case c.Delete:
		r.valueIn = ""
	case t.Value == tables.JSON && (r.misfit == nil || tables.IsJSON(c.Value)), // Row has looked at a value that fits.
		t.Value == tables.Any && tables.IsJSON(c.Value),
		t.Value == tables.Text && utf8.Valid(c.Value):
		r.valueIn = valueColumn
	case t.Value == tables.Any && utf8.Valid(c.Value):
		r.valueIn = valueTextColumn
	default:
		r.valueIn = valueBytesColumn
	}
}

var putValue, deleteValue, rowValue = parquet.ValueOf(opPut), parquet.ValueOf(opDelete), parquet.ValueOf(opRow)

func opOf(r *row) parquet.Value {
	switch {
	case r.Row:
		return rowValue
	case r.Delete:
		return deleteValue
	}
	return putValue
}

func misfitOf(r *row) parquet.Value {
	switch {
	case r.stray && r.misfit == nil:
		return parquet.ValueOf(strayMark)
	case r.stray:
		return parquet.ValueOf(strayMark + ": " + r.misfit.Error())
	case r.misfit == nil:
		return parquet.NullValue()
	}
	return parquet.ValueOf(r.misfit.Error())
}

func keyIn(name string, node parquet.Node) column {
	return column{name: name, node: parquet.Optional(node), value: func(r *row) parquet.Value {
		if r.keyIn != name {
			return parquet.NullValue()
		}
		return parquet.ByteArrayValue(r.Key)
	}}
}

func valueIn(name string, node parquet.Node) column {
	return column{name: name, node: parquet.Optional(node), unbounded: true, value: func(r *row) parquet.Value {
		if r.valueIn != name {
			return parquet.NullValue()
		}
		return parquet.ByteArrayValue(r.Value)
	}}
}

// typedColumn is optional even if it is "not null", because a delete has no fields.
func typedColumn(c tables.Column, index int) column {
	node, convert := parquetType(c.Type)
	return column{
		name: c.Name, node: parquet.Optional(node), unbounded: c.Type.Kind == tables.TextKind || c.Type.Kind == tables.JSONKind,
		value: func(r *row) parquet.Value {
			if r.typed[index].Null {
				return parquet.NullValue()
			}
			return convert(&r.typed[index])
		},
	}
}

func parquetType(t tables.Type) (parquet.Node, func(*tables.Value) parquet.Value) {
	asBytes := func(v *tables.Value) parquet.Value { return parquet.ByteArrayValue(v.Bytes) }
	asInt64 := func(v *tables.Value) parquet.Value { return parquet.Int64Value(v.Int) }
	switch t.Kind {
	case tables.TextKind:
		return parquet.String(), asBytes
	case tables.JSONKind:
		return parquet.JSON(), asBytes
	case tables.BigintKind:
		return parquet.Int(64), asInt64
	case tables.TimestampKind:
		return parquet.Timestamp(parquet.Microsecond), asInt64
	case tables.DateKind:
		return parquet.Date(), func(v *tables.Value) parquet.Value { return parquet.Int32Value(int32(v.Int)) }
	case tables.DoubleKind:
		return parquet.Leaf(parquet.DoubleType), func(v *tables.Value) parquet.Value { return parquet.DoubleValue(v.Float) }
	case tables.BooleanKind:
		return parquet.Leaf(parquet.BooleanType), func(v *tables.Value) parquet.Value { return parquet.BooleanValue(v.Int != 0) }
	case tables.DecimalKind:
		return decimalType(t)
	}
	panic(fmt.Sprintf("parquet: a column of kind %d", t.Kind))
}

// decimalType picks the narrowest physical type that the format allows for the precision.
func decimalType(t tables.Type) (parquet.Node, func(*tables.Value) parquet.Value) {
	switch {
	case t.Precision <= 9:
		return parquet.Decimal(t.Scale, t.Precision, parquet.Int32Type), func(v *tables.Value) parquet.Value {
			n, _ := v.Decimal.Int64()
			return parquet.Int32Value(int32(n))
		}
	case t.Precision <= 18:
		return parquet.Decimal(t.Scale, t.Precision, parquet.Int64Type), func(v *tables.Value) parquet.Value {
			n, _ := v.Decimal.Int64()
			return parquet.Int64Value(n)
		}
	}
	return parquet.Decimal(t.Scale, t.Precision, parquet.FixedLenByteArrayType(16)), func(v *tables.Value) parquet.Value {
		b := v.Decimal.BigEndian()
		return parquet.FixedLenByteArrayValue(b[:])
	}
}

// An orderedGroup keeps its columns in the order given. A parquet.Group sorts them by name.
type orderedGroup struct {
	parquet.Group
	fields []parquet.Field
}

func newOrderedGroup(columns []column) orderedGroup {
	g, place := orderedGroup{Group: parquet.Group{}}, map[string]int{}
	for i, c := range columns {
		g.Group[c.name], place[c.name] = c.node, i
	}
	g.fields = g.Group.Fields()
	slices.SortFunc(g.fields, func(a, b parquet.Field) int { return place[a.Name()] - place[b.Name()] })
	return g
}

func (g orderedGroup) Fields() []parquet.Field { return g.fields }
