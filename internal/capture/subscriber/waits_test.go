package subscriber

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const ms = time.Millisecond

// A trio is a Core that follows one range on each of three stores.
type trio struct {
	*Core
	t   *testing.T
	now time.Time
}

func newTrio(t *testing.T) *trio {
	c := &trio{NewCore(span.Span{}, change.Partition{}, 1), t, time.Unix(0, 0)}
	bounds := []string{"", "b", "c", ""}
	for store := uint64(1); store <= 3; store++ {
		c.Connect(pb.NewStreamTarget(1, 1, store), c.now)
		c.hear(store, &pb.StreamFrame{Watermark: &pb.Watermark{Ts: 10 * store}, Events: []*pb.StreamEvent{
			{Kind: pb.StreamEvent_KIND_GAINED, RangeId: store, Start: []byte(bounds[store-1]), End: []byte(bounds[store]), Version: 1, Term: 1},
			{Kind: pb.StreamEvent_KIND_LIVE, RangeId: store, Generation: 1, Ts: 1},
		}})
	}
	return c
}

func (c *trio) hear(store uint64, f *pb.StreamFrame) {
	f.Sequence = c.streams[store].sequence + 1
	if _, err := c.Check(store, f); err != nil {
		c.t.Fatal(err)
	}
	if _, err := c.Apply(store, f, c.now); err != nil {
		c.t.Fatal(err)
	}
}

func TestAWaitIsChargedToTheStepsThatWereUnderWayWhileTheCheckpointStood(t *testing.T) {
	c := newTrio(t)
	held := c.holder()
	c.now = c.now.Add(100 * ms)
	c.hear(1, &pb.StreamFrame{Watermark: &pb.Watermark{Ts: 50, WaitedMicros: []uint64{40_000, 20_000, 10_000, 25_000}}})
	want := steps{pb.Wait_WAIT_STAMPS: 7 * ms, pb.Wait_WAIT_QUORUM: 10 * ms, pb.Wait_WAIT_LOCK: 25 * ms, pb.Wait_WAIT_STREAM: 5 * ms}
	if w := c.explainWait(held, 1, 47*ms); w.store != 1 || w.steps != want || w.longestStep() != pb.Wait_WAIT_LOCK {
		t.Errorf("the last 47 ms of store 1's 100 were %+v", w)
	}
}

func TestAWaitThatANewLeaderEndsIsChargedToTheOldOne(t *testing.T) {
	c := newTrio(t)
	c.hear(2, &pb.StreamFrame{Events: []*pb.StreamEvent{{Kind: pb.StreamEvent_KIND_GAINED, RangeId: 1, End: []byte("b"), Version: 1, Term: 2}}})
	if w := c.explainWait(c.holder(), 2, 300*ms); w.store != 1 || w.steps != (steps{pb.Wait_WAIT_LEADER: 300 * ms}) {
		t.Errorf("store 2 ended a wait for store 1, which was %+v", w)
	}
}

func TestAStoreIsMissedOnlyIfItAloneIsSilentAndHoldsTheCheckpoint(t *testing.T) {
	for name, story := range map[string]struct {
		heard  []uint64
		gap    time.Duration
		broken bool
		at     int // The first look that misses it.
	}{
		"it is silent":              {heard: []uint64{2, 3}, gap: 100 * ms, at: 5},
		"its stream has broken":     {heard: []uint64{2, 3}, gap: 100 * ms, broken: true, at: 5},
		"this process was paused":   {heard: []uint64{2, 3}, gap: time.Second, at: missedLooks},
		"it sends heartbeats":       {heard: []uint64{1, 2, 3}, gap: 300 * ms},
		"another is silent as well": {heard: []uint64{3}, gap: 100 * ms},
		"only another is silent":    {heard: []uint64{1, 3}, gap: 100 * ms},
	} {
		c := newTrio(t)
		if story.broken {
			c.Disconnect(1)
		}
		for look := 1; look < 10; look++ {
			c.now = c.now.Add(story.gap)
			for _, store := range story.heard {
				c.hear(store, &pb.StreamFrame{})
			}
			if got := c.missed(c.now); (got == 1) != (story.at > 0 && look >= story.at) || got > 1 {
				t.Errorf("%s: look %d misses store %d", name, look, got)
			}
		}
	}
}
