package backfill

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/internal/span"
)

// sweepInSimulatedTime reads each range in two calls. Store i takes 1 + i/stores for a call, and serves one at a time.
// It returns the time taken in units of the least possible, and the most that was ever left in spans and in bytes.
func sweepInSimulatedTime(t *testing.T, prefix string, ranges, stores int, leader func(i int) int) (slowness float64, spans, size int) {
	key := func(i int) []byte { return fmt.Appendf(nil, "%s%08d", prefix, i) }
	cost := func(store int) float64 { return 1 + float64(store)/float64(stores) }
	routes, leaders, work, total := make([]route, ranges), map[string]int{}, make([]float64, stores), 0.0
	for i := range routes {
		store := leader(i)
		routes[i], leaders[string(key(i+1))] = route{Span: span.Span{Start: key(i), End: key(i + 1)}, Target: uint64(store)}, store
		work[store], total = work[store]+2*cost(store), total+2*cost(store)
	}
	type call struct {
		piece *piece
		ends  float64
	}
	var calls []call
	var now float64
	plan, freeAt, read := newSweepPlan(span.Only(span.Span{Start: key(0), End: key(ranges)}), [][]route{routes}), make([]float64, stores), 0
	for !plan.left.Empty() {
		for plan.busy < maxSweepWidth {
			p := plan.take()
			if p == nil {
				break
			}
			store := leaders[string(p.rest.End)]
			freeAt[store] = max(freeAt[store], now) + cost(store)
			i, _ := slices.BinarySearchFunc(calls, freeAt[store], func(c call, ends float64) int { return cmp.Compare(c.ends, ends) })
			calls = slices.Insert(calls, i, call{p, freeAt[store]})
		}
		p, covers := calls[0].piece, calls[0].piece.rest
		if now, calls = calls[0].ends, calls[1:]; len(covers.Start) == len(covers.End) {
			covers.End = append(bytes.Clone(covers.Start), 'm')
		}
		if !plan.left.Contains(covers.Start) {
			t.Fatalf("%s is read twice", covers)
		}
		if plan.finish(p, covers) {
			read++
		}
		spans, size = max(spans, len(plan.left.Spans())), max(size, boundBytes(plan.left.Spans()...))
	}
	if read != 2*ranges {
		t.Fatalf("%d halves of %d ranges were read", read, ranges)
	}
	return now / max(slices.Max(work), total/maxSweepWidth), spans, size
}

func TestASweepOfAnySizeKeepsTheStoresBusyAndItsPositionSmall(t *testing.T) {
	for name, c := range map[string]struct {
		ranges, stores int
		leader         func(random *rand.Rand, i int) int
	}{
		"scattered":             {150_000, 400, func(r *rand.Rand, _ int) int { return r.IntN(400) }},
		"neighbours together":   {8000, 400, func(_ *rand.Rand, i int) int { return i / 20 }},
		"few stores and uneven": {4500, 12, func(r *rand.Rand, _ int) int { return min(r.IntN(12), r.IntN(12)) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(1, 1))
			slowness, spans, size := sweepInSimulatedTime(t, "invoice/", c.ranges, c.stores, func(i int) int { return c.leader(random, i) })
			if t.Logf("%.2f times the least time, %d spans, %d bytes", slowness, spans, size); slowness > 1.25 || spans > MaxOpenSpans {
				t.Fail()
			}
		})
	}
}

func TestASweepOfTheLongestKeysKeepsItsPositionSmall(t *testing.T) {
	const keyBytes = 4 << 10
	_, _, size := sweepInSimulatedTime(t, strings.Repeat("k", keyBytes-9), 200, 12, func(i int) int { return i % 12 })
	if size > MaxBoundBytes+2*keyBytes {
		t.Errorf("the bounds took %d bytes", size)
	}
}
