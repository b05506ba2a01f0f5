package postgres

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// Each change is read back from the history once, as billing will read it. That one reading gives all that a close needs of the
// change, as sums. So the changes of a period may be read in any pieces, at any time, and by several connections at once.

// fetchedChanges are read at a time. Only their keys are kept.
const fetchedChanges = 20_000

// A reading is what some changes of one table and one period add up to.
type reading struct {
	// Found is what the stores' audit should give for them.
	Found client.Sum `json:"found"`
	// Bill is their share in billSumSQL, and Previous is a sum of their previous values that no edit of the columns alters.
	Bill     wide `json:"bill"`
	Previous wide `json:"previous"`
	// Moves is how far they move the books.
	Moves totals `json:"moves"`
	// Mistimed and Mistyped describe a commit time or a typed column that is not what the change's own timestamp and value give.
	Mistimed string `json:"mistimed,omitempty"`
	Mistyped string `json:"mistyped,omitempty"`
}

func (r reading) plus(o reading) reading {
	return reading{r.Found.Plus(o.Found), r.Bill.plus(o.Bill), r.Previous.plus(o.Previous), r.Moves.plus(o.Moves), cmp.Or(r.Mistimed, o.Mistimed), cmp.Or(r.Mistyped, o.Mistyped)}
}

// readings are by the last timestamp of their period.
type readings map[client.Timestamp]reading

func (r readings) add(more readings) {
	for until, one := range more {
		r[until] = r[until].plus(one)
	}
}

// between adds up the periods that end after from, and at or before until.
func (r readings) between(from, until client.Timestamp) (sum reading) {
	for end, one := range r {
		if from < end && end <= until {
			sum = sum.plus(one)
		}
	}
	return sum
}

// A readBack reads one table's changes, in a transaction that sees the tables as of one moment.
type readBack struct {
	d    *Destination
	conn *pgx.Conn
	t    *table
	// filter is SQL that selects the keys.
	filter string
	// seals, if not nil, is given each change, in order.
	seals *sealer

	encoder  encoder
	readings readings
	// unlike has, for each period, the typed columns whose text was not the sink's own. PostgreSQL may only spell them otherwise.
	unlike map[client.Timestamp]map[int]bool
}

// The columns of readBack.query. The typed ones follow.
const (
	readTS = iota
	readCommittedAt
	readIsDelete
	readKey
	readValue
	readIsSealed
	readBill
	readPrevious
	readPut                  // The five hashes of the new version.
	readBefore = readPut + 5 // Those of the previous one.
	readTyped  = readBefore + 5
)

// query converts each JSON value once, which is most of its work. PostgreSQL would do so again for every hash.
func (r *readBack) query(from, until client.Timestamp) string {
	t, b := r.t, balanceOf(r.t)
	isSealed, order := "false", ""
	if r.seals != nil {
		isSealed, order = r.seals.covers(), "ORDER BY ts"
	}
	fields := []string{"ts::bigint", "committed_at::timestamptz", "op IS DISTINCT FROM 'put'", "key", t.valueBytes(ownName), isSealed,
		hashOf(sortedByName(t.changeColumns()), ownName), t.previousHash()}
	for _, hash := range b.hashes(ownName) {
		fields = append(fields, "CASE WHEN op = 'put' THEN "+hash+" END")
	}
	for _, hash := range b.hashes(beforeName) {
		fields = append(fields, "CASE WHEN before_ts IS NOT NULL THEN "+hash+" END")
	}
	for _, c := range t.typed {
		wire, _ := wireType(c)
		fields = append(fields, quote(c.name)+"::"+wire)
	}
	selected, source := strings.Join(fields, ", "), fmt.Sprintf(`%s WHERE ts > %d AND ts <= %d AND %s %s`, t.changes, from, until, r.filter, order)
	if t.Value != tables.JSON {
		return fmt.Sprintf(`SELECT %s FROM %s`, selected, source)
	}
	once := strings.NewReplacer(`"value"::jsonb::text`, `"printed value"`, `"value"::jsonb`, `"parsed value"`, `"before"::jsonb::text`, `"printed before"`)
	return fmt.Sprintf(`SELECT %s FROM (SELECT *, "parsed value"::text AS "printed value", before::jsonb::text AS "printed before"
		FROM (SELECT %s, value::jsonb AS "parsed value" FROM %s OFFSET 0) parsed OFFSET 0) printed`, once.Replace(selected), names(t.changeColumns()), source)
}

// previousHash leaves out the previous timestamp, which differs if a row has been sent again.
func (t *table) previousHash() string {
	previous := []column{t.key, tsColumn}
	for _, c := range t.values {
		previous = append(previous, column{name: beforeName(c), sqlType: c.sqlType})
	}
	return hashOf(previous, ownName)
}

// read returns the readings of the changes after from and up to until.
func (r *readBack) read(ctx context.Context, from, until client.Timestamp) (readings, error) {
	r.readings, r.unlike = readings{}, map[client.Timestamp]map[int]bool{}
	if from >= until {
		return r.readings, nil
	}
	if _, err := r.conn.Exec(ctx, `DECLARE history NO SCROLL CURSOR FOR `+r.query(from, until)); err != nil {
		return nil, err
	}
	for fetched := fetchedChanges; fetched == fetchedChanges; {
		rows := r.conn.PgConn().ExecParams(ctx, fmt.Sprint("FETCH ", fetchedChanges, " FROM history"), nil, nil, nil, []int16{pgtype.BinaryFormatCode})
		for fetched = 0; rows.NextRow(); fetched++ {
			r.take(rows.Values())
		}
		_, err := rows.Close()
		if err == nil && r.seals != nil {
			err = r.seals.flush(ctx)
		}
		if err != nil {
			return nil, err
		}
	}
	if _, err := r.conn.Exec(ctx, `CLOSE history`); err != nil {
		return nil, err
	}
	for end := range r.unlike {
		if err := r.compareUnlike(ctx, end, max(from, client.LastBefore(periodStart(end, r.d.cfg.Period))), min(until, end)); err != nil {
			return nil, err
		}
	}
	return r.readings, nil
}

// integer reads a bigint in PostgreSQL's binary format. Null counts as zero.
func integer(field []byte) int64 {
	if len(field) != 8 {
		return 0
	}
	return int64(binary.BigEndian.Uint64(field))
}

func (r *readBack) take(row [][]byte) {
	c := client.Change{TS: client.Timestamp(integer(row[readTS])), Delete: row[readIsDelete][0] != 0, Key: r.t.decodeKey(row[readKey]), Value: row[readValue]}
	end := client.LastBefore(firstWholePeriod(c.TS, r.d.cfg.Period))
	sum := r.readings[end]
	sum.Found = sum.Found.Plus(c.Sum())
	sum.Bill, sum.Previous = sum.Bill.plus(wideOf(integer(row[readBill]))), sum.Previous.plus(wideOf(integer(row[readPrevious])))
	if row[readPut] != nil {
		sum.Moves[rowCount] = sum.Moves[rowCount].plus(wideOf(1))
	}
	if row[readBefore] != nil {
		sum.Moves[rowCount] = sum.Moves[rowCount].minus(wideOf(1))
	}
	for i := range readBefore - readPut {
		sum.Moves[timedValues+i] = sum.Moves[timedValues+i].plus(wideOf(integer(row[readPut+i]))).minus(wideOf(integer(row[readBefore+i])))
	}
	if sum.Mistimed == "" && integer(row[readCommittedAt]) != c.TS.Time().UnixMicro()-postgresEpoch {
		sum.Mistimed = fmt.Sprintf("%s gives the change of %q at %s another commit time", r.t.changes, c.Key, c.TS)
	}
	r.readings[end] = sum
	if !c.Delete && len(r.t.typed) > 0 {
		r.compareTyped(end, c, row[readTyped:])
	}
	if r.seals != nil && row[readIsSealed][0] != 0 {
		const sealHash = timedColumns - timedValues
		r.seals.note(row[readKey], integer(row[readBefore+sealHash]), integer(row[readPut+sealHash]))
	}
}

// compareTyped works out a put's typed columns from its value. The books cover the previous ones.
func (r *readBack) compareTyped(end client.Timestamp, c client.Change, stored [][]byte) {
	if r.encoder.readRow(r.t, c) != nil { // An earlier release took it. The value itself is audited.
		return
	}
	cells := r.encoder.newCells(r.t)
	r.encoder.setTyped(r.t, cells)
	for i, column := range r.t.typed {
		if cell := cells[column.cell]; !bytes.Equal(cell, stored[i]) || (cell == nil) != (stored[i] == nil) {
			if r.unlike[end] == nil {
				r.unlike[end] = map[int]bool{}
			}
			r.unlike[end][i] = true
		}
	}
}

// compareUnlike has PostgreSQL compare the columns whose texts differed in a part of one period.
func (r *readBack) compareUnlike(ctx context.Context, end, from, until client.Timestamp) error {
	unlike := relation{name: r.t.changes, of: r.t}
	for _, i := range slices.Sorted(maps.Keys(r.unlike[end])) {
		unlike.columns = append(unlike.columns, r.t.typed[i])
	}
	// A value that PostgreSQL refuses is a fault like any other, and must not end the transaction.
	if _, err := r.conn.Exec(ctx, `SAVEPOINT unlike`); err != nil {
		return err
	}
	sum, w := r.readings[end], &writer{d: r.d, conn: r.conn}
	err := w.compareDerivedWhere(ctx, unlike, fmt.Sprintf("op = 'put' AND ts > %d AND ts <= %d AND %s", from, until, r.filter), func(fault error) error {
		if errors.As(fault, new(*tables.MisfitError)) {
			return nil
		}
		sum.Mistyped = fmt.Sprintf("%s and the values do not add up: it %v", r.t.changes, fault)
		return fault
	})
	if r.readings[end] = sum; err == nil || sum.Mistyped != "" {
		_, err = r.conn.Exec(ctx, `ROLLBACK TO unlike; RELEASE unlike`)
	}
	return err
}
