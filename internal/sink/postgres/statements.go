package postgres

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/rangefeed/rangefeed/client"
)

const unnest = `unnest($1::bigint[], $2::bytea[], $3::bytea[]) AS c (ts, key, value)`

// statements returns what applies a chunk, in one round trip and under a savepoint.
func (d *Destination) statements(chunk []client.Change) *pgconn.Batch {
	var batch pgconn.Batch
	queue := func(sql string, arrays ...[]byte) {
		batch.ExecParams(d.sql(sql), arrays, nil, []int16{pgtype.BinaryFormatCode}[:min(1, len(arrays))], nil)
	}
	all := make([]*client.Change, len(chunk))
	for i := range chunk {
		all[i] = &chunk[i]
	}
	puts, deletes, replaced := lastVersions(all)
	queue(`SAVEPOINT chunk`)
	if len(deletes) > 0 {
		queue(`DELETE FROM {rows} WHERE key = ANY($1::bytea[])`, columns(deletes)[1])
	}
	if len(puts) > 0 {
		queue(`INSERT INTO {rows} (ts, key, value) SELECT ts, key, {value} FROM `+unnest+`
			ON CONFLICT (key) DO UPDATE SET value = excluded.value, ts = excluded.ts`, columns(puts)...)
	}
	if d.cfg.History && !chunk[0].Row {
		queue(`INSERT INTO {changes} (ts, key, value) SELECT ts, key, {value} FROM `+unnest, columns(all)...)
	} else if d.cfg.ValueType != "bytea" && len(replaced) > 0 {
		// Whether a bad value is reported must not depend on where chunks end.
		queue(`SELECT count({value}) FROM `+unnest, columns(replaced)...)
	}
	queue(`RELEASE chunk`)
	return &batch
}

// lastVersions separates each key's last change from those that it replaces.
// One statement may not touch a row twice, and nobody could see the others.
// Key order also makes the walk through the index short.
func lastVersions(changes []*client.Change) (puts, deletes, replaced []*client.Change) {
	sorted := slices.Clone(changes)
	slices.SortFunc(sorted, func(a, b *client.Change) int { return cmp.Or(bytes.Compare(a.Key, b.Key), cmp.Compare(a.TS, b.TS)) })
	for i, c := range sorted {
		switch {
		case i+1 < len(sorted) && bytes.Equal(c.Key, sorted[i+1].Key):
			replaced = append(replaced, c)
		case c.Delete:
			deletes = append(deletes, c)
		default:
			puts = append(puts, c)
		}
	}
	return puts, deletes, replaced
}

// columns encodes timestamps, keys and values as three arrays in PostgreSQL's
// binary format. pgx can do that, but spent 3.5 µs a row on regrowing its buffer.
func columns(changes []*client.Change) [][]byte {
	be := binary.BigEndian
	var keyBytes, valueBytes int
	for _, c := range changes {
		keyBytes, valueBytes = keyBytes+len(c.Key), valueBytes+len(c.Value)
	}
	array := func(oid uint32, dataBytes int) []byte {
		b := make([]byte, 0, 20+4*len(changes)+dataBytes)
		for _, field := range []uint32{1, 1, oid, uint32(len(changes)), 1} { // Dimensions, nulls allowed, type, length, first index.
			b = be.AppendUint32(b, field)
		}
		return b
	}
	ts, keys, values := array(pgtype.Int8OID, 8*len(changes)), array(pgtype.ByteaOID, keyBytes), array(pgtype.ByteaOID, valueBytes)
	for _, c := range changes {
		ts = be.AppendUint64(be.AppendUint32(ts, 8), uint64(c.TS))
		keys = append(be.AppendUint32(keys, uint32(len(c.Key))), c.Key...)
		if c.Delete {
			values = be.AppendUint32(values, math.MaxUint32) // NULL.
		} else {
			values = append(be.AppendUint32(values, uint32(len(c.Value))), c.Value...)
		}
	}
	return [][]byte{ts, keys, values}
}
