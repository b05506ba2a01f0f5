package mover

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAScatterMakesMoreMovesAtOnceOnlyWhileTheyAreQuick(t *testing.T) {
	const stores = 400
	for took, want := range map[time.Duration]int64{quickMove / 2: stores, 2 * quickMove: stores / (stores / fewMoves)} {
		synctest.Test(t, func(t *testing.T) {
			c := newCrowd(stores)
			var moving atomic.Int64
			var all sync.WaitGroup
			for range 10 * stores {
				all.Go(func() {
					leave, err := c.enter(t.Context())
					if err != nil {
						t.Error(err)
						return
					}
					moving.Add(1)
					time.Sleep(took)
					moving.Add(-1)
					leave()
				})
			}
			if time.Sleep(5*took + took/2); moving.Load() != want {
				t.Errorf("%d moves of %s are under way, want %d", moving.Load(), took, want)
			}
			all.Wait()
		})
	}
}
