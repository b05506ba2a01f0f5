// Package change defines a committed write and its one encoding.
//
// A change is encoded once, by the store, and those bytes travel through
// capture's log to the consumer. The encoding is exactly what the digest
// hashes, so that nobody on the way has to rebuild it.
package change

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// The largest key and value that the store accepts.
const (
	MaxKeyBytes   = 4 << 10
	MaxValueBytes = 4 << 20
)

const (
	lengthBytes = 4
	opOffset    = 8
	headerBytes = 8 + 1 + 4
)

// A Change is one write of a committed transaction.
type Change struct {
	TS     timestamp.TS
	Key    []byte
	Value  []byte
	Delete bool
}

// A Record is an encoded Change: the timestamp in 8 bytes, 'P' or 'D', the
// key's length in 4 bytes, the key and the value. Numbers are big-endian.
type Record []byte

// TS returns the commit timestamp.
func (r Record) TS() timestamp.TS { return timestamp.TS(binary.BigEndian.Uint64(r)) }

// Key returns the key, which shares the record's memory.
func (r Record) Key() []byte {
	end := headerBytes + r.keyBytes()
	return r[headerBytes:end:end]
}

// Change decodes the record. The result shares its memory.
func (r Record) Change() Change {
	key := r.Key()
	return Change{TS: r.TS(), Key: key, Value: r[headerBytes+len(key):], Delete: r[opOffset] == 'D'}
}

func (r Record) keyBytes() int { return int(binary.BigEndian.Uint32(r[opOffset+1:])) }

// Compare orders records as the feed does: by timestamp, then key.
func Compare(a, b Record) int {
	if c := cmp.Compare(a.TS(), b.TS()); c != 0 {
		return c
	}
	return bytes.Compare(a.Key(), b.Key())
}

// A Block is a run of records, each after its length in 4 bytes.
type Block []byte

// ErrMalformed is returned for bytes that are not a Block.
var ErrMalformed = errors.New("malformed block of changes")

// Append encodes c at the end of the block.
func (b Block) Append(c Change) Block {
	op := byte('P')
	if c.Delete {
		op = 'D'
	}
	b = binary.BigEndian.AppendUint32(b, uint32(headerBytes+len(c.Key)+len(c.Value)))
	b = append(binary.BigEndian.AppendUint64(b, uint64(c.TS)), op)
	b = binary.BigEndian.AppendUint32(b, uint32(len(c.Key)))
	return append(append(b, c.Key...), c.Value...)
}

// AppendRecord copies r to the end of the block.
func (b Block) AppendRecord(r Record) Block {
	return append(binary.BigEndian.AppendUint32(b, uint32(len(r))), r...)
}

// Check must pass before bytes from the network or a disk are read as a Block.
func (b Block) Check() error {
	for len(b) > 0 {
		if len(b) < lengthBytes+headerBytes {
			return ErrMalformed
		}
		n := int(binary.BigEndian.Uint32(b))
		if n < headerBytes || n > len(b)-lengthBytes {
			return ErrMalformed
		}
		var r Record
		r, b = b.Cut()
		valueBytes := n - headerBytes - r.keyBytes()
		if op := r[opOffset]; valueBytes < 0 || op != 'P' && (op != 'D' || valueBytes > 0) {
			return ErrMalformed
		}
	}
	return nil
}

// Cut returns the first record of a block that is not empty, and the rest.
func (b Block) Cut() (Record, Block) {
	end := lengthBytes + int(binary.BigEndian.Uint32(b))
	return Record(b[lengthBytes:end:end]), b[end:]
}

// Records yields the block's records in order.
func (b Block) Records() iter.Seq[Record] {
	return func(yield func(Record) bool) {
		for rest := b; len(rest) > 0; {
			var r Record
			if r, rest = rest.Cut(); !yield(r) {
				return
			}
		}
	}
}

// Stamp sets the timestamp of every record, in place, and returns the block.
func (b Block) Stamp(ts timestamp.TS) Block {
	for r := range b.Records() {
		binary.BigEndian.PutUint64(r, uint64(ts))
	}
	return b
}

// A Sum is the count and digest of a set of changes. Sums of disjoint sets add.
type Sum struct {
	Count, Digest uint64
}

// Add counts one record.
func (s *Sum) Add(r Record) {
	s.Count++
	s.Digest += xxhash.Sum64(r)
}

// Plus returns the sum of both sets.
func (s Sum) Plus(o Sum) Sum { return Sum{s.Count + o.Count, s.Digest + o.Digest} }

// A Partition is the keys whose XXH64 leaves Index when divided by Of. The
// zero Partition is every key.
type Partition struct {
	Index, Of uint32
}

// Contains reports whether key is in the partition.
func (p Partition) Contains(key []byte) bool {
	return p.Of <= 1 || PartitionOf(key, p.Of) == p.Index
}

// Covers reports whether every key of o is in the partition.
func (p Partition) Covers(o Partition) bool {
	return p.Of <= 1 || o.Of >= p.Of && o.Of%p.Of == 0 && o.Index%p.Of == p.Index
}

// HasHash is Contains for a key whose XXH64 is known.
func (p Partition) HasHash(hash uint64) bool {
	if p.Of&(p.Of-1) == 0 { // A division would cost more than all else in a look at an index.
		return p.Of == 0 || uint32(hash)&(p.Of-1) == p.Index
	}
	return uint32(hash%uint64(p.Of)) == p.Index
}

// PartitionOf returns the index of key's partition, of so many.
func PartitionOf(key []byte, of uint32) uint32 {
	if of <= 1 {
		return 0
	}
	return uint32(xxhash.Sum64(key) % uint64(of))
}

// ParsePartition reads "I/N".
func ParsePartition(text string) (Partition, error) {
	left, right, _ := strings.Cut(text, "/")
	i, errI := strconv.ParseUint(left, 10, 32)
	n, errN := strconv.ParseUint(right, 10, 32)
	if errI != nil || errN != nil || i >= n {
		return Partition{}, fmt.Errorf("%q is not I/N with 0 <= I < N <= %d", text, uint32(math.MaxUint32))
	}
	return Partition{Index: uint32(i), Of: uint32(n)}, nil
}
