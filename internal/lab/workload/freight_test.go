package workload

import (
	"bytes"
	"encoding/json"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/lean"
)

func near(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	if math.Abs(got-want) > tolerance*want {
		t.Errorf("%s is %.4g, want %.4g", what, got, want)
	}
}

func TestTrafficHasItsStatedShape(t *testing.T) {
	const seconds = 10
	traffic := Traffic{Rate: 20_000}
	source := NewSource(traffic, 1, 0, 1)
	var commits, aborts, writes, deletes float64
	var sizes []int
	perKey := map[string]int{}
	for {
		at, txn := source.Next()
		if at > seconds*time.Second {
			break
		}
		if txn.Intent == lean.RollBack {
			aborts++
			continue
		}
		commits++
		for _, w := range txn.Writes {
			writes++
			if perKey[string(w.Key)]++; w.Delete {
				deletes++
			} else if sizes = append(sizes, len(w.Value)); len(sizes) < 1000 && !json.Valid(w.Value) {
				t.Fatalf("not JSON: %s", w.Value)
			}
		}
	}
	near(t, "commits a second", commits/seconds, 20_000, 0.01)
	near(t, "share of aborts", aborts/(commits+aborts), 0.01, 0.1)
	near(t, "writes per commit", writes/commits, 2, 0.01)
	near(t, "share of deletes", deletes/writes, 0.1, 0.05)
	total := 0
	for _, n := range sizes {
		total += n
	}
	near(t, "mean value", float64(total)/float64(len(sizes)), 250, 0.03)
	if slices.Max(sizes) < 4000 {
		t.Errorf("the largest value has %d bytes; where is the tail?", slices.Max(sizes))
	}
	near(t, "writes a second to the hottest key", float64(slices.Max(slices.Collect(maps.Values(perKey))))/seconds, 8, 0.25)
	if !strings.Contains(traffic.String(), "written 7 times a second") {
		t.Errorf("the description is %q", traffic)
	}
	for key, n := range perKey {
		if n > 1 && strings.HasPrefix(key, Tracks) {
			t.Fatalf("append-only key %s was written %d times", key, n)
		}
	}
}

func TestSkewedTrafficOffersTheHottestLoadItsRate(t *testing.T) {
	const seconds = 30
	for _, rate := range []int{1000, 20_000} {
		source := NewSource(Traffic{Rate: rate, Hottest: 100}, 1, 0, 1)
		perKey := map[string]float64{}
		var hot, pairs float64
		for at, txn := source.Next(); at < seconds*time.Second; at, txn = source.Next() {
			if !WritesHotLoad(txn.Writes) {
				continue
			}
			hot, pairs = hot+1, pairs-1
			for _, w := range txn.Writes {
				if hotLoads[string(w.Key)] {
					perKey[string(w.Key)]++
					pairs++
				}
			}
		}
		near(t, "writes a second to the hottest load", perKey[string(LoadOfRank(0))]/seconds, 100, 0.06)
		near(t, "share of hot transactions with two hot loads", pairs/hot, 0.5, 0.06)
		if perKey[string(LoadOfRank(HotLoads-1))] > perKey[string(LoadOfRank(0))]/3 {
			t.Errorf("the head is flat: %v", perKey)
		}
	}
}

func TestTheHotSpotMoves(t *testing.T) {
	s := NewSource(Traffic{Rate: 1000}, 1, 0, 1)
	for _, c := range []struct {
		at       time.Duration
		from, to string
	}{{0, "bid/00", "bid/01"}, {500 * time.Second, "bid/50", "bid/51"}} {
		for s.at = c.at; s.rand.IntN(1000) > 0; {
			if key := string(s.bid(0, 1)); key < c.from || key >= c.to {
				t.Fatalf("at %s a bid went to %s", c.at, key)
			}
		}
	}
}

func TestSourcesRepeatAndDiffer(t *testing.T) {
	first := func(index int) *lean.Txn {
		_, txn := NewSource(Traffic{Rate: 100, Wide: true}, 7, index, 2).Next()
		return txn
	}
	if !reflect.DeepEqual(first(0), first(0)) || reflect.DeepEqual(first(0), first(1)) {
		t.Error("a source must depend on its arguments, and on nothing else")
	}
	if keys := slices.CompactFunc(first(0).Writes, func(a, b lean.Write) bool { return bytes.Equal(a.Key, b.Key) }); len(keys) != WideWrites {
		t.Errorf("a wide transaction has %d distinct keys", len(keys))
	}
}

func TestBoundariesMakeTheRangesAskedFor(t *testing.T) {
	for _, n := range []int{1, 2, 7, 3000, 150_000} {
		keys := Boundaries(n)
		if !slices.IsSortedFunc(keys, bytes.Compare) || len(slices.CompactFunc(keys, bytes.Equal)) != n-1 {
			t.Errorf("%d ranges got %d boundaries, or unsorted ones", n, len(keys))
		}
	}
}
