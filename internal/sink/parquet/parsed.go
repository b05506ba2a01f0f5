package parquet

import (
	"encoding/binary"
	"os"
	"slices"

	"github.com/parquet-go/parquet-go"

	"github.com/rangefeed/rangefeed/client"
)

// Parsed carries what a file says about a row that fits into another file, so that its JSON need not be parsed again.
//
// Each typed column that is not null has its index, its kind and its length, and then its plain encoding. A last byte says which of valueColumns has the value.
type Parsed []byte

const parsedHeaderBytes = 2 + 1 + 4

var valueColumns = [...]string{valueColumn, valueTextColumn, valueBytesColumn}

func (p Parsed) with(column int, v parquet.Value) Parsed {
	start := len(p)
	p = v.AppendBytes(append(p, byte(column), byte(column>>8), byte(v.Kind()), 0, 0, 0, 0))
	binary.LittleEndian.PutUint32(p[start+3:], uint32(len(p)-start-parsedHeaderBytes))
	return p
}

// refill is fill for a change that has been parsed.
func (l *layout) refill(r *row, c *client.Change, p Parsed) {
	l.setChange(r, c)
	r.misfit, r.stray, r.carried = nil, false, slices.Grow(r.carried[:0], len(l.table.Columns))[:len(l.table.Columns)]
	clear(r.carried)
	for len(p) > 1 {
		end := parsedHeaderBytes + binary.LittleEndian.Uint32(p[3:])
		r.carried[binary.LittleEndian.Uint16(p)], p = parquet.Kind(p[2]).Value(p[parsedHeaderBytes:end]), p[end:]
	}
	r.valueIn = valueColumns[p[0]]
}

// Decode yields the rows of either kind of StateFile, in order and a few at a time. They last until yield returns.
func (s *State) Decode(local *os.File, size int64, yield func([]Decoded) bool) error {
	return decode(local, size, s.rows.table.Columns, func(rows []Decoded) bool {
		for i := range rows {
			r := &rows[i]
			if r.Parsed = append(r.Parsed, r.valueIn); r.Misfit {
				r.Parsed = r.Parsed[:0]
			}
		}
		return yield(rows)
	})
}
