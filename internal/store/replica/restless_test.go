package replica

import (
	"testing"
	"time"
)

// A client that may not know to retry its commit is not pushed for a second. That must
// not begin again on each store that gets the range.
func TestALockWhoseRangeKeepsMovingDoesNotHoldTheFeed(t *testing.T) {
	t.Parallel()
	c := newRig(t, 4)
	c.run(2 * time.Second)
	dead := c.client()
	dead.old = true
	dead.lock("k")
	spare := uint64(4)
	for began := c.oracle; c.oracle.Sub(began) < 4*time.Second; {
		from := map[uint64]uint64{4: 2, 2: 3, 3: 4}[spare] // A follower.
		c.move("k", from, spare)
		c.lead("k", spare)
		c.run(200 * time.Millisecond)
		if held := c.oracle.Sub(max(c.nodes[spare].resolved("k"), began)); held > 2*time.Second {
			t.Fatalf("the checkpoint has been held for %s", held)
		}
		spare = from
	}
}
