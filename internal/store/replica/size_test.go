package replica

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/horizons"
)

func TestTheSizesThatASplitHasGuessedAreMeasuredAfterARestartOrAMove(t *testing.T) {
	t.Parallel()
	c := newRig(t, 4)
	c.lead("k", 1)
	for i := 0; c.nodes[1].replica("k").table.Bytes < minRemeasuredBytes; i++ {
		c.put(fmt.Sprint("z", i, strings.Repeat("x", 4000)))
	}
	c.split("m")
	c.move("k", 3, 4)
	c.run(time.Second)
	c.nodes[2].restart()
	c.run(time.Second)
	for _, store := range []uint64{1, 2, 4} {
		n := c.nodes[store]
		if n.collect(0); n.replica("k").table.Bytes != 0 {
			t.Errorf("store %d counts %d bytes in the empty part", store, n.replica("k").table.Bytes)
		}
	}
	if got := c.nodes[2].replica("z").table.Bytes; got < minRemeasuredBytes {
		t.Errorf("after its restart, store 2 counts only %d bytes in the full part", got)
	}
}

func TestWhatIsWrittenWhileARangeIsMeasuredIsCounted(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.lead("k", 1)
	c.put("k")
	n := c.nodes[1]
	n.host.RaiseHorizon(horizons.Flat(n.replica("k").table.LastWrite))
	s := n.host.NextSweep()
	c.put(strings.Repeat("x", 4000))
	want := n.replica("k").table.Bytes
	for more := true; more; more = n.host.FinishSweep(s) {
		c.must(s.Run())
	}
	if got := n.replica("k").table.Bytes + n.host.counts.GarbageBytes; got != want {
		t.Errorf("it counts %d bytes of %d", got, want)
	}
}
