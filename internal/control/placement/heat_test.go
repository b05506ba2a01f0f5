package placement

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/control/directory"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A furnace is a world with traffic. Its stores report as real ones do: every two seconds, with noise, only
// changes of a quarter, and nothing for a range that they have only just come to lead. A move takes as long as its bytes.
type furnace struct {
	*world
	random *rand.Rand
	// rates has the true requests a second of the ranges that have more than the background's.
	rates      map[uint64]float64
	background int // For each store.
	// indivisible ranges refuse to be split.
	indivisible map[uint64]bool
	ending      map[*Task]time.Time
	running     []*Task
	tasks       int
}

func newFurnace(t *testing.T, ranges, racks, background int) *furnace {
	f := &furnace{
		world: newZonedWorld(t, ranges, racks, 3), random: rand.New(rand.NewPCG(7, 7)), background: background,
		rates: map[uint64]float64{}, indivisible: map[uint64]bool{}, ending: map[*Task]time.Time{},
	}
	f.setSizes(func(int) uint64 { return 600e6 })
	for i := range f.stores {
		f.stores[i].UnlistedRate = background
	}
	return f
}

func (f *furnace) halve(r *directory.Range) {
	left := proto.CloneOf(r.State())
	depth, _ := strconv.Atoi(strings.TrimLeft(string(r.Start[min(len(r.Start), 8):]), "0"))
	end := 1 << 30
	if len(r.End) > 8 {
		end, _ = strconv.Atoi(strings.TrimLeft(string(r.End[8:]), "0"))
	}
	left.Range.Version, left.Bytes = r.Version+1, r.Bytes/2
	right := proto.CloneOf(left)
	left.Range.End = fmt.Appendf(nil, "%s/%010d", r.Start[:7], (depth+end)/2)
	right.Range.Id, right.Range.Start, right.Range.Pinned, right.RequestsPerSecond = f.dir.LastID()+1, left.Range.End, false, 0
	share := 0.3 + 0.4*f.random.Float64()
	f.rates[right.Range.Id], f.rates[r.Id] = f.rates[r.Id]*share, f.rates[r.Id]*(1-share)
	f.dir.Report(left, f.now)
	f.dir.Report(right, f.now)
}

func (f *furnace) second() {
	f.now = f.now.Add(time.Second)
	for id := uint64(1); id <= f.dir.LastID() && f.now.Unix()%2 == 0; id++ {
		if rate, r := f.rates[id], f.dir.ByID(id); rate > 0 {
			rate = max(0, rate+f.random.NormFloat64()*math.Sqrt(rate/2))
			if was := float64(r.Rate); math.Abs(rate-was) > 20+max(rate, was)/4 {
				f.change(r, func(s *pb.RangeState) { s.RequestsPerSecond = uint32(rate) })
			}
		}
	}
	f.running = slices.DeleteFunc(f.running, func(t *Task) bool {
		if f.now.Before(f.ending[t]) {
			return false
		}
		r := f.dir.ByID(t.Ranges[0].Id)
		var err error
		switch leader := r.Leader; {
		case t.Reason == SplitByLoad && f.indivisible[r.Id]:
			err = refuse("no key would halve the range")
		case t.Reason == SplitByLoad:
			f.halve(r)
		default:
			if f.carryOut(t); r.Leader != leader {
				f.change(r, func(s *pb.RangeState) { s.RequestsPerSecond = 0 })
			}
		}
		if f.planner.End(t, err); err == nil {
			f.tasks++
		}
		return true
	})
	f.planner.Observe(f.now, f.stores)
	for _, t := range append(f.planner.Upkeep(), f.planner.Balance()...) {
		f.running, f.ending[t] = append(f.running, t), f.now.Add(time.Duration(t.copies)*time.Second/(128<<20))
	}
}

// worst returns the busiest store's true load against the mean, by what it leads and by what it has replicas of.
func (f *furnace) worst() (led, carried float64) {
	leads, carries, total := make([]float64, len(f.stores)+1), make([]float64, len(f.stores)+1), 0.0
	for id, rate := range f.rates {
		r := f.dir.ByID(id)
		leads[r.Leader], total = leads[r.Leader]+rate, total+rate
		for _, store := range storesOf(r.Voters) {
			carries[store] += rate / directory.Replicas
		}
	}
	mean := total/float64(len(f.stores)) + float64(f.background)
	return (slices.Max(leads) + float64(f.background)) / mean, (slices.Max(carries) + float64(f.background)) / mean
}

func TestAHotTableSpreadsWithinTwoMinutesAndPlacementComesToRest(t *testing.T) {
	t.Parallel()
	type scene struct {
		racks, ranges, background int
		heat                      func(f *furnace)
	}
	one := func(rate float64) func(*furnace) { return func(f *furnace) { f.rates[100] = rate } }
	scenes := map[string]scene{
		"a new table among idle stores": {3, 1000, 0, one(8000)},
		"a table among busy stores":     {12, 3000, 1250, one(30_000)},
		"many warm ranges on one copyset": {12, 3000, 1250, func(f *furnace) {
			c, _ := f.dir.ByID(100).Copyset()
			for r := range f.dir.Overlapping(span.Span{}) {
				if own, _ := r.Copyset(); own == c {
					f.rates[r.Id] = 400
				}
			}
		}},
		"every range by Zipf's law": {12, 3000, 0, func(f *furnace) {
			for i, id := range f.random.Perm(3000) {
				f.rates[uint64(id+1)] = 7000 / float64(i+1)
			}
		}},
	}
	if *fullSize {
		scenes["a table at full size"] = scene{99, 150_000, 1250, one(100_000)}
	}
	for name, sc := range scenes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFurnace(t, sc.ranges, sc.racks, sc.background)
			sc.heat(f)
			f.moves, f.transfers = 0, 0
			var lastHot, lastTask int
			for second := 1; second <= 1200; second++ {
				tasks := f.tasks
				if f.second(); f.tasks > tasks {
					lastTask = second
				}
				if led, carried := f.worst(); max(led, carried) > 2 {
					lastHot = second
				}
			}
			t.Logf("within twice the mean after %d s, and at rest after %d s, with %d moves, %d transfers and %d ranges more", lastHot, lastTask, f.moves, f.transfers, f.dir.Len()-sc.ranges)
			if f.checkZones(3); lastHot == 0 || lastHot > 120 || lastTask > 600 {
				t.Error("it was never hot, took too long, or did not come to rest")
			}
		})
	}
}

func TestARangeThatCannotBeSplitIsNotPassedRound(t *testing.T) {
	t.Parallel()
	f := newFurnace(t, 1000, 6, 500)
	f.rates[100], f.indivisible[100] = 5000, true
	f.moves, f.transfers = 0, 0
	for range 600 {
		f.second()
	}
	if f.moves+f.transfers > 0 {
		t.Errorf("%d moves and %d transfers", f.moves, f.transfers)
	}
}
