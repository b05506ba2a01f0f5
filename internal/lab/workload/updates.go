package workload

import (
	"iter"

	"github.com/rangefeed/rangefeed/internal/lab/lean"
)

const (
	rowsPerRate = 25 // In each of two tables.
	deleteShare = 0.1
	rowsPerFill = 100
)

// Rows returns how many keys the traffic of Updates has.
func (t Traffic) Rows() int { return 2 * t.Rate * rowsPerRate }

func (t Traffic) row(table string, n int) []byte {
	return Key(table, uint64(n)*(ids/uint64(t.Rate*rowsPerRate)))
}

// update writes one row of each of two tables. The choice is even, which favours no cache.
func (s *Source) update() (writes []lean.Write) {
	for _, table := range []string{Loads, Tracks} {
		key := s.traffic.row(table, s.rand.IntN(s.traffic.Rate*rowsPerRate))
		if s.rand.Float64() < deleteShare {
			writes = append(writes, lean.Write{Key: key, Delete: true})
		} else {
			writes = append(writes, s.put(key, "amended"))
		}
	}
	return writes
}

// Fill yields transactions that give every key of the traffic of Updates a value.
func (s *Source) Fill() iter.Seq[*lean.Txn] {
	return func(yield func(*lean.Txn) bool) {
		rows := s.traffic.Rate * rowsPerRate
		for _, table := range []string{Loads, Tracks} {
			for first := 0; first < rows; first += rowsPerFill {
				t := &lean.Txn{}
				for n := first; n < min(first+rowsPerFill, rows); n++ {
					t.Writes = append(t.Writes, s.put(s.traffic.row(table, n), "open"))
				}
				if !yield(t) {
					return
				}
			}
		}
	}
}
