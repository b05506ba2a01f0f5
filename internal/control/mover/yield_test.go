package mover

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rangefeed/rangefeed/internal/control/directory"
	"github.com/rangefeed/rangefeed/internal/control/placement"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestRepairSlowsDownWhileTheOracleShedsButGoesOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stores, tasks = 400, 1000
		var overloaded atomic.Bool
		var begun atomic.Int64
		overloaded.Store(true)
		m := New(Config{Overloaded: overloaded.Load, Roster: func() *pb.RosterRecord { return &pb.RosterRecord{Stores: make([]*pb.RosterRecord_Entry, stores)} }})
		var all sync.WaitGroup
		for range tasks {
			all.Go(func() {
				if m.yield(t.Context(), &placement.Task{Goal: placement.Goal{Voters: directory.NewCopyset(1, 2, 3)}}) == nil {
					begun.Add(1)
				}
			})
		}
		began := time.Now()
		if err := m.yield(t.Context(), &placement.Task{Goal: placement.Goal{Leader: 1}}); err != nil || time.Since(began) > 0 {
			t.Errorf("a hand-over has waited for %s: %v", time.Since(began), err)
		}
		time.Sleep(4 * time.Second)
		if n := begun.Load(); n < 3*stores/storesPerMove || n > 5*stores/storesPerMove {
			t.Errorf("%d moves have begun in four seconds of overload", n)
		}
		overloaded.Store(false)
		if time.Sleep(2 * planInterval); begun.Load() != tasks {
			t.Errorf("after the overload, only %d moves have begun", begun.Load())
		}
		all.Wait()
	})
}
