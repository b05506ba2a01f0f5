package engine

import (
	"bytes"
	"errors"
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// Each block of a table has a Bloom filter of the keys whose versions or markers it holds. The filter lies in
// the block's entry in the index, so a search for one key reads a block only in the levels that have that key.
//
// Pebble's own filters would need another comparer, and so another format. A property of a block needs neither:
// a table that lacks it is read as before, and a build that does not know it ignores it. See journal/parked-reads.md.
const (
	keysProperty = "rangefeed.keys.v1"
	// These give about one false match in a hundred.
	filterBitsPerKey, filterProbes = 10, 6
	minFilterBytes                 = 4
)

// stem returns the part of an engine key that all versions of one key share, or nil if it has none.
// That part ends with the first 00 01, so all that lies between two keys with the same stem has it too.
func stem(key []byte) []byte {
	if i := bytes.Index(key, []byte{0, 1}); i >= 0 {
		return key[:i+2]
	}
	return nil
}

// probes yields the byte and the bit of each of a hash's places in a filter.
func probes(hash uint64, filterBytes int) iter.Seq2[int, byte] {
	return func(yield func(int, byte) bool) {
		for range filterProbes {
			bit := (hash >> 32) * uint64(8*filterBytes) >> 32
			if !yield(int(bit/8), 1<<(bit%8)) {
				return
			}
			hash *= 0x9e3779b97f4a7c15
		}
	}
}

// keysCollector implements sstable.BlockPropertyCollector. It counts deletions too, since they hide what lower levels have.
type keysCollector struct{ hashes []uint64 }

func (*keysCollector) Name() string { return keysProperty }

func (c *keysCollector) AddPointKey(key sstable.InternalKey, _ []byte) error {
	c.hashes = append(c.hashes, xxhash.Sum64(stem(key.UserKey)))
	return nil
}

func (c *keysCollector) FinishDataBlock(buf []byte) ([]byte, error) {
	hashes := slices.Compact(c.hashes)
	size := max(len(hashes)*filterBitsPerKey/8, minFilterBytes)
	buf = append(buf, make([]byte, size)...)
	filter := buf[len(buf)-size:]
	for _, hash := range hashes {
		for i, bit := range probes(hash, size) {
			filter[i] |= bit
		}
	}
	c.hashes = c.hashes[:0]
	return buf, nil
}

func (*keysCollector) AddPrevDataBlockToIndexBlock()               {}
func (*keysCollector) FinishIndexBlock(buf []byte) ([]byte, error) { return buf, nil }
func (*keysCollector) FinishTable(buf []byte) ([]byte, error)      { return buf, nil }
func (*keysCollector) AddRangeKeys(sstable.Span) error             { return nil }
func (*keysCollector) SupportsSuffixReplacement() bool             { return false }

func (*keysCollector) AddCollectedWithSuffixReplacement(_, _, _ []byte) error {
	return errors.ErrUnsupported
}

// keysFilter implements pebble.BlockPropertyFilter. It follows an iterator's bounds, and
// rules blocks out only while those hold the versions of a single key.
type keysFilter struct {
	hash   uint64
	oneKey bool
}

func (f *keysFilter) follow(lower, upper []byte) {
	key := stem(lower)
	f.hash, f.oneKey = xxhash.Sum64(key), key != nil && bytes.HasPrefix(upper, key)
}

func (*keysFilter) Name() string { return keysProperty }

func (f *keysFilter) Intersects(filter []byte) (bool, error) {
	if !f.oneKey || len(filter) == 0 { // Tables and blocks of the index have none.
		return true, nil
	}
	for i, bit := range probes(f.hash, len(filter)) {
		if filter[i]&bit == 0 {
			return false, nil
		}
	}
	return true, nil
}

func (*keysFilter) SyntheticSuffixIntersects(_, _ []byte) (bool, error) {
	return false, errors.ErrUnsupported
}
