package streamtest

import (
	"flag"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/publisher"
	"github.com/rangefeed/rangefeed/internal/store/recent"
)

var seeds = flag.Uint64("seeds", 200, "how many seeds the random test runs")

var shards = []shard{
	{},
	{},
	{partition: change.Partition{Index: 1, Of: 2}},
	{span: span.Span{Start: []byte("a\x00"), End: []byte("k")}},
}

func TestPromisesHoldUnderRandomSplitsMergesElectionsAndTinyLimits(t *testing.T) {
	runSeeds(t, false)
}

func TestPromisesHoldUnderRandomChurnWhenStoresRememberRecentChanges(t *testing.T) {
	runSeeds(t, true)
}

func runSeeds(t *testing.T, remember bool) {
	var total publisher.Counts
	ran := uint64(0)
	for seed := range *seeds {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			total = add(total, runSeed(t, seed, remember))
			ran++
		})
	}
	t.Logf("%+v", total)
	if ran >= 100 && min(total.Unscanned, total.Scans, total.Slices, total.Drops, total.TooOld) < ran/10 || remember && total.Recalled < ran {
		t.Errorf("some path hardly ran: %+v", total)
	}
}

func runSeed(t *testing.T, seed uint64, remember bool) publisher.Counts {
	rng := rand.New(rand.NewPCG(seed, 1))
	tiny := func(most int) int { return 1 + rng.IntN(1+rng.IntN(most)) }
	r := newRig(t, 3, publisher.Limits{BufferBytes: tiny(600), BufferEvents: 4 + tiny(100), FrameBytes: tiny(200),
		StepBytes: tiny(400), Scans: tiny(3), Slice: time.Duration(tiny(40)) * time.Millisecond})
	if remember {
		r.remember(recent.Limits{Segments: tiny(40), SegmentBytes: 200})
	}
	for range 2 {
		r.capture(shards[rng.IntN(len(shards))], 0)
	}
	busy := 1 + rng.IntN(4)
	for range 4000 {
		c := r.captures[rng.IntN(len(r.captures))]
		w := c.wires[rng.IntN(len(c.wires))]
		switch n := rng.IntN(1000); {
		case n < 100*busy:
			r.churn(rng)
		case n < 100*busy+2:
			w.connect()
		case n == 998 && seed%4 == 0:
			r.collect(r.now.Add(-time.Duration(rng.IntN(300)) * time.Millisecond))
		case n == 999 || c.tooOld != nil:
			if c.tooOld != nil && c.core.Checkpoint() >= r.horizon {
				t.Fatalf("refused at %d with the horizon at %d", c.core.Checkpoint(), r.horizon)
			}
			// A restart, from anywhere: also from above a lock that is yet to commit.
			r.stop(c)
			r.capture(c.shard, max(r.horizon, r.now.Add(-time.Duration(rng.IntN(500))*time.Millisecond)))
		case n%8 < 2 && len(w.frames) < 3:
			w.send(n%32 == 0)
		case n%8 < 4:
			w.receive()
		case n%8 == 4:
			w.request()
		case n%8 == 5:
			r.beginScan(w.store)
		case len(r.scans) > 0:
			r.finishScan(rng.IntN(len(r.scans)))
		}
	}
	r.heal()
	r.settle()
	for _, c := range r.captures {
		if c.tooOld == nil {
			r.catchUp(c)
		}
	}
	return r.total()
}
