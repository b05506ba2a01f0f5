package scan

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAllLanesOfAStepAreOwedForTheirCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(3))
	expectShareOfACore(t, 0.5)
	runtime.GOMAXPROCS(4)
	expectShareOfACore(t, 1)
}

// The clock is simulated, so only rests take time, while the work is real.
func expectShareOfACore(t *testing.T, share float64) {
	synctest.Test(t, func(t *testing.T) {
		b, began := NewBudget(), time.Now()
		var worked atomic.Int64
		spin := func() {
			own, last := time.Duration(0), coreTime()
			for ; own < 5*time.Millisecond; own = coreTime() - last {
				continue
			}
			worked.Add(int64(min(own, maxRest)))
		}
		for _, step := range []func(){func() { b.Together(8, spin) }, func() {}} {
			if err := b.Gentle(t.Context(), step); err != nil {
				t.Fatal(err)
			}
		}
		if rested, owed := time.Since(began), time.Duration(float64(worked.Load())/share); rested < owed-minRest {
			t.Errorf("the next step began after %s, and %s were owed", rested, owed)
		}
	})
}

func TestStepsThatWaitForTheDiskOverlapAndOweNoRestForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rounds, wait = 5, time.Minute
		b, began := NewBudget(), time.Now()
		var steps sync.WaitGroup
		for range rounds * maxGentleSteps {
			steps.Go(func() { _ = b.Gentle(t.Context(), func() { b.Together(8, func() { time.Sleep(wait) }) }) })
		}
		if steps.Wait(); time.Since(began).Truncate(time.Second) != rounds*wait {
			t.Errorf("%d rounds of steps that each wait for %s took %s", rounds, wait, time.Since(began))
		}
	})
}
