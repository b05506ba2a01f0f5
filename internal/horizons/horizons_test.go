package horizons

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

var keys = [][]byte{nil, {'a'}, {'a', 0}, {'b'}, {'c'}, {'d'}, {0xff}}

// someSpan returns a span of keys[from:to].
func someSpan(dice *rand.Rand) (sp span.Span, from, to int) {
	from = dice.IntN(len(keys))
	to = from + 1 + dice.IntN(len(keys)-from)
	return span.Span{Start: keys[from], End: append(slices.Clip(keys), nil)[to]}, from, to
}

func TestAMapAgreesWithATableOfEachKey(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3000) {
		dice := rand.New(rand.NewPCG(seed, 0))
		var m Map
		want := make([]timestamp.TS, len(keys))
		for range 4 {
			target := timestamp.TS(dice.IntN(8))
			next := slices.Repeat([]timestamp.TS{target}, len(keys))
			var holds []Hold
			for range dice.IntN(5) {
				sp, from, to := someSpan(dice)
				holds = append(holds, Hold{pb.HoldKeys(span.Only(sp)).Set(), timestamp.TS(dice.IntN(8))})
				for i := from; i < to; i++ {
					next[i] = min(next[i], holds[len(holds)-1].From)
				}
			}
			earlier := m
			m = Of(m.Max(Sparing(target, holds)).Encode())
			for i, key := range keys {
				if want[i] = max(want[i], next[i]); m.At(key) != want[i] {
					t.Fatalf("seed %d: %q has %d, want %d", seed, key, m.At(key), want[i])
				}
			}
			sp, from, to := someSpan(dice)
			if m.Top() != slices.Max(want) || m.Bottom() != slices.Min(want) || m.Highest(sp) != slices.Max(want[from:to]) || m.Lowest(sp) != slices.Min(want[from:to]) {
				t.Fatalf("seed %d: of %v, %v has %d to %d, and all %d to %d", seed, want, sp, m.Lowest(sp), m.Highest(sp), m.Bottom(), m.Top())
			}
			if !earlier.Max(m).Equal(m) || !m.Max(earlier).Equal(m) {
				t.Fatalf("seed %d: an earlier map has changed a later one", seed)
			}
		}
	}
}

func TestKeysThatTakeTooMuchRoomAreHeldWithThoseBetween(t *testing.T) {
	t.Parallel()
	var prefixes [][]byte
	for i := range byte(span.MaxPrefixes) {
		prefixes = append(prefixes, slices.Repeat([]byte{'0' + i}, 4000))
	}
	all := span.Prefixes(prefixes...)
	if held := pb.HoldKeys(all); !held.Cover(all) || len(held.String()) > 2000 || held.Set().Contains([]byte("~")) {
		t.Errorf("got %v", held)
	}
}
