package sequence

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

func TestDivideCutsAtRangesAndRefusesWhatExceedsALimit(t *testing.T) {
	for _, c := range []struct{ keys, perRange, valueBytes, parts int }{
		{5, 2, 1, 3},
		{MaxParts, 1, 1, MaxParts}, {MaxParts + 1, 1, 1, 0},
		{MaxWrites, 1000, 1, 1},
		{1, 1, MaxBytes - 12, 1}, {1, 1, MaxBytes - 11, 0}, {2, 1, MaxBytes - 12, 0},
	} {
		var mutations []*kvrpcpb.Mutation
		for i := range c.keys {
			mutations = append(mutations, &kvrpcpb.Mutation{Key: fmt.Appendf(nil, "%04d", i), Value: make([]byte, c.valueBytes)})
		}
		seen := -1
		parts, anchors := Divide(mutations, func([]byte) bool { seen++; return seen%c.perRange == 0 })
		if len(parts) != c.parts || len(anchors) != c.parts {
			t.Errorf("%+v: %d parts and %d anchors", c, len(parts), len(anchors))
		}
		for i, p := range parts {
			if p[0] != mutations[i*c.perRange] || string(anchors[i]) != string(p[0].Key) || len(p) != min(c.perRange, c.keys-i*c.perRange) {
				t.Errorf("%+v: part %d has %d keys from %q, and the anchor %q", c, i, len(p), p[0].Key, anchors[i])
			}
		}
	}
}

func TestDivideCutsARangesShareThatOnePartCannotHold(t *testing.T) {
	for _, c := range []struct{ keys, valueBytes, parts int }{
		{MaxWrites + 1, 1, 2}, {MaxParts * MaxWrites, 1, MaxParts}, {MaxParts*MaxWrites + 1, 1, 0},
		{6000, 1000, 50}, {MaxParts, 100 << 10, MaxParts}, {MaxParts + 1, 100 << 10, 0},
	} {
		var mutations []*kvrpcpb.Mutation
		for i, value := 0, make([]byte, c.valueBytes); i < c.keys; i++ {
			mutations = append(mutations, &kvrpcpb.Mutation{Key: fmt.Appendf(nil, "%05d", i), Value: value})
		}
		parts, _ := Divide(mutations, func([]byte) bool { return false })
		if len(parts) != c.parts || c.parts > 0 && !slices.Equal(slices.Concat(parts...), mutations) {
			t.Errorf("%+v: %d parts, or not all of its mutations in order", c, len(parts))
		}
	}
}

func TestASpareIsTakenOnceAndNotWhenItIsOldOrShed(t *testing.T) {
	var s Spares
	now := time.Now()
	s.Add(1, now)
	s.Add(2, now.Add(maxSpareAge))
	s.Add(timestamp.ShedFrom, now.Add(maxSpareAge))
	now = now.Add(maxSpareAge + 1)
	if first, second := s.Take(now), s.Take(now); first != 2 || second != 0 {
		t.Errorf("took %d and %d", first, second)
	}
}
