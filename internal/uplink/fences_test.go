package uplink

import (
	"testing"
	"time"
)

func TestABeatMayBeLaterInALargeCluster(t *testing.T) {
	const ms = time.Millisecond
	for stores, want := range map[int][2]time.Duration{3: {40 * ms, 150 * ms}, 100: {100 * ms, 150 * ms}, 400: {600 * ms, 600 * ms}, 5000: {time.Second, time.Second}} {
		if got := [2]time.Duration{boundSlack(0, stores), boundSlack(time.Hour, stores)}; got != want {
			t.Errorf("among %d stores, the bounds on a beat's delay are %v, want %v", stores, got, want)
		}
	}
}
