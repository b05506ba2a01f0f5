package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func (w *world) edit(id uint64, f func(*pb.StoreInfo)) {
	w.stores[id-1].StoreInfo = proto.CloneOf(w.stores[id-1].StoreInfo)
	f(w.stores[id-1].StoreInfo)
}

// label puts the racks, which are of one size, into so many zones in turn.
func (w *world) label(id uint64, rackSize, zones int) {
	w.edit(id, func(s *pb.StoreInfo) { s.Zone = fmt.Sprint("z", int(id-1)/rackSize%zones) })
}

// newZonedWorld has racks of four stores.
func newZonedWorld(t testing.TB, ranges, racks, zones int) *world {
	w := newWorld(t, ranges, slices.Repeat([]int{4}, racks)...)
	for _, s := range w.stores {
		w.label(s.Id, 4, zones)
	}
	w.settle()
	return w
}

func (w *world) inZone(zone string) (ids []uint64) {
	for _, s := range w.stores {
		if s.Zone == zone {
			ids = append(ids, s.Id)
		}
	}
	return ids
}

func (w *world) sum(ids []uint64, of func(id uint64) int) (n int) {
	for _, id := range ids {
		n += of(id)
	}
	return n
}

func (w *world) replicasOn(id uint64) int { return w.dir.Store(id).Replicas() }
func (w *world) leadersOn(id uint64) int  { return w.dir.Store(id).Leaders }

// checkZones fails unless each range has three voters that are up, in three racks and so many zones.
func (w *world) checkZones(want int) {
	w.t.Helper()
	for r := range w.dir.Overlapping(span.Span{}) {
		zones, racks := map[string]bool{}, map[string]bool{}
		for _, id := range storesOf(r.Voters) {
			zones[w.stores[id-1].Zone], racks[w.stores[id-1].Rack] = true, true
		}
		if len(zones) != want || len(racks) != 3 || r.VotersThat(w.up) != 3 {
			w.t.Fatalf("range %v is in the zones %v and the racks %v", r.Range, zones, racks)
		}
	}
}

func (w *world) run(d time.Duration) {
	for range d / time.Second {
		w.tick()
	}
}

func TestRelabellingMovesNothingUntilTheLastStoreAndThenLittleMoreThanItMust(t *testing.T) {
	t.Parallel()
	racks, ranges := 12, 9000
	if *fullSize {
		racks, ranges = 51, 150_000
	}
	w := newWorld(t, ranges, slices.Repeat([]int{8}, racks)...)
	w.settle()
	for _, s := range w.stores[1:] {
		w.label(s.Id, 8, 3)
	}
	if w.settle(); w.moves > 0 {
		t.Errorf("%d moves while a store had no zone", w.moves)
	}
	w.label(1, 8, 3)
	needed := 0
	for r := range w.dir.Overlapping(span.Span{}) {
		zones := map[string]bool{}
		for _, id := range storesOf(r.Voters) {
			zones[w.stores[id-1].Zone] = true
		}
		needed += 3 - len(zones)
	}
	w.settle()
	w.checkZones(3)
	if w.check(3, 15); needed < ranges/2 || w.moves > needed*3/2 {
		t.Errorf("%d moves, of which %d were needed", w.moves, needed)
	}
}

func TestALostZoneIsAwaitedHoweverLongAndHoweverItReturns(t *testing.T) {
	t.Parallel()
	w := newZonedWorld(t, 1500, 10, 3)
	zone := w.inZone("z0")
	held := w.sum(zone, w.replicasOn)
	w.moves = 0
	w.set(false, zone[1:]...) // One store lives on.
	w.run(20 * time.Minute)
	for _, id := range zone[1 : len(zone)-1] {
		w.set(true, id)
		w.run(15 * time.Second)
	}
	if last := zone[len(zone)-1]; w.moves > 0 || w.replicasOn(last) == 0 {
		t.Errorf("the outage cost %d moves", w.moves)
	}
	w.run(DefaultLatestRepair)
	w.settle()
	if w.checkZones(3); w.sum(zone, w.replicasOn) != held {
		t.Error("the store that never returned was not replaced within its zone")
	}
}

func TestAStoreOrARackIsRepairedWithinItsZoneAndAFourthZoneInTheOthers(t *testing.T) {
	t.Parallel()
	w := newZonedWorld(t, 1500, 9, 3)
	w.set(false, 1, 2, 3, 4)
	w.settle()
	w.set(false, 5)
	w.settle()
	w.checkZones(3)

	w = newZonedWorld(t, 1500, 8, 4)
	w.set(false, w.inZone("z2")...)
	w.settle()
	w.checkZones(3)
}

func TestOnlyAnOrderRepairsIntoTwoZones(t *testing.T) {
	t.Parallel()
	w := newZonedWorld(t, 1500, 9, 3)
	zone := w.inZone("z1")
	w.set(false, zone...)
	for _, id := range zone { // As by `store lost --zone`.
		w.edit(id, func(s *pb.StoreInfo) { s.State, s.Lost = pb.StoreInfo_STATE_DISPLACED, true })
	}
	if w.settle(); w.moves > 0 {
		t.Errorf("%d moves without an order", w.moves)
	}
	w.planner.Obey(&pb.PlacementOrders{WithoutZones: []string{"z1"}})
	w.settle()
	w.checkZones(2)

	w.planner.Obey(nil)
	for i := range 3 {
		w.add(4, fmt.Sprint("new", i))
	}
	for _, id := range w.inZone("") {
		w.edit(id, func(s *pb.StoreInfo) { s.Zone = "z3" })
	}
	w.settle()
	w.checkZones(3)
}

func TestAnOperatorCannotMoveTwoReplicasIntoOneZone(t *testing.T) {
	t.Parallel()
	w := newZonedWorld(t, 30, 6, 3)
	moved := 0
	for _, r := range slices.Collect(w.dir.Overlapping(span.Span{})) {
		for to := range uint64(len(w.stores) + 1) {
			if task, err := w.planner.Move(r, 0, to); err == nil {
				w.carryOut(task)
				w.checkZones(3)
				moved++
			}
		}
	}
	if moved == 0 {
		t.Error("no move was allowed")
	}
}

// fillDisks gives each store a disk of that size, which holds its ranges and nothing else. It returns the fullest's share.
func (w *world) fillDisks(size uint64) (fullest float64) {
	for i := range w.stores {
		s := &w.stores[i]
		s.UsedBytes = uint64(w.dir.Store(s.Id).Bytes)
		s.FreeBytes = size - s.UsedBytes
		s.RoomBytes = s.FreeBytes - min(s.FreeBytes, size/500)
		fullest = max(fullest, float64(s.UsedBytes)/float64(size))
	}
	return fullest
}

func TestNoRepairFillsADiskBeyond85Percent(t *testing.T) {
	t.Parallel()
	w := newZonedWorld(t, 1800, 9, 3)
	w.setSizes(func(int) uint64 { return 600e6 })
	const size = 125e9 // 72% full.
	w.set(false, w.inZone("z0")...)
	w.planner.Obey(&pb.PlacementOrders{WithoutZones: []string{"z0"}})
	var fullest float64
	for range 500 {
		fullest = max(fullest, w.fillDisks(size))
		w.tick()
	}
	if fullest > 0.85 || fullest < 0.84 || w.planner.WhyNoRepair() == "" {
		t.Errorf("the fullest disk reached %.1f%%, and control says %q", 100*fullest, w.planner.WhyNoRepair())
	}
}

func TestRepairIntoTwoRacksStopsAt60PercentUntilTheThirdIsGivenUp(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 300, 2, 2, 2)
	w.setSizes(func(int) uint64 { return 10e6 })
	const size = 3e9 // Half full.
	w.set(false, 1, 2)
	for _, want := range []float64{0.6, 0.75} {
		for range 200 {
			w.fillDisks(size)
			w.tick()
		}
		if fullest := w.fillDisks(size); fullest > want+0.03 || fullest < want-0.01 {
			t.Errorf("the fullest disk is at %.0f%%, and not at %.0f%%", 100*fullest, 100*want)
		}
		for id := range uint64(2) {
			w.edit(id+1, func(s *pb.StoreInfo) { s.State, s.Lost = pb.StoreInfo_STATE_DISPLACED, true })
		}
	}
}

func TestRepairCanBePausedAndSlowed(t *testing.T) {
	t.Parallel()
	const rangeBytes, rate, seconds = 100e6, 50e6, 100
	w := newWorld(t, 900, 3, 3, 3)
	w.setSizes(func(int) uint64 { return rangeBytes })
	w.settle()
	w.planner.Obey(&pb.PlacementOrders{Paused: true})
	w.set(false, 1)
	if w.run(10 * time.Minute); w.moves > 0 || w.planner.WhyNoRepair() == "" {
		t.Errorf("%d moves during a pause, and control says %q", w.moves, w.planner.WhyNoRepair())
	}
	if task, err := w.planner.Move(w.dir.Store(1).Ranges[0], 1, 0); err != nil || !w.planner.Begin(task) {
		t.Errorf("an operator's own move must wait: %v", err)
	} else {
		w.planner.End(task, nil)
	}
	w.planner.Obey(&pb.PlacementOrders{BytesPerSecond: rate})
	if w.run(seconds * time.Second); w.moves < rate*seconds/rangeBytes-2 || w.moves > rate*seconds/rangeBytes+2 {
		t.Errorf("%d moves in %d seconds", w.moves, seconds)
	}
	w.planner.Obey(nil)
	if w.run(time.Minute); w.replicasOn(1) > 0 {
		t.Error("repair has not resumed")
	}
}

func TestAnEvacuatedZoneLeadsNothingAndKeepsItsReplicas(t *testing.T) {
	t.Parallel()
	w := newZonedWorld(t, 900, 6, 3)
	zone := w.inZone("z0")
	w.planner.Obey(&pb.PlacementOrders{EvacuatedZones: []string{"z0"}})
	if w.settle(); w.sum(zone, w.leadersOn) > 0 || w.moves > 0 {
		t.Errorf("it leads %d ranges after %d moves", w.sum(zone, w.leadersOn), w.moves)
	}
	w.set(false, zone[0])
	w.settle()
	if w.checkZones(3); w.sum(zone, w.leadersOn) > 0 {
		t.Error("repair has given it leaders")
	}
	w.planner.Obey(nil)
	if w.settle(); w.sum(zone, w.leadersOn) < 250 {
		t.Errorf("afterwards it leads only %d ranges", w.sum(zone, w.leadersOn))
	}
}

// opinions returns the stats of stores that think so of those with which they share ranges.
func (w *world) opinions(of func(store, peer uint64) *pb.PeerStats) map[uint64]*pb.StoreStats {
	stats, known := map[uint64]*pb.StoreStats{}, map[link]bool{}
	for _, s := range w.stores {
		stats[s.Id] = &pb.StoreStats{}
	}
	for _, c := range w.dir.Copysets() {
		for _, id := range c {
			for _, peer := range c {
				if peer != id && !known[link{id, peer}] {
					said := of(id, peer)
					said.StoreId, known[link{id, peer}], stats[id].Peers = peer, true, append(stats[id].Peers, said)
				}
			}
		}
	}
	return stats
}

func TestAZoneOfOverAThirdLosesAllItsLeadersWithinAMinuteIfItIsSlowOrCutOff(t *testing.T) {
	t.Parallel()
	for name, cutOff := range map[string]bool{"slow": false, "cut off": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newZonedWorld(t, 9000, 13, 3)
			zone := w.inZone("z0")
			in := func(id uint64) bool { return slices.Contains(zone, id) }
			const stray = 5
			stats := w.opinions(func(store, peer uint64) *pb.PeerStats {
				return &pb.PeerStats{Slow: !cutOff && in(peer) || peer == stray, Suspected: cutOff && in(store) != in(peer)}
			})
			j := Judge{Rack: func(id uint64) string { return w.stores[id-1].Rack }, Zone: func(id uint64) string { return w.stores[id-1].Zone }}
			for range 30 {
				hear(&j, w.now, stats)
				for i, s := range w.stores {
					if w.stores[i].Slow, w.stores[i].SlowSince = j.Slow(s.Id), j.SlowSince(s.Id, w.now); j.Slow(s.Id) && !in(s.Id) && s.Id != stray {
						t.Fatalf("store %d of a sound zone is slow", s.Id)
					}
				}
				w.tick()
				if moved := w.evacuate(); moved > 1000 {
					t.Errorf("%d leaders moved at once", moved)
				}
			}
			if led := w.sum(zone, w.leadersOn); led > 0 {
				t.Errorf("the zone still leads %d ranges", led)
			}
		})
	}
}

func TestOneZoneAndAFewStraysAreOneFailure(t *testing.T) {
	t.Parallel()
	w := newZonedWorld(t, 1, 7, 3)
	zone, other := w.inZone("z0"), w.inZone("z1")
	all := slices.Concat(zone, other, w.inZone("z2"))
	layout := LayoutOf(w.stores)
	if !layout.OneFailure(slices.Concat(zone, other[:2]), all) || layout.OneFailure(slices.Concat(zone, other[:3]), all) {
		t.Error("of 28 stores, a zone and two others are one failure, and a zone and three are not")
	}
}

func TestTheFirstRangeIsInThreeZones(t *testing.T) {
	t.Parallel()
	w := newZonedWorld(t, 1, 6, 2)
	w.edit(24, func(s *pb.StoreInfo) { s.Zone = "z2" })
	if voters := storesOf(FirstRange(w.now, w.stores).Voters); !slices.Equal(voters, []uint64{1, 5, 24}) {
		t.Errorf("it is on %v", voters)
	}
}
