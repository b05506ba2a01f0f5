package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

// This is the row "twelve stores to a core" of lab/surge in simulated time, so its verdict does not depend on the machine.
// As there, the stores can just carry the first load, and are then offered eight times as much.
func TestTwelveStoresToACoreCarryTheirLoadAndOutliveASurge(t *testing.T) {
	const sharing, rate, oldest = 12, 100, 2 * time.Second
	for seed := uint64(1); seed <= 3; seed++ {
		runLoads(t, seed, func(r *loadRun) {
			c := &r.costs
			for _, cost := range []*time.Duration{&c.arrival, &c.request, &c.frame, &c.frameByte, &c.push} {
				*cost *= sharing
			}
			before, _ := summarize(r.offer(3, load{rate: rate}))
			r.offer(12, load{rate: 8 * rate, surge: true})
			after, _ := summarize(r.offer(5, load{rate: rate}))
			_, age := summarize(r.seconds)
			t.Logf("seed %d: %.0f and %.0f commit of %d a second, and the checkpoint is at most %s old", seed, before, after, rate, age)
			if age > oldest || before < 0.7*rate { // Those of the last quarter of a second are still under way.
				t.Errorf("seed %d: that is too little, or too old", seed)
			}
			if after < 0.5*rate {
				knownbug.Excuse(t, "An overload can hold the checkpoint for over two seconds", fmt.Sprintf("seed %d: the overload has outlasted its cause", seed))
			}
		})
	}
}
