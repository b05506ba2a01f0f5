package placement

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/proto/pb"
)

var fullSize = flag.Bool("full-size", false, "time moves among 400 stores and 150,000 ranges")

func (w *world) setSizes(bytes func(i int) uint64) {
	for i, r := range slices.Collect(w.dir.Overlapping(span.Span{})) {
		w.change(r, func(s *pb.RangeState) { s.Bytes = bytes(i) })
	}
}

// settleInTime is like settle, but a move takes as long as its bytes do. Each store shares its rate among its
// moves, and no one move is faster than half of that. It returns how long it took until done was true.
func (w *world) settleInTime(done func() bool) (took time.Duration) {
	const storeRate = 100e6
	began, left := w.now, map[*Task]float64{}
	var running []*Task
	w.moves, w.transfers = 0, 0
	for quiet := 0; quiet < 600; quiet++ {
		w.now = w.now.Add(time.Second)
		for _, t := range running {
			sharers := 2
			for _, c := range t.charges {
				sharers = max(sharers, w.planner.at(c.store).moves)
			}
			left[t] -= storeRate / float64(sharers)
		}
		running = slices.DeleteFunc(running, func(t *Task) bool {
			if quiet = 0; left[t] <= 0 {
				w.carryOut(t)
				w.planner.End(t, nil)
			}
			return left[t] <= 0
		})
		w.planner.Observe(w.now, w.stores)
		for _, t := range append(w.planner.Upkeep(), w.planner.Balance()...) {
			running = append(running, t)
			for _, c := range t.charges[:len(t.charges)-1] { // The last is the sender's.
				left[t] += float64(c.bytes)
			}
		}
		if took == 0 && done() {
			took = w.now.Sub(began)
		} else if w.now.Sub(began) > 24*time.Hour {
			w.t.Fatalf("still busy after %d moves", w.moves)
		}
	}
	return took
}

func TestFullStoresAreReplacedAndFilledWithFewNeedlessMoves(t *testing.T) {
	t.Parallel()
	racks, perStore := 8, 150
	if *fullSize {
		racks, perStore = 50, 1125
	}
	last := uint64(8 * racks)
	ids := func(from, to uint64) (all []uint64) {
		for id := from; id <= to; id++ {
			all = append(all, id)
		}
		return all
	}
	for _, c := range []struct {
		name           string
		change         func(*world)
		emptied, added []uint64
		percent        int // The most moves, against the replicas that those stores had or get.
	}{
		{"a lost store", func(w *world) { w.set(false, 7) }, ids(7, 7), nil, 125},
		{"a lost rack", func(w *world) { w.set(false, ids(9, 16)...) }, ids(9, 16), nil, 125},
		{"a drained store", func(w *world) {
			w.stores[6].StoreInfo = &pb.StoreInfo{Id: 7, Rack: "0", State: pb.StoreInfo_STATE_DRAINING}
		}, ids(7, 7), nil, 125},
		{"a wiped store", func(w *world) {
			w.set(false, 7)
			w.stores[6].StoreInfo = &pb.StoreInfo{Id: 7, State: pb.StoreInfo_STATE_GONE}
			w.add(1, "0")
		}, ids(7, 7), ids(last+1, last+1), 125},
		{"an added store", func(w *world) { w.add(1, "7") }, nil, ids(last+1, last+1), 125},
		{"an added rack", func(w *world) { w.add(8, "new") }, nil, ids(last+1, last+8), 135},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 8*racks*perStore/3, slices.Repeat([]int{8}, racks)...)
			w.settle()
			w.setSizes(func(int) uint64 { return 600e6 })
			held := func(stores []uint64) (s spread) {
				for _, id := range stores {
					s.add(len(w.dir.Store(id).Ranges))
				}
				return s
			}
			needed := held(c.emptied).sum
			c.change(w)
			took := w.settleInTime(func() bool {
				return held(c.emptied).sum == 0 && (c.added == nil || held(c.added).least >= perStore*2/3)
			})
			needed += held(c.added).sum
			all := held(slices.DeleteFunc(ids(1, uint64(len(w.stores))), func(id uint64) bool { return slices.Contains(c.emptied, id) }))
			var peers spread
			for _, n := range w.dir.Peers() {
				peers.add(n)
			}
			t.Logf("done after %s; %d moves for %d replicas; stores have %d to %d, and %d peers on average and %d at most", took, w.moves, needed, all.least, all.most, peers.sum/peers.n, peers.most)
			if took == 0 || 100*w.moves > c.percent*needed {
				t.Error("it did not finish, or made too many moves")
			}
		})
	}
}
