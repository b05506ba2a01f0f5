package streamtest

import (
	"fmt"
	"testing"

	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/publisher"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// newLaggingRig has one store, with n ranges from "z" on, and a capture that is up to date.
func newLaggingRig(t *testing.T, n int) (*rig, *capture, []*group) {
	r := newRig(t, 1, publisher.Limits{})
	var starts []string
	for i := range n {
		starts = append(starts, fmt.Sprintf("z%05d", i))
	}
	r.split(append(starts, "zz")...)
	c := r.capture(shard{}, 0)
	r.catchUp(c)
	return r, c, r.ranges[1 : n+1]
}

// lag sends a watermark that leaves out some ranges, and returns how many of them c hears of.
func (r *rig) lag(c *capture, laggards []*group, resolved timestamp.TS, cause pb.Cause) (mentioned int) {
	mark := &pb.Watermark{Ts: uint64(r.next())}
	for _, g := range laggards {
		mark.Laggards = append(mark.Laggards, &pb.Laggard{RangeId: g.GetId(), Start: g.GetStart(), End: g.GetEnd(), Resolved: uint64(resolved), Cause: cause})
	}
	r.stores[0].core.Watermark(mark)
	for w := c.wires[0]; w.send(false); w.receive() {
		mentioned += len(w.frames[0].Events) + len(w.frames[0].Watermark.GetLaggards())
	}
	return mentioned
}

func TestHundredsOfRangesWithoutAQuorumCostAWatermarkNothingAndHoldNoOtherRange(t *testing.T) {
	const perWatermark = 16 // As the resolver leaves them out.
	r, c, stuck := newLaggingRig(t, 25*perWatermark)
	filtered := r.capture(shard{span: span.Span{End: []byte("z")}}, 0)
	r.catchUp(filtered)
	since := r.now
	for n := perWatermark; n <= len(stuck); n += perWatermark {
		if mentioned := r.lag(c, stuck[:n], since, pb.Cause_CAUSE_NO_QUORUM); mentioned != perWatermark {
			t.Fatalf("%d new laggards cost %d events", perWatermark, mentioned)
		}
	}
	for range 100 {
		r.put("a")
		if mentioned := r.lag(c, stuck, since, pb.Cause_CAUSE_NO_QUORUM); mentioned > 0 {
			t.Fatalf("laggards that stand still cost %d events", mentioned)
		}
		if filtered.wires[0].drain(); filtered.core.Checkpoint() != r.now || c.resolved("a") != r.now {
			t.Fatalf("at %d the other keys are at %d, and their own feed at %d", r.now, c.resolved("a"), filtered.core.Checkpoint())
		}
		if held := c.core.Oldest(span.Span{}, c.clock); held.Resolved != since || held.Cause != pb.Cause_CAUSE_NO_QUORUM {
			t.Fatalf("the laggards are at %d, and the feed is held by %+v", since, held)
		}
	}
	r.catchUp(c)
}

// One transaction can lock every range, and its pushes keep all of them moving.
func TestTheCheckpointFollowsLaggardsThatMoveCloselyHoweverManyTheyAre(t *testing.T) {
	const maxWatermarksBehind = 10
	for _, n := range []int{10, 400, 4000} {
		r, c, locked := newLaggingRig(t, n)
		marks := []timestamp.TS{r.now}
		for i := range 3 * maxWatermarksBehind {
			mentioned := r.lag(c, locked, marks[i], pb.Cause_CAUSE_LOCK)
			marks = append(marks, r.now)
			if i > 0 && mentioned > max(16, n/8) {
				t.Fatalf("%d laggards cost %d events", n, mentioned)
			}
			if got := c.core.Checkpoint(); got > marks[i] || got < marks[max(i-maxWatermarksBehind, 0)] {
				t.Fatalf("%d laggards are at %s, and the checkpoint is at %s", n, marks[i], got)
			}
		}
	}
}

// The rig checks at every frame that no key is resolved as far as its lock.
func TestALaggardIsNotPromisedTooMuchWhenItSplitsMergesOrIsSubscribedTo(t *testing.T) {
	for name, change := range map[string]func(r *rig){
		"nothing":                  func(*rig) {},
		"a split before the lock":  func(r *rig) { r.split("f") },
		"a split after the lock":   func(r *rig) { r.split("h") },
		"a split on both sides":    func(r *rig) { r.split("f", "h") },
		"a merge into the left":    func(r *rig) { r.merge("a") },
		"a merge of the right":     func(r *rig) { r.merge("g") },
		"a split and then a merge": func(r *rig) { r.split("f"); r.merge("e") },
		"a new stream":             func(r *rig) { r.put("h"); r.captures[0].wires[0].connect() },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, publisher.Limits{})
			r.split("d", "k")
			c := r.capture(shard{}, 0)
			r.catchUp(c)
			lock := r.lock("g")
			r.watermarks()
			r.settle()
			earlier := r.now
			change(r)
			for range 3 {
				r.watermarks()
				r.settle()
			}
			for _, key := range keys {
				// Keys that have been merged into the laggard keep what they had.
				least, most := r.now, r.now
				if r.at(key) == r.at("g") {
					least, most = lock-1, earlier
				}
				if got := c.resolved(key); got < least || got > most {
					t.Errorf("%q is resolved to %d, want %d to %d", key, got, least, most)
				}
			}
			r.put("g")
			r.catchUp(c)
		})
	}
}
