package pd

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestLargeScansTakeTurnsAndSmallOnesDoNotWaitForThem(t *testing.T) {
	s := newServer(Config{})
	begins := func(limit int32, patience time.Duration) (done func(), ok bool) {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		_, done, err := s.beginScan(ctx, limit)
		return done, err == nil
	}
	const unlimited, brief = 0, 10 * time.Millisecond
	endFirst, _ := begins(unlimited, time.Minute)
	if _, ok := begins(smallScanRanges+1, brief); ok {
		t.Error("two large scans are under way")
	}
	if _, ok := begins(smallScanRanges, brief); !ok {
		t.Error("a small scan waited")
	}
	endFirst()
	if _, ok := begins(unlimited, time.Minute); !ok {
		t.Error("the next large scan never began")
	}
}

func TestLookUpsThatWaitForARangeCostLittleHoweverManyTheyAre(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const flood, looksEach = 10_000, 10
		s := newServer(Config{})
		var looks atomic.Int64
		var all sync.WaitGroup
		for range flood {
			all.Go(func() { s.await(t.Context(), lookupPause, func() bool { return looks.Add(1) < 0 }) })
		}
		began := time.Now()
		if all.Wait(); looks.Load() > flood*looksEach || time.Since(began) != lookupWait {
			t.Errorf("%d look-ups have looked %d times in %s", flood, looks.Load(), time.Since(began))
		}
		reported := time.Now().Add(lookupWait / 2)
		if !s.await(t.Context(), lookupPause, func() bool { return time.Now().After(reported) }) || time.Since(reported) > lookupPause {
			t.Errorf("a lone look-up has ended %s after its range was reported", time.Since(reported))
		}
	})
}
