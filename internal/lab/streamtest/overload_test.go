package streamtest

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/store/publisher"
	"github.com/rangefeed/rangefeed/internal/store/recent"
)

var ampleMemory = recent.Limits{Segments: 1000, SegmentBytes: 4 << 10}

// splitInto makes n more ranges, and returns a key in each.
func (r *rig) splitInto(n int) (starts []string) {
	for i := range n {
		starts = append(starts, fmt.Sprintf("k%03d", i))
	}
	r.split(starts...)
	return starts
}

func TestANewLeaderServesAShortCatchUpFromMemoryAndALongOneFromDisk(t *testing.T) {
	r := newRig(t, 2, publisher.Limits{})
	r.remember(recent.Limits{Segments: 4, SegmentBytes: 1000})
	c := r.capture(shard{}, 0)
	r.settle()
	r.fill(200, "a", "b")
	r.catchUp(c)
	r.fill(10, "a", "b")
	r.elect(r.at("a"), r.stores[1])
	if r.catchUp(c); r.total().Recalled != 1 || r.total().Scans != 0 {
		t.Fatalf("after a short gap: %+v", r.total())
	}
	r.fill(200, "a", "b")
	r.elect(r.at("a"), r.stores[0])
	if r.catchUp(c); r.total().Recalled != 1 || r.total().Scans == 0 {
		t.Fatalf("after a long gap: %+v", r.total())
	}
}

func TestOneTurnRecallsABoundedAmountAndTheOldestFirst(t *testing.T) {
	const ranges, stepBytes = 100, 2000
	r := newRig(t, 1, publisher.Limits{StepBytes: stepBytes})
	r.remember(ampleMemory)
	starts := r.splitInto(ranges)
	c := r.capture(shard{}, 0)
	laggard := starts[ranges/2]
	r.lock(laggard)
	r.watermarks()
	r.settle()
	r.fill(1, starts...)
	c.wires[0].connect()
	c.wires[0].drain()

	before := c.resolved(laggard)
	r.watermarks()
	more := r.stores[0].core.Recall()
	if c.wires[0].drain(); !more || r.total().Recalled > ranges/10 || c.resolved(laggard) == before {
		t.Fatalf("more is %v after %+v, and the laggard is at %d", more, r.total(), c.resolved(laggard))
	}
	if r.catchUp(c); r.total().Scans != 0 {
		t.Fatalf("%+v", r.total())
	}
}

func TestACatchUpMovesTheSubscriberOnThoughItIsDroppedBeforeAnyWatermark(t *testing.T) {
	r := newRig(t, 1, publisher.Limits{BufferBytes: 100})
	r.fill(10, "a")
	mark := r.watermark(r.stores[0])
	c := r.holdScan()
	r.finishScan(0)
	r.fill(20, "a")
	if c.wires[0].drain(); r.total().Drops != 1 || c.core.Checkpoint() != mark {
		t.Fatalf("the checkpoint is %d, want %d; %+v", c.core.Checkpoint(), mark, r.total())
	}
}

func TestWatermarksGetThroughALongQueueOfEvents(t *testing.T) {
	r := newRig(t, 1, publisher.Limits{FrameBytes: 2000})
	r.split("m")
	c := r.capture(shard{}, 0)
	r.settle()
	for range 200 {
		r.watermarks()
		for range 10 {
			r.put("a")
			r.elect(r.at("x"), r.stores[0])
		}
	}
	frames, unmarked := 0, 0
	for w := c.wires[0]; w.send(false); frames++ {
		unmarked++
		if w.frames[0].GetWatermark() != nil {
			unmarked = 0
		}
		w.receive()
		if unmarked > 2 {
			t.Fatalf("frame %d is the third in a row without a watermark", frames)
		}
	}
	r.catchUp(c)
}

// The subscriber can read only four fifths of what is written, so it must fall behind.
// If ranges then take turns to catch up, the checkpoint can keep three fifths of the pace.
// If they take those turns a slice at a time, it can keep nearly four.
func TestAnOverloadedSubscribersCheckpointKeepsMoving(t *testing.T) {
	const seeds = 4
	memory := recent.Limits{Segments: 1000, SegmentBytes: 64 << 10}
	for name, o := range map[string]overload{
		"drops, from memory":             {memory: memory, ranges: 100, minPace: 0.5},
		"drops, from disk, in one slice": {ranges: 100, slice: time.Hour, minPace: 0.45},
		"elections, from memory":         {memory: memory, ranges: 20, elections: true, minPace: 0.45},
		// An election undoes the slice in progress. A real slice lasts about as long as the buffer, as here.
		"elections, from disk": {ranges: 20, elections: true, slice: time.Second, minPace: 0.65},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var pace float64
			for seed := range uint64(seeds) {
				pace += o.run(t, rand.New(rand.NewPCG(1+seed, 2))) / seeds
			}
			if pace < o.minPace {
				t.Fatalf("the checkpoint has kept only %.2f of the pace, want %.2f", pace, o.minPace)
			}
		})
	}
}

type overload struct {
	memory    recent.Limits
	ranges    int
	elections bool
	slice     time.Duration
	minPace   float64
}

// run returns the checkpoint's pace over all rounds. The checkpoint leaps when the last range
// has had its turn and then stands, so any one round would show only how long ago that was.
func (o overload) run(t *testing.T, rng *rand.Rand) (pace float64) {
	const rounds, writes, readable = 1000, 50, 40
	// As in a real store, the buffer is 16 steps or 64 frames.
	r := newRig(t, 1, publisher.Limits{BufferBytes: 32_000, StepBytes: 2000, FrameBytes: 500, Slice: o.slice})
	r.remember(o.memory)
	starts := r.splitInto(o.ranges)
	c := r.capture(shard{}, 0)
	r.settle()
	s, w := r.stores[0], c.wires[0]
	var reached, elapsed float64
	for round := range rounds {
		for range writes {
			r.put(fmt.Sprint(starts[rng.IntN(len(starts))], "/", rng.IntN(20)))
		}
		r.watermarks()
		if o.elections && round%5 == 0 {
			r.elect(r.at(starts[rng.IntN(len(starts))]), s)
		}
		for turns := 0; turns < 20 && c.count < readable*(round+1); turns++ {
			r.beginScan(s)
			for len(r.scans) > 0 {
				r.finishScan(0)
			}
			w.send(false)
			w.receive()
			w.request()
		}
		reached, elapsed = reached+float64(c.core.Checkpoint()), elapsed+float64(r.now)
	}
	r.catchUp(c)
	return reached / elapsed
}
