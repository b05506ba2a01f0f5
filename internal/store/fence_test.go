package store

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

func TestQuietStoresDriftIntoStepFromAnyStart(t *testing.T) {
	interval := fenceInterval(0, true, 8, 12)
	for offset := time.Duration(0); offset < interval; offset += time.Millisecond {
		at := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).Add(offset)
		for range 10 {
			at = at.Add(interval - lateness(timestamp.At(at), interval)/2)
		}
		if phase := time.Duration(at.UnixNano()) % interval; min(phase, interval-phase) > 2*time.Millisecond {
			t.Errorf("from %s, fences still come %s into each %s", offset, phase, interval)
		}
	}
}
