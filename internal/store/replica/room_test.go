package replica

import (
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

func TestALeaderWithRoomDoesNotFillAQuorumOfItsFollowers(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.put("old")
	c.lead("k", 1)
	setFull := func(store uint64, full bool) {
		for _, n := range c.running() {
			if n.host.peers.Self.Store == store {
				n.host.SetFull(full)
			}
		}
		c.run(time.Second)
	}
	refusesValues := func(when string) {
		t.Helper()
		refusals := c.call(c.client().prewrite("k")).(*kvrpcpb.PrewriteResponse).Errors
		if len(refusals) == 0 || !strings.Contains(refusals[0].Retryable, "nearly full") {
			t.Fatalf("%s, a value is answered with %v", when, refusals)
		}
	}
	setFull(2, true)
	c.put("k") // The others are a quorum, and control replaces the full store if it stops.

	begun := c.client().lock("begun")
	setFull(3, true)
	refusesValues("with both followers full")
	begun.commit("begun", c.now())
	c.delete("old")

	setFull(3, false)
	c.put("k")

	c.isolate(3)
	c.run(2 * time.Second)
	refusesValues("with one follower full and the other away")
}
