package subscriber

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestTheSpreadTellsTheFewThatAreBehindFromTheRest(t *testing.T) {
	c, newest := &Core{streams: map[uint64]*stream{}}, time.Unix(1_800_000_000, 0)
	if _, ok := c.spread(); ok {
		t.Error("there is a spread of no stores")
	}
	for i, behind := range []time.Duration{7 * ms, 0, ms, 2 * ms, 900 * ms, 3 * ms, 4 * ms, 5 * ms, 6 * ms, 8 * ms} {
		s := &stream{store: uint64(i), claims: map[uint64]*claim{1: {}}, watermark: timestamp.At(newest.Add(-behind))}
		s.steps[pb.Wait_WAIT_LOCK] = 9 * behind
		c.streams[s.store] = s
	}
	c.streams[99] = &stream{store: 99, watermark: 1} // It leads nothing, so it holds nothing.
	want := spread{half: 4 * ms, most: 8 * ms, all: 900 * ms}
	want.steps[pb.Wait_WAIT_LOCK] = 36 * ms
	if got, _ := c.spread(); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
