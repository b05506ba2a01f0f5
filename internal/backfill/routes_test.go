package backfill

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A countingDirectory has ranges whose leader is their number plus one.
type countingDirectory struct {
	Directory
	ranges        int
	calls, listed atomic.Int64
}

func numberedRange(i int) span.Span {
	return span.Span{Start: fmt.Appendf(nil, "%05d", i), End: fmt.Appendf(nil, "%05d", i+1)}
}

func (d *countingDirectory) Ranges(_ context.Context, sp span.Span) (states []*pb.RangeState, _ error) {
	for i := range d.ranges {
		if r := numberedRange(i); r.Overlaps(sp) {
			states = append(states, &pb.RangeState{Range: &pb.Range{Start: r.Start, End: r.End}, Leader: uint64(i + 1)})
		}
	}
	d.calls.Add(1)
	d.listed.Add(int64(len(states)))
	return states, nil
}

func TestAFewLeadersThatHaveMovedDoNotHaveEveryRangeListedAgain(t *testing.T) {
	d := &countingDirectory{ranges: 5000}
	r, moved := newRoutes(d), []int{3, 2500, 2510, 4990}
	all := []span.Span{{Start: numberedRange(0).Start, End: numberedRange(d.ranges - 1).End}}
	for name, route := range map[string]func() uint64{
		"a scan": func() uint64 {
			found, _ := r.find(t.Context(), all)
			return found[0][moved[2]].Target
		},
		"a lookup": func() uint64 {
			stores, _ := r.leaders(t.Context(), len(moved), func(i int) []byte { return numberedRange(moved[i]).Start })
			return stores[2]
		},
	} {
		if _, err := r.find(t.Context(), all); err != nil {
			t.Fatal(err)
		}
		for _, i := range moved {
			r.forget(numberedRange(i))
		}
		d.calls.Store(0)
		d.listed.Store(0)
		if store := route(); store != uint64(moved[2]+1) || d.calls.Load() != 3 || d.listed.Load() != 13 {
			t.Errorf("%s found store %d, after %d calls that listed %d ranges", name, store, d.calls.Load(), d.listed.Load())
		}
	}
}
