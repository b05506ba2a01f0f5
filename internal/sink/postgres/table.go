package postgres

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgx/v5"

	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// maxNameBytes leaves room for a suffix in PostgreSQL's 63 bytes.
const maxNameBytes = 48

// A name is a table's. Without a schema, the search path decides.
type name struct{ schema, table string }

func parseName(text string) (name, error) {
	parts := strings.Split(text, ".")
	n := name{table: parts[len(parts)-1]}
	if len(parts) == 2 {
		n.schema = parts[0]
	}
	if len(parts) > 2 || slices.Contains(parts, "") || len(n.table) > maxNameBytes || len(n.schema) > maxNameBytes {
		return name{}, fmt.Errorf("the table's name is %q, and must be TABLE or SCHEMA.TABLE, each of 1 to %d bytes", text, maxNameBytes)
	}
	return n, nil
}

func (n name) plus(suffix string) name { return name{n.schema, n.table + suffix} }

// String returns the name as SQL.
func (n name) String() string {
	if n.schema == "" {
		return quote(n.table)
	}
	return pgx.Identifier{n.schema, n.table}.Sanitize()
}

// filesSQL returns SQL for a text that names the files of a table and of its partitions.
func (n name) filesSQL() string {
	return fmt.Sprintf(`concat(pg_relation_filenode(%s), ARRAY(SELECT pg_relation_filenode(relid) FROM pg_partition_tree(%[1]s)))`, literal(n.String()))
}

func quote(identifier string) string { return pgx.Identifier{identifier}.Sanitize() }

// SQL's types, spelled as PostgreSQL's format_type spells them.
const (
	bigintType    = "bigint"
	byteaType     = "bytea"
	jsonType      = "json"
	jsonbType     = "jsonb"
	numericType   = "numeric" // Without limits.
	textType      = "text"
	timestampType = "timestamp with time zone"
)

func sqlType(t tables.Type) string {
	switch t.Kind {
	case tables.DoubleKind:
		return "double precision"
	case tables.DecimalKind:
		return fmt.Sprintf("numeric(%d,%d)", t.Precision, t.Scale)
	case tables.TimestampKind:
		return timestampType
	case tables.JSONKind:
		return jsonbType
	default:
		return t.String()
	}
}

// A column is one column of one of the sink's tables.
type column struct {
	name    string
	sqlType string
	notNull bool
	// cell is the column's place in an entry's cells.
	cell int
	// typed is the column of the tables file that this one shows, or nil.
	typed *tables.Column
	// previous, for a column of the history that has a previous value, is the
	// column of the rows in which that value was.
	previous string
}

func (c column) declaration() string {
	if c.cell == keyCell && c.sqlType == textType {
		return quote(c.name) + ` text COLLATE "C"` // The store's order, and the quickest to compare.
	}
	return quote(c.name) + " " + c.sqlType
}

// The first cells of every entry. Those of the value and the typed columns follow.
const (
	keyCell = iota
	tsCell
	committedAtCell
	opCell
	replayedCell
	valueCell
)

// A table is what the sink keeps in PostgreSQL for one table of the file: its
// rows, and with Config.History its changes and functions for closed periods.
type table struct {
	*tables.Table
	rows    name // Hidden until the first load has ended. See loading.go.
	changes name

	key    column
	values []column // Of the rows: value, and for tables.Any value_bytes.
	typed  []column // Of the rows, in the order of Columns.
}

// subqueryNames are what the sink's statements call their parts, besides single letters. A table of such a name would be mistaken for one.
var subqueryNames = []string{"excluded", "missing", "noted", "put", "recorded", "updated"}

func newTable(t *tables.Table) (*table, error) {
	rows, err := parseName(t.SQLName)
	if err != nil {
		return nil, err
	}
	if len(rows.table) == 1 || slices.Contains(subqueryNames, rows.table) {
		return nil, fmt.Errorf("the table's name is %q, and must not be one character or any of %s, which the sink's own SQL uses", rows.table, strings.Join(subqueryNames, ", "))
	}
	if rows.isHidden() {
		return nil, fmt.Errorf("the table's name is %q, and must not begin with %s, which the sink uses during a load", rows.table, hiddenPrefix)
	}
	key := column{name: "key", sqlType: textType, notNull: true, cell: keyCell}
	if t.Key == tables.Bytes {
		key.sqlType = byteaType
	}
	values := []column{{name: "value", notNull: true, cell: valueCell}}
	switch t.Value {
	case tables.Any: // Unlike jsonb, json keeps the exact text, and takes \u0000.
		values = []column{{name: "value", sqlType: jsonType, cell: valueCell}, {name: "value_bytes", sqlType: byteaType, cell: valueCell + 1}}
	case tables.JSON:
		values[0].sqlType = jsonbType
	case tables.Text:
		values[0].sqlType = textType
	case tables.Bytes:
		values[0].sqlType = byteaType
	}
	var typed []column
	for i, c := range t.Columns {
		typed = append(typed, column{name: c.Name, sqlType: sqlType(c.Type), cell: valueCell + len(values) + i, typed: &t.Columns[i]})
	}
	return &table{Table: t, rows: rows, changes: rows.plus("_changes"), key: key, values: values, typed: typed}, nil
}

var (
	tsColumn          = column{name: "ts", sqlType: bigintType, notNull: true, cell: tsCell}
	committedAtColumn = column{name: "committed_at", sqlType: timestampType, notNull: true, cell: committedAtCell}
)

func (t *table) rowColumns() []column {
	return slices.Concat([]column{t.key}, t.values, []column{tsColumn, committedAtColumn}, t.typed)
}

// stateColumns are those of the rows that the history can give for a past time.
func (t *table) stateColumns() []column {
	return slices.Concat([]column{t.key}, t.values, []column{tsColumn}, t.typed)
}

func (t *table) changeColumns() []column {
	all := []column{tsColumn, committedAtColumn, {name: "op", sqlType: textType, notNull: true, cell: opCell}, t.key}
	for _, c := range t.values {
		// A period's digest is checked against these values, so they must be the
		// store's exact bytes. jsonb would reorder and reformat them.
		if c.sqlType == jsonbType {
			c.sqlType = jsonType
		}
		c.notNull = false
		all = append(all, c)
	}
	all = append(all, t.typed...)
	for _, c := range t.stateColumns() {
		if before := beforeName(c); before != c.name {
			all = append(all, column{name: before, sqlType: c.sqlType, cell: c.cell, typed: c.typed, previous: c.name})
		}
	}
	return append(all, column{name: "replayed", sqlType: "boolean", notNull: true, cell: replayedCell})
}

// beforeName names the history's column for the previous value of a column of
// the rows. The key and its parts do not change, so they need no second column.
func beforeName(c column) string {
	switch {
	case c.cell == keyCell, c.typed != nil && c.typed.KeyPart > 0:
		return c.name
	case c.cell == valueCell:
		return "before"
	}
	return tables.BeforePrefix + c.name
}

// list joins one piece of SQL for each column.
func list(columns []column, each func(column) string) string {
	var pieces []string
	for _, c := range columns {
		pieces = append(pieces, each(c))
	}
	return strings.Join(pieces, ", ")
}

func names(columns []column) string {
	return list(columns, func(c column) string { return quote(c.name) })
}

// sortedByName is for SQL that must not depend on the file's order.
func sortedByName(columns []column) []column {
	return slices.SortedFunc(slices.Values(columns), func(a, b column) int { return strings.Compare(a.name, b.name) })
}

// stateAt returns the query for the rows as they were at a timestamp: those
// that have not changed since, and what each other key's first later change
// replaced. That change is the one whose before_ts is at or below the timestamp,
// so the query needs no sort, and reads only the history after that time.
func (t *table) stateAt(columns []column, ts string) string {
	return t.stateWhere(columns, ts, "")
}

// stateWhere is stateAt for the keys that match a condition, unless that is empty.
func (t *table) stateWhere(columns []column, ts, keys string) string {
	if keys != "" {
		keys = " AND " + keys
	}
	return fmt.Sprintf(`SELECT %[1]s FROM %[2]s WHERE ts <= %[5]s%[6]s UNION ALL SELECT %[3]s FROM %[4]s WHERE ts > %[5]s AND before_ts <= %[5]s%[6]s`,
		names(columns), t.rows, list(columns, func(c column) string { return quote(beforeName(c)) }), t.changes, ts, keys)
}

// hexMark begins a key that a text column cannot hold. The rest is hexadecimal,
// as psql shows a bytea. A key that begins so itself is written that way too,
// or two keys could share a row.
var hexMark = []byte(`\x`)

func (t *table) encodeKey(key []byte) []byte {
	if t.Key == tables.Bytes || utf8.Valid(key) && bytes.IndexByte(key, 0) < 0 && !bytes.HasPrefix(key, hexMark) {
		return key
	}
	return hex.AppendEncode(slices.Clone(hexMark), key)
}

func (t *table) decodeKey(stored []byte) []byte {
	digits, marked := bytes.CutPrefix(stored, hexMark)
	if t.Key == tables.Bytes || !marked {
		return stored
	}
	key, err := hex.AppendDecode(nil, digits)
	if err != nil {
		return stored // Somebody else wrote it.
	}
	return key
}

// valueBytes returns SQL for the bytes of a value, or of a previous one, from whichever column has them.
func (t *table) valueBytes(columnName func(column) string) string {
	return "coalesce(" + list(t.values, func(c column) string {
		if c.sqlType == byteaType {
			return quote(columnName(c))
		}
		return fmt.Sprintf("convert_to(%s::text, 'UTF8')", quote(columnName(c)))
	}) + ")"
}

func ownName(c column) string { return c.name }
