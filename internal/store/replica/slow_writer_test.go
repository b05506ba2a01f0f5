package replica

import (
	"fmt"
	"testing"
	"time"
)

// Its heartbeats wait behind its own prewrites, as those of TiKV's Go client do.
func TestATransactionThatStillTakesLocksInAnotherRangeIsNotRolledBack(t *testing.T) {
	t.Parallel()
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

func TestATransactionThatHasStoppedTakingLocksElsewhereIsRolledBack(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.split("m")
	c.lead("z", 2)
	writer := c.client()
	writer.ttl = 3 * time.Second
	writer.lock("a")
	for i := range 5 {
		c.run(time.Second)
		writer.lock(fmt.Sprint("z", i))
	}
	c.run(2900 * time.Millisecond)
	if c.nodes[1].locks() != 6 {
		t.Fatal("it was rolled back within three seconds of its last lock")
	}
	c.run(time.Second)
	if left := c.nodes[1].locks(); left > 0 {
		t.Fatalf("%d locks are left", left)
	}
}
