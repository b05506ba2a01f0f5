package node

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/rangefeed/rangefeed/internal/sleep"
)

// meanStallProbeGap costs a node about a thousandth of a core.
const meanStallProbeGap = 100 * time.Millisecond

// measureStalls wakes at random moments, and records how late it was. That is how long any other
// work would have waited then, whether the machine, its other programs or the node's own load took the time.
func (n *Node) measureStalls(ctx context.Context) {
	for {
		gap := rand.N(2 * meanStallProbeGap)
		due := time.Now().Add(gap)
		if !sleep.For(ctx, gap) {
			return
		}
		n.stalls.Observe(time.Since(due).Seconds())
	}
}
