package pending

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A spool may list the timestamp and the digest of every change, for readers that take one bin's changes and need the sums of all.
// Each layer's list is a run, whose records each hold a block of it, and have the timestamp of that block's last entry.

const listedBytes = 16

// digestEntry keeps a digest where an entry has its record's place, so that it can be sorted as those are.
func digestEntry(r change.Record) entry {
	digest := xxhash.Sum64(r)
	return entry{r.TS(), uint32(digest >> 32), uint32(digest)}
}

func listDigests(entries []entry, blockBytes int) order {
	var list change.Block
	var value []byte
	for some := range slices.Chunk(sortByTime(entries), max(blockBytes/listedBytes-2, 1)) {
		value = value[:0]
		for _, e := range some {
			value = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(value, uint64(e.ts)), e.block), e.offset)
		}
		list = list.Append(change.Change{TS: some[len(some)-1].ts, Key: []byte{0}, Value: value})
	}
	return order{[]change.Block{list}, appendEntries(nil, list, 0)}
}

// Sums returns the sum of all bins' changes up to each of ends, from the one before it or else from after. Ends must not descend.
func (s *Spool) Sums(after timestamp.TS, ends []timestamp.TS) ([]change.Sum, error) {
	sums := make([]change.Sum, len(ends))
	var block change.Block
	var err error
	for _, run := range s.digests {
		for i, n := run.seek(change.Position{TS: after}), 0; i < len(run.blocks) && n < len(ends); i++ {
			if block, err = run.read(i, block); err != nil {
				return nil, err
			}
			for r := range block.Records() {
				for listed := range slices.Chunk(r.Change().Value, listedBytes) {
					ts := timestamp.TS(binary.BigEndian.Uint64(listed))
					for n < len(ends) && ts > ends[n] {
						n++
					}
					if ts > after && n < len(ends) {
						sums[n] = sums[n].Plus(change.Sum{Count: 1, Digest: binary.BigEndian.Uint64(listed[8:])})
					}
				}
			}
		}
	}
	return sums, nil
}
