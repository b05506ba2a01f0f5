package subscriber

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/frontier"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestFollowersNameOnlyKeysThatNoStoreHasClaimed(t *testing.T) {
	keys := func(start, end string) span.Span { return span.Span{Start: []byte(start), End: []byte(end)} }
	c := NewCore(span.Span{}, change.Partition{}, 10)
	c.frontier.Claim(frontier.Claim{Span: keys("f", "m"), Store: 1, Range: 2, Version: 2})
	c.frontier.Forward(keys("f", "m"), 20)
	c.names = []*pb.RangeName{{RangeId: 9, Start: []byte("g"), End: []byte("h")}, {RangeId: 3, Start: []byte("m"), End: []byte("t")}}
	for _, row := range []struct {
		start, end string
		want       uint64
	}{{"a", "b", 0}, {"a", "m", 0}, {"g", "h", 2}, {"f", "", 3}, {"p", "q", 3}, {"t", "", 0}} {
		if got := c.Oldest(keys(row.start, row.end), time.Time{}); got.Range != row.want {
			t.Errorf("%+v: held by %+v", row, got)
		}
	}
	c.names = c.names[1:]
	if got := c.Oldest(span.Span{}, time.Time{}); got.Range != 3 || got.Resolved != 10 {
		t.Errorf("of two gaps the second has a name, and all keys are held by %+v", got)
	}
}
