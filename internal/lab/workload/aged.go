package workload

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"

	"github.com/cespare/xxhash/v2"

	"github.com/rangefeed/rangefeed/internal/lab/lean"
)

// OldValueBytes is the size of an old row's first value.
const OldValueBytes = 250

// OldRows are rows that exist before a run, evenly spaced in each of the ranges that Boundaries makes.
// Their keys and first values can be computed, so that traffic can update them and a reader can check them.
type OldRows struct {
	Ranges   int `json:"ranges"`
	PerRange int `json:"per_range"`
}

// Count returns how many rows there are.
func (o OldRows) Count() int { return o.Ranges * o.PerRange }

// Key returns the key of row n of a range.
func (o OldRows) Key(inRange, n int) []byte {
	return keyAt(inRange, o.Ranges, uint64(n+1)*(ids/uint64(o.PerRange+1)))
}

// Any returns the key of a row that is chosen evenly, which favours no cache.
func (o OldRows) Any(r *rand.Rand) []byte { return o.Key(r.IntN(o.Ranges), r.IntN(o.PerRange)) }

// OldValue returns the value that a key of traffic with OldRows had before the run. It is nil for an inserted key.
func OldValue(key []byte) []byte {
	if bytes.Count(key, []byte("/")) > 1 {
		return nil
	}
	value, random := make([]byte, 0, OldValueBytes+8), rand.NewPCG(xxhash.Sum64(key), 0)
	for len(value) < OldValueBytes {
		value = binary.LittleEndian.AppendUint64(value, random.Uint64())
	}
	return value[:OldValueBytes]
}

// amongOldRows either updates two old rows, or inserts a new row after each of two.
func (s *Source) amongOldRows() []lean.Write {
	old := s.traffic.Old
	first, second := old.Any(s.rand), old.Any(s.rand)
	for bytes.Equal(first, second) {
		second = old.Any(s.rand)
	}
	writes := []lean.Write{s.put(first, "amended"), s.put(second, "amended")}
	if s.rand.IntN(2) == 0 {
		for i := range writes {
			w := &writes[i]
			w.Key, w.Insert = append(appendPadded(append(w.Key, '/'), uint64(s.at), 14), s.suffix...), true
		}
	}
	return writes
}
