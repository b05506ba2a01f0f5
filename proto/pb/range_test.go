package pb

import (
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
)

func TestABoundedWatermarkNamesTheWorstAndPromisesNoMoreOfAnyRange(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		w, n := &Watermark{Ts: random.Uint64N(30)}, random.IntN(5)
		for id := range random.Uint64N(10) {
			w.Laggards = append(w.Laggards, &Laggard{RangeId: id, Resolved: random.Uint64N(30), Cause: []Cause{Cause_CAUSE_LOCK, Cause_CAUSE_NO_QUORUM}[random.IntN(2)]})
		}
		before := proto.CloneOf(w)
		got := w.Bounded(n)
		if !proto.Equal(w, before) {
			t.Fatalf("%v, which subscribers share, became %v", before, w)
		}
		wantTS, withoutQuorum := w.Ts, uint32(0)
		for _, l := range w.Laggards {
			if slices.Contains(got.Laggards, l) {
				continue
			}
			wantTS = min(wantTS, l.Resolved)
			if l.Cause == Cause_CAUSE_NO_QUORUM {
				withoutQuorum++
			}
			if slices.ContainsFunc(got.Laggards, func(named *Laggard) bool { return named.Resolved > l.Resolved }) {
				t.Fatalf("%v leaves out %v, which is further behind", got, l)
			}
		}
		if len(got.Laggards) != min(n, len(w.Laggards)) || got.Ts != wantTS || got.CoveredWithoutQuorum != withoutQuorum {
			t.Fatalf("%v bounded to %d is %v", w, n, got)
		}
	}
}
