package scan

import (
	"bytes"
	"slices"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
)

// An answer that has reached growAtOnceBytes gets room for its whole allowance. Growing by steps costs twice as much as the read.
const growAtOnceBytes = 16 << 10

// Append adds a change to an answer that may grow by about allowance more.
func Append(answer change.Block, c change.Change, allowance int) change.Block {
	if len(answer) >= growAtOnceBytes {
		answer = slices.Grow(answer, max(allowance, 0))
	}
	return answer.Append(c)
}

// A Want is the rows that one reader asks for. They come in order, as puts at WrittenBy.
type Want struct {
	Partition change.Partition
	mvcc.AsOf
	// Allowance bounds the work for them, as it does a Step's.
	Allowance int
}

// A haul is the rows that have been read for a Want.
type haul struct {
	Want
	rows change.Block
}

// readRows reads a start of sp once, for several partitions of the same number, and spends their allowances. The first
// pays for the keys that none wants. It returns where it has stopped, which is the end of sp unless an allowance ran out.
func readRows(r engine.Reader, sp span.Span, hauls []haul) (end []byte, err error) {
	end = sp.End
	h := &hauls[0] // The last key's.
	choose := func(key []byte) (wanted mvcc.AsOf, more bool) {
		if h.Allowance <= 0 {
			end = bytes.Clone(key)
			return wanted, false
		}
		index := change.PartitionOf(key, h.Partition.Of)
		h = &hauls[0]
		for i := range hauls {
			if hauls[i].Partition.Index == index {
				h, wanted = &hauls[i], hauls[i].AsOf
			}
		}
		h.Allowance -= (versionBytes + len(key)) / skipDiscount
		return wanted, true
	}
	err = mvcc.SelectRows(r, sp, choose, func(key, value []byte) bool {
		h.rows = Append(h.rows, change.Change{TS: h.WrittenBy, Key: key, Value: value}, h.Allowance)
		h.Allowance -= versionBytes + len(key) + len(value)
		return true
	})
	return end, err
}
