package frontier

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const keys = 40

func key(i int) []byte {
	if i == 0 || i == keys {
		return nil
	}
	return []byte{byte(i)}
}

func between(lo, hi int) span.Span { return span.Span{Start: key(lo), End: key(hi)} }

// naiveKey is the twin: one of these per key, and every operation a loop.
type naiveKey struct {
	ts        timestamp.TS
	claim     Claim
	following bool
}

func TestMatchesANaiveMapUnderRandomSplitsMergesAndReusedIDs(t *testing.T) {
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 0))
		first, last := 0, keys
		if seed%3 == 0 {
			first, last = 5, 30
		}
		f := New(between(first, last), 5)
		var twin [keys]naiveKey
		for k := range twin {
			twin[k].ts = 5
		}
		draw := func() (int, int) {
			lo := rng.IntN(keys)
			return lo, lo + 1 + rng.IntN(min(keys-lo, 1+rng.IntN(keys)))
		}
		for step := range 400 {
			lo, hi := draw()
			store, ts := 1+rng.Uint64N(4), timestamp.TS(step+rng.IntN(30))
			each := func(lo, hi int, do func(k *naiveKey, mine bool)) {
				for k := lo; k < hi; k++ {
					do(&twin[k], twin[k].claim.Store == store)
				}
			}
			switch op := rng.IntN(20); {
			case op < 4:
				c := Claim{between(lo, hi), store, rng.Uint64N(5), uint64(step/20) + rng.Uint64N(2), rng.Uint64N(3)}
				f.Claim(c)
				each(lo, hi, func(k *naiveKey, _ bool) {
					if c.Version > k.claim.Version || c.Version == k.claim.Version && c.Term >= k.claim.Term {
						k.claim, k.following = c, false
					}
				})
			case op < 10:
				f.Follow(store, between(lo, hi))
				each(lo, hi, func(k *naiveKey, mine bool) { k.following = k.following || mine })
			case op == 10:
				f.Unfollow(store, between(lo, hi), pb.Cause_CAUSE_NO_LEADER)
				each(lo, hi, func(k *naiveKey, mine bool) { k.following = k.following && !mine })
			case op == 11:
				f.Forget(store)
				each(0, keys, func(k *naiveKey, mine bool) { k.following = k.following && !mine })
			case op == 12:
				f.Forward(between(lo, hi), ts)
				each(lo, hi, func(k *naiveKey, _ bool) { k.ts = max(k.ts, ts) })
			default:
				w, lagging := &pb.Watermark{Ts: uint64(ts)}, ts
				if op < 16 {
					lagging = ts / 2
					w.Laggards = []*pb.Laggard{{Start: key(lo), End: key(hi), Resolved: uint64(lagging)}}
				}
				f.Watermark(store, w)
				for i := range twin {
					if k := &twin[i]; k.following && k.claim.Store == store && lo <= i && i < hi {
						k.ts = max(k.ts, lagging)
					} else if k.following && k.claim.Store == store {
						k.ts = max(k.ts, ts)
					}
				}
			}
			lo, hi = draw()
			all, part := timestamp.Max, timestamp.Max
			for i := first; i < last; i++ {
				got, want := f.At([]byte{byte(i)}), twin[i]
				if got.Resolved != want.ts || got.Following != want.following || got.Store != want.claim.Store ||
					want.following && want.ts > f.Promised(got.Store) {
					t.Fatalf("seed %d step %d: key %d is %+v, want %+v", seed, step, i, got, want)
				}
				if all = min(all, want.ts); lo <= i && i < hi {
					part = min(part, want.ts)
				}
			}
			summed := timestamp.Max
			for _, s := range f.Summary(3) {
				summed = min(summed, s.Oldest.Resolved)
			}
			if got := f.Oldest(between(lo, hi)).Resolved; f.Checkpoint() != all || summed != all || got != part {
				t.Fatalf("seed %d step %d: checkpoint %d, summary %d, want %d; of [%d,%d) %d, want %d",
					seed, step, f.Checkpoint(), summed, all, lo, hi, got, part)
			}
		}
	}
}

func lead(f *Frontier, c Claim) {
	f.Claim(c)
	f.Follow(c.Store, c.Span)
}

func TestASpanInHandOverIsMovedByNeitherStore(t *testing.T) {
	f := New(span.Span{}, 0)
	lead(f, Claim{Span: between(0, 9), Store: 2, Range: 1, Version: 2})
	lead(f, Claim{Span: between(9, keys), Store: 1, Range: 2, Version: 2, Term: 1})
	f.Watermark(1, &pb.Watermark{Ts: 10})
	f.Watermark(2, &pb.Watermark{Ts: 30})
	lead(f, Claim{Span: between(9, keys), Store: 2, Range: 2, Version: 2, Term: 2})
	f.Watermark(1, &pb.Watermark{Ts: 40})
	if got := f.Oldest(span.Span{}); got.Resolved != 10 || got.Range != 2 || got.Store != 2 {
		t.Fatalf("held by %+v, want range 2 on store 2 at 10", got)
	}
}

func TestMergesLeaveNoPiecesBehind(t *testing.T) {
	f := New(span.Span{}, 0)
	for i := range keys {
		lead(f, Claim{Span: between(i, i+1), Store: uint64(1 + i%3), Version: 1})
		f.Forward(between(i, i+1), timestamp.TS(i))
	}
	lead(f, Claim{Store: 1, Version: 2})
	f.Watermark(1, &pb.Watermark{Ts: 100})
	if f.pieces.Len() != 1 || len(f.oldest) != 1 {
		t.Fatalf("%d pieces and %d heap entries remain of one range", f.pieces.Len(), len(f.oldest))
	}
}

func harborline() (f *Frontier, stores uint64, bound func(int) []byte) {
	const ranges = 150_000
	f, stores = New(span.Span{}, 0), 400
	bound = func(i int) []byte {
		if i%ranges == 0 {
			return nil
		}
		return fmt.Appendf(nil, "load/%08d", i)
	}
	for i := range ranges {
		lead(f, Claim{Span: span.Span{Start: bound(i), End: bound(i + 1)}, Store: 1 + uint64(i)%stores, Version: 1})
	}
	for s := range stores {
		f.Watermark(1+s, &pb.Watermark{Ts: s})
	}
	return f, stores, bound
}

func BenchmarkWatermark(b *testing.B) {
	f, stores, _ := harborline()
	for w := (&pb.Watermark{Ts: stores}); b.Loop(); w.Ts++ {
		f.Watermark(1+w.GetTs()%stores, w)
	}
}

func BenchmarkOldestOfHalfTheKeys(b *testing.B) {
	f, _, bound := harborline()
	for sp := (span.Span{Start: bound(30_123), End: bound(105_123)}); b.Loop(); {
		f.Oldest(sp)
	}
}
