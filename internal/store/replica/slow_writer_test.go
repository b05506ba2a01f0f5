package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

// Its heartbeats wait behind its own prewrites, as those of TiKV's Go client do.
func TestATransactionThatStillTakesLocksInAnotherRangeIsNotRolledBack(t *testing.T) {
	if knownbug.Expected(t, "A very large transaction can be rolled back while it is still writing") {
		return
	}
	c := newRig(t, 3)
	c.split("m")
	c.lead("z", 2)
	writer := c.client()
	writer.ttl = 20 * time.Second
	writer.lock("a")
	for i := range 30 {
		c.run(time.Second)
		writer.lock(fmt.Sprint("z", i))
	}
	writer.commit("a", c.now())
}
