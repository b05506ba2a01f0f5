package node

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

// All of these bytes are within the allowed rate, as a flood is for a node that is starved enough.
func TestBytesWithinTheCalmRateLetOtherGoroutinesRun(t *testing.T) {
	const readBytes = 512
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	c := newTurns().allowance
	var sinceOurTurn atomic.Int64
	var finished atomic.Bool
	var reader sync.WaitGroup
	defer reader.Wait()
	reader.Go(func() {
		defer finished.Store(true)
		for range allowedBurstBytes / readBytes {
			if !c.Allow(readBytes) {
				t.Error("a lone reader within the rate must wait for a turn")
			}
			sinceOurTurn.Add(readBytes)
		}
	})
	for done := false; !done; runtime.Gosched() {
		done = finished.Load()
		// Now and then the scheduler runs a goroutine twice before another.
		if bytes := sinceOurTurn.Swap(0); bytes > 4*roundBytes {
			t.Errorf("%d bytes were let in between two turns of another goroutine", bytes)
		}
	}
}
