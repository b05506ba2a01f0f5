package shed

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

// One store with a queue cannot make the oracle begin to shed. It should not keep it shedding either.
func TestOneHotStoreDoesNotKeepTheOracleSheddingAfterAFault(t *testing.T) {
	if knownbug.Expected(t, "Near its peak, a cluster with skewed keys may not calm after a store's fault", "are shed, and without that") {
		return
	}
	const perSecond = 40_000
	oneHot := func(store uint64) time.Duration {
		if store == 0 {
			return 60 * time.Millisecond
		}
		return 0
	}
	shedAfter := func(fault time.Duration) float64 {
		var l Limiter
		var now time.Duration
		offerFor(&l, &now, 10*time.Second, perSecond, oneHot)
		offerFor(&l, &now, fault, perSecond, func(uint64) time.Duration { return 100 * time.Millisecond })
		offerFor(&l, &now, 40*time.Second, perSecond, oneHot)
		return offerFor(&l, &now, 10*time.Second, perSecond, oneHot)
	}
	if without, with := shedAfter(0), shedAfter(500*time.Millisecond); with > without {
		t.Errorf("40 s after every store had a queue for half a second, %.0f%% are shed, and without that %.0f%%", 100*with, 100*without)
	}
}
