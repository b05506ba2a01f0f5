package timeline

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
)

// Keys names the keys that a position's evidence is about. It spells them out unless
// that is very long, so that the evidence can be checked for a consumer that resumes
// with other keys. Otherwise it is their hash.
type Keys string

// maxKeysBytes is enough for the most prefixes that a feed may have, at 30 bytes each.
const maxKeysBytes = 2 << 10

// The first byte of a Keys says what follows it.
const (
	keysBetween  = 'b' // The partition, a start and an end.
	keysPrefixed = 'p' // The partition, and prefixes.
	keysHashed   = 'h'
)

// KeysOf names the keys that are in both set and partition. A set of several
// spans must have come from [span.Prefixes].
func KeysOf(set span.Set, partition change.Partition) Keys {
	if partition.Of <= 1 {
		partition = change.Partition{}
	}
	b := binary.AppendUvarint([]byte{keysPrefixed}, uint64(partition.Index))
	b = binary.AppendUvarint(b, uint64(partition.Of))
	spans := set.Spans()
	for _, sp := range spans {
		b = appendCounted(b, sp.Start)
	}
	if len(spans) == 1 {
		b[0] = keysBetween
		b = appendCounted(b, spans[0].End)
	}
	if len(b) > maxKeysBytes {
		b = binary.BigEndian.AppendUint64([]byte{keysHashed}, xxhash.Sum64(b))
	}
	return Keys(b)
}

// Decode returns the keys, or false if they are not spelled out.
func (k Keys) Decode() (span.Set, change.Partition, bool) {
	if k == "" || k[0] == keysHashed {
		return span.Set{}, change.Partition{}, false
	}
	d := decoder{rest: []byte(k[1:])}
	partition := change.Partition{Index: uint32(d.varying()), Of: uint32(d.varying())}
	var bounds [][]byte
	for len(d.rest) > 0 && !d.failed {
		bounds = append(bounds, d.counted())
	}
	if len(bounds) > span.MaxPrefixes {
		return span.Set{}, change.Partition{}, false
	}
	set := span.Prefixes(bounds...)
	if k[0] == keysBetween && len(bounds) == 2 {
		set = span.Only(span.Span{Start: bounds[0], End: bounds[1]})
	}
	// Anyone can make up a history, so only what KeysOf would write is taken.
	return set, partition, !set.Empty() && partition.Index < max(partition.Of, 1) && KeysOf(set, partition) == k
}
