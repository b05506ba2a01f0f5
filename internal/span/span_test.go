package span

import (
	"bytes"
	"testing"
)

// words returns every string of up to n of the bytes that matter most.
func words(n int) [][]byte {
	all := [][]byte{nil}
	for i := 0; len(all[i]) < n; i++ {
		for _, b := range []byte{0, 1, 0xff} {
			all = append(all, append(bytes.Clone(all[i]), b))
		}
	}
	return all
}

func TestPrefixAndKeyHoldExactlyTheirKeys(t *testing.T) {
	for _, p := range words(3) {
		for _, key := range words(4) {
			if Prefix(p).Contains(key) != bytes.HasPrefix(key, p) || Key(p).Contains(key) != bytes.Equal(key, p) {
				t.Fatalf("%s or %s is wrong about %q", Prefix(p), Key(p), key)
			}
		}
	}
}

func TestRelationsAgreeWithSetsOfKeys(t *testing.T) {
	var spans []Span
	for _, start := range words(2) {
		for _, end := range words(2) {
			spans = append(spans, Span{start, end})
		}
	}
	keys := words(3)
	for _, a := range spans {
		for _, b := range spans {
			var shared, onlyInB bool
			for _, key := range keys {
				inA, inB := a.Contains(key), b.Contains(key)
				shared, onlyInB = shared || inA && inB, onlyInB || inB && !inA
				if a.Intersect(b).Contains(key) != (inA && inB) {
					t.Fatalf("the intersection of %s and %s is wrong about %q", a, b, key)
				}
			}
			if a.Overlaps(b) != shared || b.Empty() == (shared || onlyInB) || !b.Empty() && a.Covers(b) == onlyInB {
				t.Fatalf("%s and %s: overlaps %v, covers %v", a, b, a.Overlaps(b), a.Covers(b))
			}
		}
	}
}
