package txn

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

func TestRecentWritesNeverUnderstateAKey(t *testing.T) {
	w, random := new(recentWrites), rand.New(rand.NewPCG(1, 2))
	latest := make([]timestamp.TS, 4*len(w))
	for i := range 4 * len(latest) {
		// Timestamps arrive only roughly in order.
		k, ts := random.IntN(len(latest)), timestamp.TS(1+i+random.IntN(len(latest)))
		w.add([]byte(strconv.Itoa(k)), ts)
		latest[k] = max(latest[k], ts)
	}
	for k, ts := range latest {
		if got := w.bound([]byte(strconv.Itoa(k))); got < ts {
			t.Fatalf("key %d was written at %d, but is bounded by %d", k, ts, got)
		}
	}
}
