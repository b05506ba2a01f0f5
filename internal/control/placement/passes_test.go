package placement

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// BenchmarkAPass times the planner among 396 stores and 150,000 ranges, whose disks begin 72% full. Its moves never end.
func BenchmarkAPass(b *testing.B) {
	const diskBytes = 950e9
	w := newZonedWorld(b, 150_000, 99, 3)
	w.setSizes(func(int) uint64 { return 600e6 })
	w.fillDisks(diskBytes)
	for _, scene := range []struct {
		name   string
		change func()
	}{
		{"all is well", func() {}},
		{"two racks are repaired", func() { w.set(false, 1, 2, 3, 4, 13, 14, 15, 16) }},
		{"a zone is awaited", func() { w.set(false, w.inZone("z0")...) }},
		{"it is repaired in two zones", func() { w.planner.Obey(&pb.PlacementOrders{WithoutZones: []string{"z0"}}) }},
		{"no disk has room for that", func() { w.fillDisks(795e9) }},
	} {
		for _, t := range w.planner.running {
			w.planner.End(t, nil)
		}
		scene.change()
		w.now = w.now.Add(time.Hour)
		b.Run(scene.name, func(b *testing.B) {
			for b.Loop() {
				w.now = w.now.Add(100 * time.Millisecond)
				w.planner.Observe(w.now, w.stores)
				w.planner.Upkeep()
				w.planner.Balance()
			}
		})
	}
}
