package postgres

import (
	"fmt"
	"math/big"
	"math/bits"
)

// A wide is a sum of 64-bit hashes. It is exact, as PostgreSQL's sum of them is.
type wide struct {
	hi int64
	lo uint64
}

func wideOf(n int64) wide { return wide{n >> 63, uint64(n)} }

func (w wide) plus(o wide) wide {
	lo, carry := bits.Add64(w.lo, o.lo, 0)
	return wide{w.hi + o.hi + int64(carry), lo}
}

func (w wide) minus(o wide) wide {
	lo, borrow := bits.Sub64(w.lo, o.lo, 0)
	return wide{w.hi - o.hi - int64(borrow), lo}
}

func (w wide) String() string {
	n := big.NewInt(w.hi)
	return n.Lsh(n, 64).Add(n, new(big.Int).SetUint64(w.lo)).String()
}

// MarshalText implements encoding.TextMarshaler.
func (w wide) MarshalText() ([]byte, error) { return []byte(w.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (w *wide) UnmarshalText(text []byte) error {
	n, ok := new(big.Int).SetString(string(text), 10)
	if !ok || n.BitLen() > 127 {
		return fmt.Errorf("%.50q is no sum of hashes", text)
	}
	hi, lo := n.DivMod(n, new(big.Int).Lsh(big.NewInt(1), 64), new(big.Int))
	*w = wide{hi.Int64(), lo.Uint64()}
	return nil
}

// Scan implements sql.Scanner.
func (w *wide) Scan(value any) error { return w.UnmarshalText(fmt.Append(nil, value)) }

// totals are the terms of a table's books, in the order of balance.sums.
type totals [6]wide

const (
	rowCount = iota
	timedValues
	timedColumns
	untimedValues
	untimedColumns
	signedValues
)

func (t totals) plus(o totals) totals {
	for i := range t {
		t[i] = t[i].plus(o[i])
	}
	return t
}

// targets returns where to scan the columns of balance.sums.
func (t *totals) targets() []any {
	return []any{&t[rowCount], &t[timedValues], &t[timedColumns], &t[untimedValues], &t[untimedColumns], &t[signedValues]}
}
