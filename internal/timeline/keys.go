package timeline

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
)

// Keys names the keys that a position's evidence is about. It spells them out, so that the
// evidence can be checked for a consumer that resumes with other keys. Only prefixes
// that are very long are abridged, since a hash cannot say which keys lie between two others.
type Keys string

const (
	// maxPrefixedBytes is enough for the most prefixes that a feed may have, at 30 bytes each.
	maxPrefixedBytes = 2 << 10
	// boundBytes of a start or an end decide how it compares with any key.
	boundBytes = change.MaxKeyBytes + 1
	// maxKeysBytes is enough for a partition and two such bounds.
	maxKeysBytes = 2*boundBytes + 32
)

// headBytes of each abridged prefix are spelled out.
const headBytes = 19

// digestBytes of its SHA-256 stand for the rest.
const digestBytes = 16

// The first byte of a Keys says what follows it.
const (
	keysBetween  = 'b' // The partition, a start and an end.
	keysPrefixed = 'p' // The partition, and prefixes.
	keysDigested = 'd' // The partition, and each prefix's first bytes, length and digest.
	keysAbridged = 'a' // The same as earlier builds wrote it, with a hash that another prefix can be made to have.
)

// KeysOf names the keys that are in both set and partition. A set of several
// spans must have come from [span.Prefixes].
func KeysOf(set span.Set, partition change.Partition) Keys {
	if partition.Of <= 1 {
		partition = change.Partition{}
	}
	b := binary.AppendUvarint([]byte{keysPrefixed}, uint64(partition.Index))
	b = binary.AppendUvarint(b, uint64(partition.Of))
	spans, partitionEnd := set.Spans(), len(b)
	if len(spans) == 1 && !isPrefix(spans[0]) {
		spans = []span.Span{clip(spans[0])}
	}
	for _, sp := range spans {
		b = appendCounted(b, sp.Start)
	}
	if len(spans) == 1 {
		b[0] = keysBetween
		b = appendCounted(b, spans[0].End)
	}
	if len(b) <= maxPrefixedBytes || len(spans) == 1 && !isPrefix(spans[0]) {
		return Keys(b)
	}
	b[0], b = keysDigested, b[:partitionEnd]
	for _, sp := range spans {
		b = appendCounted(b, sp.Start[:min(len(sp.Start), headBytes)])
		b = appendCounted(binary.AppendUvarint(b, uint64(len(sp.Start))), digestOf(sp.Start))
	}
	return Keys(b)
}

func digestOf(prefix []byte) []byte {
	sum := sha256.Sum256(prefix)
	return sum[:digestBytes]
}

func isPrefix(sp span.Span) bool { return sp.Equal(span.Prefix(sp.Start)) }

// clip shortens bounds that are longer than any key. The span has the same keys as before.
func clip(sp span.Span) span.Span {
	clipped := span.Span{Start: sp.Start[:min(len(sp.Start), boundBytes)], End: sp.End[:min(len(sp.End), boundBytes)]}
	if clipped.Empty() && !sp.Empty() {
		return span.Prefix(clipped.Start) // No key is that long.
	}
	return clipped
}

// Decode returns the keys, or false if they are not spelled out.
func (k Keys) Decode() (span.Set, change.Partition, bool) {
	if k == "" || k[0] != keysBetween && k[0] != keysPrefixed {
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

// An Abridgement is enough of some long prefixes to tell which keys begin with one.
type Abridgement struct {
	// Cover has all of those keys, and may have others.
	Cover     span.Set
	Partition change.Partition
	// Binding says that nobody can find other prefixes with the same abridgement.
	Binding  bool
	prefixes []hashedPrefix
}

type hashedPrefix struct {
	head   []byte
	length uint64
	digest []byte // If the abridgement is binding.
	hash   uint64 // If not.
}

// Abridgement returns false unless the keys are abridged.
func (k Keys) Abridgement() (a Abridgement, ok bool) {
	if k == "" || k[0] != keysDigested && k[0] != keysAbridged {
		return a, false
	}
	d := decoder{rest: []byte(k[1:])}
	a.Partition = change.Partition{Index: uint32(d.varying()), Of: uint32(d.varying())}
	a.Binding = k[0] == keysDigested
	var heads [][]byte
	for len(d.rest) > 0 && !d.failed {
		p := hashedPrefix{head: d.counted(), length: d.varying()}
		if a.Binding {
			p.digest = d.counted()
		} else {
			p.hash = d.fixed()
		}
		heads, a.prefixes = append(heads, p.head), append(a.prefixes, p)
	}
	a.Cover = span.Prefixes(heads...)
	return a, !d.failed && len(heads) <= span.MaxPrefixes && a.Partition.Index < max(a.Partition.Of, 1)
}

// Has reports whether a key begins with one of the prefixes.
func (a Abridgement) Has(key []byte) bool {
	return slices.ContainsFunc(a.prefixes, func(p hashedPrefix) bool {
		switch {
		case p.length > uint64(len(key)) || !bytes.HasPrefix(key, p.head):
			return false
		case a.Binding:
			return bytes.Equal(digestOf(key[:p.length]), p.digest)
		}
		return xxhash.Sum64(key[:p.length]) == p.hash
	})
}
