package scan

import (
	"sync/atomic"
	"testing"
	"time"
)

func TestLanesThatWorkAtOnceAreOwedForTheirCores(t *testing.T) {
	b := NewBudget()
	if b.Together(8, func() { time.Sleep(50 * time.Millisecond) }); b.extra.Load() != 0 {
		t.Errorf("lanes that only waited owe %s", time.Duration(b.extra.Load()))
	}
	var worked atomic.Int64
	began := time.Now()
	b.Together(8, func() {
		worked.Add(int64(work(func() {
			for start := time.Now(); time.Since(start) < 20*time.Millisecond; {
				continue
			}
		})))
	})
	// A step rests for as long as it took, and for the extra. It may work for half of the whole.
	if whole := 2*time.Since(began) + time.Duration(b.extra.Load()); 2*time.Duration(worked.Load()) > whole {
		t.Errorf("the lanes worked for %s of %s", time.Duration(worked.Load()), whole)
	}
}
