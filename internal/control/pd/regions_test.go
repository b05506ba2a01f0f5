package pd

import (
	"context"
	"testing"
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
