package pb

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/span"
)

// Text returns the message and its checksum in URL-safe base64.
func (m *FeedResume) Text() string {
	b, _ := proto.Marshal(m) // Only a string field can fail to be encoded.
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b)))
}

// ParseResume reads what Text wrote. It returns nil for anything else.
func ParseResume(text string) *FeedResume {
	b, err := base64.RawURLEncoding.DecodeString(text)
	end, m := len(b)-crc32.Size, &FeedResume{}
	if err != nil || end < 0 || crc32.ChecksumIEEE(b[:end]) != binary.BigEndian.Uint32(b[end:]) || proto.Unmarshal(b[:end], m) != nil {
		return nil
	}
	if len(KeysBetween(m.GetLeft()).Spans())*2 != len(m.GetLeft()) || len(KeysBetween(m.GetNext()).Spans())*2 != len(m.GetNext()) || m.GetTs() > m.GetSince() {
		return nil
	}
	return m
}

// Unswept returns the keys that are left once the reader has had some row. That is empty if it has had none since this message.
func (m *FeedResume) Unswept(lastRow []byte) span.Set {
	if len(lastRow) == 0 {
		return KeysBetween(m.GetLeft())
	}
	return KeysBetween(m.GetLeft()).Without(KeysBetween(m.GetNext()).Intersect(span.Span{End: span.Key(lastRow).End}).Spans()...)
}

// BoundsOf returns the start and the end of each span of a set.
func BoundsOf(keys span.Set) (bounds [][]byte) {
	for _, sp := range keys.Spans() {
		bounds = append(bounds, sp.Start, sp.End)
	}
	return bounds
}

// KeysBetween undoes BoundsOf. If the bounds are not those of any set, it returns no keys.
func KeysBetween(bounds [][]byte) span.Set {
	var spans []span.Span
	for pair := range slices.Chunk(bounds[:len(bounds)&^1], 2) {
		spans = append(spans, span.Span{Start: pair[0], End: pair[1]})
	}
	keys, _ := span.Union(spans...)
	return keys
}
