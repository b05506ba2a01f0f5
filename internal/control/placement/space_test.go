package placement

import (
	"math"
	"slices"
	"testing"
	"time"
)

// disks gives a world's stores disks, which get the space of a replica back a minute after it has left.
type disks struct {
	*world
	capacities []uint64
	past       [][]int // What each has held, in each of the last seconds.
	everShort  bool
}

func (w *world) withDisks(capacities ...uint64) *disks {
	return &disks{world: w, capacities: capacities, past: make([][]int, len(capacities))}
}

func (d *disks) run(seconds int) {
	d.moves = 0
	for range seconds {
		for i, capacity := range d.capacities {
			d.past[i] = append(d.past[i][max(len(d.past[i])-60, 0):], d.dir.Store(uint64(i+1)).Bytes)
			s := &d.stores[i]
			s.UsedBytes = uint64(slices.Max(d.past[i]))
			s.RoomBytes = capacity - min(capacity, s.UsedBytes)
			s.ShortOfRoom, s.Full = s.RoomBytes == 0, s.RoomBytes == 0
			d.everShort = d.everShort || s.Full
		}
		d.tick()
	}
}

func (d *disks) fill(id int) float64 {
	return float64(d.dir.Store(uint64(id)).Bytes) / float64(d.capacities[id-1])
}

func TestAFullStoreWithNoMoreReplicasThanOthersIsRelieved(t *testing.T) {
	w := newWorld(t, 30, 2, 2, 2)
	w.settle()
	w.setSizes(func(int) uint64 { return 1e6 })
	d := w.withDisks(15e6, 1e9, 1e9, 1e9, 1e9, 1e9)
	if d.run(300); d.fill(1) > 0.75 || d.fill(1) < 0.5 || w.stores[0].Full {
		t.Errorf("after %d moves it is %.0f%% full", w.moves, 100*d.fill(1))
	}
	if d.run(1000); w.moves > 0 {
		t.Errorf("there were %d more moves", w.moves)
	}
}

// Something else has filled its disk, so its own bytes give no sign.
func TestAFullStoreIsRelievedThoughItsRangesAreEmpty(t *testing.T) {
	w := newWorld(t, 30, 2, 2, 2)
	w.settle()
	w.fill(1)
	if w.settle(); w.dir.Store(1).Replicas() > 0 {
		t.Errorf("after %d moves it keeps %d replicas, although its rack has room", w.moves, w.dir.Store(1).Replicas())
	}
}

func TestASmallDiskDoesNotFillWhileOthersHaveRoom(t *testing.T) {
	t.Parallel()
	for _, perRack := range []int{2, 10} { // The larger cluster may not use every copyset.
		w := newWorld(t, 100*perRack, perRack, perRack, perRack)
		d := w.withDisks(append([]uint64{10e9}, slices.Repeat([]uint64{150e9}, 3*perRack-1)...)...)
		for size := uint64(0); size <= 600e6; size += 10e6 {
			w.setSizes(func(int) uint64 { return size })
			d.run(20)
		}
		if d.run(600); d.everShort || d.fill(1) < 0.3 {
			t.Errorf("short of room: %t; in the end it is %.0f%% full", d.everShort, 100*d.fill(1))
		}
		if d.run(600); w.moves > 0 {
			t.Errorf("there were %d more moves once nothing grew", w.moves)
		}
	}
}

// Its first replicas reach the directory before it reports their bytes, so for a moment they seem to take no space.
func TestASmallDiskDoesNotFillThoughItsReportWasLate(t *testing.T) {
	w := newWorld(t, 30, 2, 2, 2)
	w.settle()
	d := w.withDisks(1e9, 1e12, 1e12, 1e12, 1e12, 1e12)
	d.run(10)
	w.stores[0].UsedBytes = 1e6
	for size := uint64(10e6); size <= 100e6; size += 1e6 {
		w.setSizes(func(int) uint64 { return size })
		w.tick()
		d.run(4)
	}
	if d.everShort {
		t.Errorf("it ran short of room, and is now %.0f%% full", 100*d.fill(1))
	}
}

func TestASnapshotOnItsWayDoesNotMakeTheNextOneLookSmall(t *testing.T) {
	s := &store{bytes: 400e6}
	s.observe(Store{UsedBytes: 1e6, RoomBytes: 999e6}, s.bytes, time.Second)
	if fill := s.fill(700e6); fill <= easyFill {
		t.Errorf("700 MB more would fill %.0f%% of 1 GB", 100*fill)
	}
}

func TestARangeThatWouldCrowdASmallDiskDoesNotGoToAndFro(t *testing.T) {
	w := newWorld(t, 8, 2, 1, 1)
	w.setSizes(func(int) uint64 { return 600e6 })
	d := w.withDisks(700e6, 1e12, 1e12, 1e12)
	if d.run(2000); w.moves != 4 || d.fill(1) > 0 {
		t.Errorf("after %d moves it is %.0f%% full", w.moves, 100*d.fill(1))
	}
}

func TestStoresWithEqualCountsAreEvenedOutByBytes(t *testing.T) {
	w := newWorld(t, 200, 2, 2, 2)
	w.settle()
	w.setSizes(func(i int) uint64 {
		if w.dir.ByID(uint64(i + 1)).VoterOn(1) {
			return 600e6
		}
		return 1e6
	})
	w.settle()
	if a, b := w.dir.Store(1).Bytes, w.dir.Store(2).Bytes; a > b*3/2 || w.moves > 50 {
		t.Errorf("after %d moves, the stores of a rack have %d and %d bytes", w.moves, a, b)
	}
}

func TestALargeStoreMayRebootWithoutBeingReplaced(t *testing.T) {
	for _, c := range []struct {
		cfg        Config
		rangeBytes uint64
		wait       time.Duration
	}{{Config{}, 600e6, 5 * time.Minute}, {Config{}, 1e6, 20 * time.Second}, {Config{RepairAfter: time.Minute}, 600e6, time.Minute}} {
		w := newWorld(t, 40, 2, 2, 2)
		w.planner = New(c.cfg, w.dir)
		w.setSizes(func(int) uint64 { return c.rangeBytes })
		w.settle()
		began := w.now
		w.set(false, 1)
		for w.moves = 0; w.moves == 0 && w.now.Sub(began) < time.Hour; {
			w.tick()
		}
		if got := w.now.Sub(began); got != c.wait {
			t.Errorf("with %+v, repair began after %s", c, got)
		}
	}
}

// Each move leaves garbage on the giver, and sets off compactions on the taker. So does the fault that begins it all.
func TestPlacementDoesNotAnswerPassingBytesWithMoves(t *testing.T) {
	t.Parallel()
	const rangeBytes, capacity, reserve = 3e6, 1.2e9, 0.15e9
	w := newWorld(t, 1000, 4, 4, 4)
	w.setSizes(func(int) uint64 { return rangeBytes })
	w.settle()
	w.moves = 0
	passing, held := make([]float64, len(w.stores)), make([]float64, len(w.stores))
	for second := range 600 {
		for i := range w.stores {
			s, bytes := &w.stores[i], float64(w.dir.Store(uint64(i+1)).Bytes)
			switch {
			case second == 10 && i < 2:
				passing[i] = 0.7e9
			case second > 0:
				passing[i] = 0.95*passing[i] + 10*math.Abs(bytes-held[i])
			}
			held[i] = bytes
			s.UsedBytes, s.PassingBytes, s.RoomBytes = uint64(bytes+passing[i]), uint64(passing[i]), uint64(max(capacity-bytes, 0))
			s.ShortOfRoom, s.Full = s.UsedBytes > capacity, s.UsedBytes > capacity+reserve
		}
		w.tick()
	}
	if w.moves > 0 {
		t.Errorf("there were %d moves in a cluster that was even", w.moves)
	}
}
