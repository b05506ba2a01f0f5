package pending

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// An order lists records of some blocks. It holds no pointer per record, so
// the garbage collector has nothing to trace and sorting moves little.
type order struct {
	blocks  []change.Block
	entries []entry
}

type entry struct {
	ts            timestamp.TS
	block, offset uint32
}

const entryBytes = 16

// appendEntries lists the records of b from an offset on, as those of block 0.
func appendEntries(entries []entry, b change.Block, offset int) []entry {
	count := 0
	for range b[offset:].Records() {
		count++
	}
	entries = slices.Grow(entries, count)
	for offset < len(b) {
		r := b[offset:].First()
		entries = append(entries, entry{ts: r.TS(), offset: uint32(offset)})
		offset += r.Size()
	}
	return entries
}

// sortChunks returns the chunks' records above after and at or below upTo.
func sortChunks(chunks []chunk, after, upTo timestamp.TS) *order {
	expected := 0
	for _, c := range chunks {
		if c.oldest > after && c.newest <= upTo {
			expected += len(c.index)
		}
	}
	o := &order{entries: make([]entry, 0, expected)}
	for _, c := range chunks {
		if c.newest <= after || c.oldest > upTo {
			continue
		}
		for _, e := range c.index {
			if after < e.ts && e.ts <= upTo {
				o.entries = append(o.entries, entry{e.ts, uint32(len(o.blocks)), e.offset})
			}
		}
		o.blocks = append(o.blocks, c.changes)
	}
	o.sort()
	return o
}

// sort puts the records in the feed's order and drops repeats.
func (o *order) sort() {
	sorted := sortByTime(o.entries)
	o.entries = sorted[:0]
	byKey := func(a, b entry) int { return bytes.Compare(o.record(a).Key(), o.record(b).Key()) }
	for len(sorted) > 0 {
		n := 1
		for n < len(sorted) && sorted[n].ts == sorted[0].ts {
			n++
		}
		transaction := sorted[:n]
		if n > 1 {
			slices.SortFunc(transaction, byKey)
			transaction = slices.CompactFunc(transaction, func(a, b entry) bool { return byKey(a, b) == 0 })
		}
		o.entries, sorted = append(o.entries, transaction...), sorted[n:]
	}
}

// sortByTime is a radix sort. Timestamps that wait together differ in only three
// or four of their bytes, and each of those costs one pass.
func sortByTime(entries []entry) []entry {
	var differ timestamp.TS
	for _, e := range entries {
		differ |= e.ts ^ entries[0].ts
	}
	spare := make([]entry, len(entries))
	for differ != 0 {
		shift := bits.TrailingZeros64(uint64(differ))
		differ &^= 0xff << shift
		var next [256]int
		for _, e := range entries {
			next[byte(e.ts>>shift)]++
		}
		start := 0
		for digit, count := range next {
			next[digit], start = start, start+count
		}
		for _, e := range entries {
			digit := byte(e.ts >> shift)
			spare[next[digit]] = e
			next[digit]++
		}
		entries, spare = spare, entries
	}
	return entries
}

func (o *order) record(e entry) change.Record { return o.blocks[e.block][e.offset:].First() }
