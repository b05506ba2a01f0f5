package postgres

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// An entry is a change that fits its table, ready to be sent.
type entry struct {
	client.Change
	table *table
	// cells has a value for each column.cell, in the form that wireType names. Nil is null.
	cells [][]byte
	// next, for a dead letter that is replayed, is the timestamp of its key's
	// next change in the history, or zero if there is none.
	next client.Timestamp
}

// clearTyped makes the typed columns null, and reports whether any was not.
func (e entry) clearTyped() bool {
	typed := e.cells[valueCell+len(e.table.values):]
	defer clear(typed)
	return slices.ContainsFunc(typed, func(cell []byte) bool { return cell != nil })
}

// Cells are cut from blocks of memory, which saves several allocations on each entry.
const (
	blockCells = 4096
	blockBytes = 64 << 10
)

// An encoder turns changes into entries.
type encoder struct {
	row   []tables.Value
	cells [][]byte
	bytes []byte
}

var (
	putCell, deleteCell = []byte("put"), []byte("delete")
	trueCell, falseCell = []byte("t"), []byte("f")

	postgresEpoch = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro()
)

// encode returns the entry of a change, or the reason to refuse it.
func (e *encoder) encode(t *table, c client.Change) (entry, error) {
	err := e.readRow(t, c)
	if err == nil && t.Value == tables.JSON {
		err = checkExponents(c.Key, c.Value)
	}
	if err != nil {
		return entry{}, err
	}
	cells := e.newCells(t)
	cells[keyCell], cells[opCell], cells[replayedCell] = t.encodeKey(c.Key), putCell, falseCell
	e.setTimes(cells, c.TS)
	switch {
	case c.Delete:
		cells[opCell] = deleteCell
	case t.Value == tables.Any && !tables.IsJSON(c.Value):
		cells[valueCell+1] = notNull(c.Value)
	default:
		cells[valueCell] = notNull(c.Value)
	}
	e.setTyped(t, cells)
	return entry{Change: c, table: t, cells: cells}, nil
}

// readRow puts a change's typed values in e.row.
func (e *encoder) readRow(t *table, c client.Change) (misfit error) {
	e.row, misfit = t.Row(e.row, c.Key, c.Value, c.Delete)
	for i, typed := range t.typed {
		if misfit == nil && typed.sqlType == jsonbType {
			misfit = checkExponents(c.Key, e.row[i].Bytes)
		}
	}
	return misfit
}

func (e *encoder) setTimes(cells [][]byte, ts client.Timestamp) {
	cells[tsCell], cells[committedAtCell] = e.integer(int64(ts)), e.integer(ts.Time().UnixMicro()-postgresEpoch)
}

func notNull(b []byte) []byte {
	if b == nil {
		return []byte{}
	}
	return b
}

func (e *encoder) newCells(t *table) [][]byte {
	n := valueCell + len(t.values) + len(t.typed)
	if len(e.cells) < n {
		e.cells = make([][]byte, blockCells)
	}
	cells := e.cells[:n:n]
	e.cells = e.cells[n:]
	return cells
}

// firstDayOfYear1 is 0001-01-01, in days since 1970.
const firstDayOfYear1 = -719162

// setTyped fills the cells of the typed columns from e.row.
func (e *encoder) setTyped(t *table, cells [][]byte) {
	for i, c := range t.typed {
		switch v, kind := e.row[i], c.typed.Type.Kind; {
		case v.Null:
		case kind == tables.TextKind, kind == tables.JSONKind:
			cells[c.cell] = v.Bytes
		case kind == tables.BigintKind:
			cells[c.cell] = e.integer(v.Int)
		case kind == tables.TimestampKind:
			cells[c.cell] = e.integer(v.Int - postgresEpoch)
		case kind == tables.DateKind && v.Int < firstDayOfYear1:
			// ISO 8601's year 0, which is the earliest that a column takes, is 1 BC to PostgreSQL.
			text := c.typed.Type.AppendText(e.room(), v)
			copy(text, "0001")
			cells[c.cell] = e.keep(append(text, " BC"...))
		default:
			cells[c.cell] = e.keep(c.typed.Type.AppendText(e.room(), v))
		}
	}
}

func (e *encoder) integer(n int64) []byte {
	return e.keep(binary.BigEndian.AppendUint64(e.room(), uint64(n)))
}

// room returns an empty slice that any number fits into. Pass it to keep once it is filled.
func (e *encoder) room() []byte {
	const maxNumberBytes = 64
	if len(e.bytes) < maxNumberBytes {
		e.bytes = make([]byte, blockBytes)
	}
	return e.bytes[:0]
}

func (e *encoder) keep(filled []byte) []byte {
	e.bytes = e.bytes[len(filled):]
	return filled
}

// wireType returns the type in which a column's cells are sent. Those that go
// as text are left to PostgreSQL to convert, and to refuse.
func wireType(c column) (sqlType string, oid uint32) {
	switch c.sqlType {
	case bigintType:
		return bigintType, pgtype.Int8OID
	case timestampType:
		return timestampType, pgtype.TimestamptzOID
	case byteaType:
		return byteaType, pgtype.ByteaOID
	}
	return textType, pgtype.TextOID
}

// input returns SQL for a relation c with these columns, whose rows come from
// one array parameter for each. In a FROM clause, unnest would first copy them all.
func input(columns []column) string {
	var n int
	return "(SELECT " + list(columns, func(c column) string {
		n++
		wire, _ := wireType(c)
		return fmt.Sprintf("unnest($%d::%s[])::%s AS %s", n, wire, c.sqlType, quote(c.name))
	}) + ") c"
}

// A statement takes its rows from input(columns).
type statement struct {
	sql     string
	columns []column
}

// queue adds the statement for these entries to a batch. previous, if not nil,
// has for each of them the one that the columns of previous values come from.
func (s statement) queue(batch *pgconn.Batch, entries, previous []*entry) {
	if len(entries) == 0 {
		return
	}
	var arrays [][]byte
	for _, c := range s.columns {
		if c.previous == "" {
			arrays = append(arrays, array(c, entries, false))
		} else {
			arrays = append(arrays, array(c, previous, true))
		}
	}
	batch.ExecParams(s.sql, arrays, nil, []int16{pgtype.BinaryFormatCode}, nil)
}

// array encodes one column in PostgreSQL's binary format. pgx can do that, but
// spent 3.5 µs a row on regrowing its buffer.
func array(c column, entries []*entry, nullIfDeleted bool) []byte {
	be := binary.BigEndian
	size := 20 + 4*len(entries)
	for _, e := range entries {
		size += len(e.cells[c.cell])
	}
	b := make([]byte, 0, size)
	_, oid := wireType(c)
	for _, field := range []uint32{1, 1, oid, uint32(len(entries)), 1} { // Dimensions, nulls allowed, type, length, first index.
		b = be.AppendUint32(b, field)
	}
	for _, e := range entries {
		if cell := e.cells[c.cell]; cell == nil || nullIfDeleted && e.Delete {
			b = be.AppendUint32(b, math.MaxUint32)
		} else {
			b = append(be.AppendUint32(b, uint32(len(cell))), cell...)
		}
	}
	return b
}

// statements are those that write one table.
type statements struct {
	put, delete statement
	load        statement // put, for the rows of a snapshot.
	restore     statement // For rows that are sent again.
	try         statement // Converts values, and stores nothing.
	// A change's previous value is in the table if it is its key's first in the
	// chunk, and otherwise in the chunk.
	recordFirst, recordLater statement
	// recordAndPut is recordFirst and put in one, for a key's only change in the chunk.
	recordAndPut statement
	// These take the chunk's keys out of the tally before it is applied, and put them in again after it.
	untally, tally statement
	// These need neither, but may run a table's triggers in another way than put and delete do.
	tallyingPut, tallyingDelete statement
}

func (d *Destination) statementsFor(t *table, partition client.Partition) statements {
	rows, changes := t.rowColumns(), t.changeColumns()
	own := slices.DeleteFunc(slices.Clone(changes), func(c column) bool { return c.previous != "" })
	converted := slices.Concat(t.values, t.typed)
	s := statements{
		put: statement{fmt.Sprintf(`INSERT INTO %s (%s) SELECT * FROM %s ON CONFLICT (key) DO UPDATE SET %s`, t.rows, names(rows), input(rows),
			list(rows[1:], func(c column) string { return quote(c.name) + " = excluded." + quote(c.name) })), rows},
		delete:      statement{fmt.Sprintf(`DELETE FROM %s WHERE key = ANY($1::%s[])`, t.rows, t.key.sqlType), []column{t.key}},
		try:         statement{fmt.Sprintf(`SELECT count(c) FROM %s`, input(converted)), converted},
		recordFirst: statement{fmt.Sprintf(`INSERT INTO %s (%s) %s`, t.changes, names(changes), withPrevious(t, own)), own},
		recordLater: statement{fmt.Sprintf(`INSERT INTO %s (%s) SELECT * FROM %s`, t.changes, names(changes), input(changes)), changes},
	}
	s.recordAndPut = statement{recordAndPut(t, own), own}
	s.load, s.restore = s.put, statement{d.restore(t, partition), rows}
	s.untally, s.tally = tallying(t, -1), tallying(t, 1)
	s.tallyingPut, s.tallyingDelete = tallyingPut(t), tallyingDelete(t, s.delete)
	if d.balances() {
		s.load.sql = d.summingSnapshot(t, partition, s.put.sql+" RETURNING "+names(t.stateColumns()))
	}
	return s
}

// restore mends rows that somebody has altered or deleted, and leaves the rest
// alone. Past states depend on a row's ts, so that is kept. A missing row gets
// that of its last change in the history, or else the one that it comes with.
func (d *Destination) restore(t *table, partition client.Partition) string {
	rows, contents := t.rowColumns(), slices.Concat(t.values, t.typed)
	of := func(alias string) string {
		return list(contents, func(c column) string { return alias + quote(c.name) })
	}
	last := `SELECT key, ts, committed_at FROM c WHERE false`
	if d.cfg.History {
		last = fmt.Sprintf(`SELECT DISTINCT ON (key) key, ts, committed_at FROM %s
			WHERE EXISTS (TABLE missing) AND key IN (TABLE missing) ORDER BY key, ts DESC`, t.changes)
	}
	var noted string
	if d.balances() {
		noted = ", noted AS (" + d.notingRestored(t, partition, "EXISTS (TABLE missing)") + ")"
	}
	return fmt.Sprintf(`
		WITH c AS (SELECT * FROM %[1]s), missing AS (SELECT key FROM c WHERE (SELECT true FROM %[2]s WHERE key = c.key) IS NULL)%[8]s
		INSERT INTO %[2]s AS r (key, ts, committed_at, %[3]s)
		SELECT c.key, coalesce(l.ts, c.ts), coalesce(l.committed_at, c.committed_at), %[4]s FROM c LEFT JOIN (%[5]s) l ON l.key = c.key
		ON CONFLICT (key) DO UPDATE SET (%[3]s) = ROW(%[6]s) WHERE ROW(%[7]s)::text <> ROW(%[6]s)::text`,
		input(rows), t.rows, of(""), of("c."), last, of("excluded."), of("r."), noted)
}

// recordAndPut uses the search for the previous value to tell updates from
// inserts. ON CONFLICT would search again, and write one more record to the log.
// Comparing with an array keeps the planner from joining by a scan of the table.
func recordAndPut(t *table, own []column) string {
	rows, changes := t.rowColumns(), t.changeColumns()
	converted := func(c column) string { return "c." + quote(c.name) + "::" + c.sqlType }
	return fmt.Sprintf(`
		WITH c AS (%s),
		recorded AS (INSERT INTO %s (%s) SELECT * FROM c),
		updated AS (UPDATE %s r SET (%s) = ROW(%s) FROM c WHERE c.before_ts IS NOT NULL AND r.key = ANY(ARRAY[c.key]))
		INSERT INTO %[4]s (%[7]s) SELECT %s FROM c WHERE c.before_ts IS NULL`,
		withPrevious(t, own), t.changes, names(changes), t.rows, names(rows[1:]), list(rows[1:], converted), names(rows), list(rows, converted))
}

// withPrevious returns a query for rows of the history, whose previous values come
// from the table. The LIMIT keeps the planner from joining by a scan of all of it.
func withPrevious(t *table, own []column) string {
	return fmt.Sprintf(`SELECT %s FROM %s LEFT JOIN LATERAL (SELECT * FROM %s WHERE key = c.key LIMIT 1) r ON true`,
		list(t.changeColumns(), func(c column) string {
			if c.previous != "" {
				return "r." + quote(c.previous) + " AS " + quote(c.name)
			}
			return "c." + quote(c.name)
		}), input(own), t.rows)
}

// batch returns what applies a chunk to all tables, in one round trip and under a savepoint that it leaves open.
func (w *writer) batch(chunk []entry) *pgconn.Batch {
	var batch pgconn.Batch
	batch.ExecParams(`SAVEPOINT chunk`, nil, nil, nil, nil)
	byTable := make([][]*entry, len(w.statements))
	for i := range chunk {
		position := chunk[i].table.Position
		byTable[position] = append(byTable[position], &chunk[i])
	}
	for position, s := range w.statements {
		v := sortVersions(byTable[position])
		if len(v.first) == 0 {
			continue
		}
		var tallied []*entry
		switch {
		case w.d.balances():
		case !w.d.cfg.History && !w.stored.Resending() && w.scrutiny != nil && w.scrutiny[position] == scrutiny{}:
			s.put, s.load, s.delete = s.tallyingPut, s.tallyingPut, s.tallyingDelete
		default:
			tallied = v.first
		}
		s.untally.queue(&batch, tallied, nil)
		switch {
		case chunk[0].next != 0:
			w.splice(&batch, &chunk[0])
		case chunk[0].Row && w.stored.Resending():
			s.restore.queue(&batch, v.puts, nil)
		case chunk[0].Row:
			s.load.queue(&batch, v.puts, nil)
		default:
			if w.d.cfg.History { // Before the rows are overwritten.
				s.recordAndPut.queue(&batch, v.takeLonePuts(), nil)
				s.recordFirst.queue(&batch, v.first, nil)
				s.recordLater.queue(&batch, v.later, v.replaced)
			} else { // Whether a bad value is reported must not depend on where chunks end.
				s.try.queue(&batch, v.replaced, nil)
			}
			s.delete.queue(&batch, v.deletes, nil)
			s.put.queue(&batch, v.puts, nil)
		}
		s.tally.queue(&batch, tallied, nil)
	}
	return &batch
}

// versions are a chunk's changes of one table, by their place among their key's.
type versions struct {
	first, later []*entry
	replaced     []*entry // For each of later, the one before it.
	puts         []*entry // Those that are their key's last change.
	// deletes has all, since one that a put follows takes along what the user has in the row, or has tied to it.
	deletes []*entry
}

// sortVersions separates each key's last change from those that it replaces.
// One statement may not touch a row twice, and nobody could see the others.
// Key order also makes the walk through the index short.
func sortVersions(entries []*entry) versions {
	slices.SortFunc(entries, func(a, b *entry) int { return cmp.Or(bytes.Compare(a.Key, b.Key), cmp.Compare(a.TS, b.TS)) })
	var v versions
	for i, e := range entries {
		if i > 0 && bytes.Equal(e.Key, entries[i-1].Key) {
			v.later = append(v.later, e)
		} else {
			v.first = append(v.first, e)
		}
		if e.Delete {
			v.deletes = append(v.deletes, e)
		}
		if i+1 < len(entries) && bytes.Equal(e.Key, entries[i+1].Key) {
			v.replaced = append(v.replaced, e)
		} else if !e.Delete {
			v.puts = append(v.puts, e)
		}
	}
	return v
}

// takeLonePuts removes and returns the puts that are their key's only change.
func (v *versions) takeLonePuts() []*entry {
	var lone, first, puts []*entry
	rest := v.puts
	for _, e := range v.first {
		for len(rest) > 0 && bytes.Compare(rest[0].Key, e.Key) < 0 {
			puts, rest = append(puts, rest[0]), rest[1:]
		}
		if len(rest) > 0 && rest[0] == e {
			lone, rest = append(lone, e), rest[1:]
		} else {
			first = append(first, e)
		}
	}
	v.first, v.puts = first, append(puts, rest...)
	return lone
}
