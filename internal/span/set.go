package span

import (
	"bytes"
	"slices"
	"sort"
)

// MaxPrefixes is the most prefixes that one request may name.
const MaxPrefixes = 64

// A Set is the keys of several spans. Like the zero Span, the zero Set is the
// whole keyspace. A Set is never changed once it is made.
type Set struct {
	// listed tells a set with no keys from the zero Set. Without it, narrowing
	// a set to nothing would widen it to everything.
	listed bool
	spans  []Span // Ascending, disjoint and none of them empty.
}

// Only returns the set of the keys in sp.
func Only(sp Span) Set { return Set{}.Intersect(sp) }

// Union returns the set of the keys in spans. It reports false unless they ascend, and are neither empty nor overlapping.
func Union(spans ...Span) (Set, bool) {
	for i, sp := range spans {
		if sp.Empty() || i > 0 && spans[i-1].EndsAfter(sp.Start) {
			return Set{listed: true}, false
		}
	}
	return Set{listed: true, spans: slices.Clone(spans)}, true
}

// Prefixes returns the set of the keys that begin with any of the prefixes. It
// has one span for each of [Outermost].
func Prefixes(prefixes ...[]byte) Set {
	s := Set{listed: true}
	for _, p := range Outermost(prefixes) {
		s.spans = append(s.spans, Prefix(p))
	}
	return s
}

// Outermost returns the prefixes in ascending order, without those that add no
// keys because they repeat or extend another.
func Outermost(prefixes [][]byte) [][]byte {
	var kept [][]byte
	for _, p := range slices.SortedFunc(slices.Values(prefixes), bytes.Compare) {
		if len(kept) == 0 || !bytes.HasPrefix(p, kept[len(kept)-1]) {
			kept = append(kept, p)
		}
	}
	return kept
}

var everything = []Span{{}}

// Spans returns the set's spans, which ascend and are neither empty nor
// overlapping. The caller must not change them.
func (s Set) Spans() []Span {
	if !s.listed {
		return everything
	}
	return s.spans
}

// Empty reports whether the set holds no key.
func (s Set) Empty() bool { return len(s.Spans()) == 0 }

// Whole reports whether the set is one span that holds every key.
func (s Set) Whole() bool { return len(s.Spans()) == 1 && s.Spans()[0].Equal(Span{}) }

// Contains reports whether key is in the set.
func (s Set) Contains(key []byte) bool {
	spans := s.Spans()
	above := sort.Search(len(spans), func(i int) bool { return bytes.Compare(spans[i].Start, key) > 0 })
	return above > 0 && spans[above-1].EndsAfter(key)
}

// Intersect returns the keys of the set that are in sp.
func (s Set) Intersect(sp Span) Set {
	out := Set{listed: true}
	for _, own := range s.Spans() {
		if both := own.Intersect(sp); !both.Empty() {
			out.spans = append(out.spans, both)
		}
	}
	return out
}

// Without returns the keys of the set that are in none of holes. Those must ascend, and be neither empty nor overlapping.
func (s Set) Without(holes ...Span) Set {
	out := Set{listed: true, spans: make([]Span, 0, len(s.Spans())+len(holes))}
	for _, rest := range s.Spans() {
		for len(holes) > 0 && !holes[0].EndsAfter(rest.Start) {
			holes = holes[1:]
		}
		covered := false
		for !covered && len(holes) > 0 && rest.EndsAfter(holes[0].Start) {
			if bytes.Compare(rest.Start, holes[0].Start) < 0 {
				out.spans = append(out.spans, Span{rest.Start, holes[0].Start})
			}
			// A hole that covers the rest of this span may reach into the next.
			if covered = CompareEnds(holes[0].End, rest.End) >= 0; !covered {
				rest.Start, holes = holes[0].End, holes[1:]
			}
		}
		if !covered {
			out.spans = append(out.spans, rest)
		}
	}
	return out
}

// Within returns the keys that are in both sets.
func (s Set) Within(other Set) Set {
	out := Set{listed: true}
	for _, sp := range other.Spans() {
		out.spans = append(out.spans, s.Intersect(sp).spans...)
	}
	return out
}
