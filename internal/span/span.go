// Package span defines intervals of keys.
package span

import (
	"bytes"
	"fmt"
)

// A Span is the keys from Start, inclusive, to End, exclusive. An empty End
// means no upper bound, so the zero Span is the whole keyspace.
type Span struct {
	Start, End []byte
}

// Prefix returns the span of the keys that begin with p.
func Prefix(p []byte) Span {
	for i := len(p) - 1; i >= 0; i-- {
		if p[i] != 0xff {
			end := bytes.Clone(p[:i+1])
			end[i]++
			return Span{p, end}
		}
	}
	return Span{Start: p}
}

// Key returns the span that holds key alone.
func Key(key []byte) Span { return Span{key, append(bytes.Clone(key), 0)} }

// CompareEnds orders two upper bounds, with the empty one last.
func CompareEnds(a, b []byte) int {
	if len(a) == 0 || len(b) == 0 {
		return min(len(b), 1) - min(len(a), 1)
	}
	return bytes.Compare(a, b)
}

// EndsAfter reports whether key lies below the span's upper bound.
func (s Span) EndsAfter(key []byte) bool { return len(s.End) == 0 || bytes.Compare(key, s.End) < 0 }

// Empty reports whether the span holds no key.
func (s Span) Empty() bool { return !s.EndsAfter(s.Start) }

// Contains reports whether key is in the span.
func (s Span) Contains(key []byte) bool { return bytes.Compare(s.Start, key) <= 0 && s.EndsAfter(key) }

// Covers reports whether all of o is in the span.
func (s Span) Covers(o Span) bool {
	return bytes.Compare(s.Start, o.Start) <= 0 && CompareEnds(o.End, s.End) <= 0
}

// Overlaps reports whether the spans share a key.
func (s Span) Overlaps(o Span) bool { return !s.Intersect(o).Empty() }

// Equal reports whether the spans have the same bounds.
func (s Span) Equal(o Span) bool { return bytes.Equal(s.Start, o.Start) && bytes.Equal(s.End, o.End) }

// Intersect returns the keys in both spans. The result may be Empty.
func (s Span) Intersect(o Span) Span {
	if bytes.Compare(o.Start, s.Start) > 0 {
		s.Start = o.Start
	}
	if CompareEnds(o.End, s.End) < 0 {
		s.End = o.End
	}
	return s
}

func (s Span) String() string {
	if len(s.End) == 0 {
		return fmt.Sprintf("[%q, end)", s.Start)
	}
	return fmt.Sprintf("[%q, %q)", s.Start, s.End)
}
