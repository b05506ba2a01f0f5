package span

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestASetOfPrefixesAgreesWithTryingEachPrefix(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	word := func(least int) []byte {
		w := make([]byte, least+rng.IntN(3))
		for i := range w {
			w[i] = []byte{0, 'a', 'b', 0xff}[rng.IntN(4)]
		}
		return w
	}
	for range 5000 {
		prefixes := make([][]byte, rng.IntN(6))
		for i := range prefixes {
			prefixes[i] = word(min(rng.IntN(10), 1))
		}
		bounds := Span{word(0), word(0)}
		set := Prefixes(prefixes...)
		narrowed := set.Intersect(bounds)
		for range 20 {
			key := word(1)
			want := slices.ContainsFunc(prefixes, func(p []byte) bool { return bytes.HasPrefix(key, p) })
			if set.Contains(key) != want || narrowed.Contains(key) != (want && bounds.Contains(key)) {
				t.Fatalf("prefixes %q are %v, and %v within %s: wrong about %q", prefixes, set.Spans(), narrowed.Spans(), bounds, key)
			}
		}
		for i, sp := range narrowed.Spans() {
			if sp.Empty() || i > 0 && narrowed.Spans()[i-1].EndsAfter(sp.Start) {
				t.Fatalf("prefixes %q within %s are %v, which do not ascend", prefixes, bounds, narrowed.Spans())
			}
		}
	}
}

func TestASetWithoutHolesAgreesWithTryingEachHole(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	bounds := [][]byte{nil, {0}, {'a'}, {'a', 0}, {'b'}, {'c'}, {'d'}, {0xff}, nil}
	some := func() Set {
		s := Set{listed: true}
		for start := 0; start < len(bounds)-1; {
			end := start + 1 + rng.IntN(1+rng.IntN(len(bounds)-1-start))
			if rng.IntN(2) == 0 {
				s.spans = append(s.spans, Span{bounds[start], bounds[end]})
			}
			start = end
		}
		return s
	}
	for range 5000 {
		set, holes := some(), some()
		rest := set.Without(holes.Spans()...)
		for _, key := range bounds {
			if rest.Contains(key) != (set.Contains(key) && !holes.Contains(key)) {
				t.Fatalf("%v without %v is %v: wrong about %q", set.Spans(), holes.Spans(), rest.Spans(), key)
			}
		}
		for i, sp := range rest.Spans() {
			if sp.Empty() || i > 0 && rest.Spans()[i-1].EndsAfter(sp.Start) {
				t.Fatalf("%v without %v is %v, which do not ascend", set.Spans(), holes.Spans(), rest.Spans())
			}
		}
	}
}

func TestASetNarrowedToNothingIsNotEverything(t *testing.T) {
	none := Prefixes([]byte("a")).Intersect(Prefix([]byte("b")))
	if !none.Empty() || none.Whole() || none.Contains([]byte("b")) {
		t.Errorf("no keys are %v", none.Spans())
	}
	for _, all := range []Set{{}, Only(Span{}), Prefixes([]byte("a"), nil)} {
		if all.Empty() || !all.Whole() {
			t.Errorf("all keys are %v", all.Spans())
		}
	}
}
