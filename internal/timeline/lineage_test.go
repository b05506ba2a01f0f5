package timeline

import (
	"testing"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestOnlyAnUnbrokenLineOfCopiesSharesDirectories(t *testing.T) {
	var l Lineage
	for i, copied := range []bool{true, false, true, true} {
		l = l.Descend(&pb.Ancestor{ClusterId: uint64(i + 1), Copied: copied}, uint64(i+2))
	}
	if l.Original() != 3 {
		t.Errorf("the line of copies begins with cluster %d", l.Original())
	}
	for id := range uint64(7) {
		if descends, copied := l.DescendsFrom(id), l.CopiedFrom(id); descends != (1 <= id && id <= 4) || copied != (id == 3 || id == 4) {
			t.Errorf("cluster %d is an ancestor: %t, and was copied: %t", id, descends, copied)
		}
	}
}

func TestALossConcernsExactlyTheIntervalsThatOverlapIt(t *testing.T) {
	l := Lineage{}.Lose(&pb.Loss{Id: "collected", From: 1, Until: 5}, 0).Lose(&pb.Loss{Id: "a", From: 10, Until: 20}, 5).Lose(&pb.Loss{Id: "b", From: 30, Until: 40}, 19)
	for _, c := range []struct {
		from, until timestamp.TS
		accepted    []string
		want        string
	}{
		{0, 10, nil, ""}, {0, 11, nil, "a"}, {15, 15, nil, ""}, {19, 30, nil, "a"}, {20, 30, nil, ""},
		{0, timestamp.Max, nil, "ab"}, {0, timestamp.Max, []string{"a", "unknown"}, "b"}, {40, timestamp.Max, nil, ""},
	} {
		got := ""
		for _, loss := range l.Unaccepted(c.from, c.until, c.accepted) {
			got += loss.Id
		}
		if got != c.want {
			t.Errorf("%+v: got %q", c, got)
		}
	}
}
