package replica

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/horizons"
)

func TestARestartOrAMoveRepeatsNoSweepAndForgetsNone(t *testing.T) {
	t.Parallel()
	c := newRig(t, 4)
	c.lead("k", 1)
	c.put("k")
	last := c.put("k")
	c.run(time.Second)
	c.nodes[1].collect(last)
	c.nodes[2].host.RaiseHorizon(horizons.Flat(last))
	c.must(c.nodes[2].host.NextSweep().Run()) // It is never finished.
	c.move("k", 3, 4)
	c.run(2 * saveInterval)
	for _, store := range []uint64{1, 2, 4} {
		n := c.nodes[store]
		n.restart()
		c.run(time.Second)
		n.collect(last)
		if swept := n.host.counts.SweptBytes > 0; swept != (store == 2) || len(n.versions("k")) != 1 {
			t.Errorf("store %d has the versions %v, and has swept: %t", store, n.versions("k"), swept)
		}
	}
}

func TestOnlyTheRangesThatHaveShrunkAreCompacted(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.split("m")
	for range 5 {
		c.put("a")
		c.put("z")
	}
	c.run(time.Second)
	n := c.nodes[1]
	n.collect(c.now())
	for i := range 10 { // The engine compacts by itself where writes go on.
		c.put(fmt.Sprint("a", i))
	}
	c.run(time.Second)
	if got, want := n.host.TakeWaste(3), boundsOf(n.replica("z").desc.Span()); !reflect.DeepEqual(got, want) || n.host.TakeWaste(3) != nil {
		t.Errorf("got %v, want %v once", got, want)
	}
}

func TestAFullStoreIsToldOfTheLeastGarbageAndOfAReplicaThatHasLeft(t *testing.T) {
	t.Parallel()
	c := newRig(t, 4)
	c.split("m")
	for i := range 40 {
		c.put(fmt.Sprint("a", i%39))
	}
	c.lead("z", 1)
	c.put("z")
	c.run(time.Second)
	n := c.nodes[3]
	want := slices.Concat(boundsOf(n.replica("a").desc.Span()), boundsOf(n.replica("z").desc.Span()))
	n.collect(c.now())
	c.move("z", 3, 4)
	c.until("the replica has left", func() bool { return n.host.counts.Destroyed > 0 })
	if got := n.host.TakeWaste(math.MaxUint64); !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
