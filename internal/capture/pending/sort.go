package pending

import (
	"bytes"
	"cmp"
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

// add lists the records of b above after and at or below upTo.
func (o *order) add(b change.Block, after, upTo timestamp.TS) {
	block := uint32(len(o.blocks))
	o.blocks = append(o.blocks, b)
	for offset := 0; offset < len(b); {
		r := b[offset:].First()
		if ts := r.TS(); after < ts && ts <= upTo {
			o.entries = append(o.entries, entry{ts, block, uint32(offset)})
		}
		offset += r.Size()
	}
}

// sortChunks returns the chunks' records above after and at or below upTo.
func sortChunks(chunks []chunk, after, upTo timestamp.TS) *order {
	o := new(order)
	for _, c := range chunks {
		if c.newest > after && c.oldest <= upTo {
			o.add(c.changes, after, upTo)
		}
	}
	o.sort()
	return o
}

// sort puts the records in the feed's order and drops repeats.
func (o *order) sort() {
	slices.SortFunc(o.entries, o.compare)
	o.entries = slices.CompactFunc(o.entries, func(a, b entry) bool { return o.compare(a, b) == 0 })
}

func (o *order) compare(a, b entry) int {
	if a.ts != b.ts {
		return cmp.Compare(a.ts, b.ts)
	}
	return bytes.Compare(o.record(a).Key(), o.record(b).Key())
}

func (o *order) record(e entry) change.Record { return o.blocks[e.block][e.offset:].First() }
