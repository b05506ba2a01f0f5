package push

import (
	"fmt"
	"testing"

	"github.com/rangefeed/rangefeed/proto/pb"
)

func route(start, end string, leader uint64) *pb.RangeState {
	return &pb.RangeState{Range: &pb.Range{Start: []byte(start), End: []byte(end)}, Leader: leader}
}

func TestRoutesFollowSplitsMergesAndNewLeaders(t *testing.T) {
	rs := newRoutes()
	expect := func(after, want string) {
		t.Helper()
		got := ""
		for _, key := range []string{"a", "g", "m", "t"} {
			got += fmt.Sprint(rs.leader([]byte(key)))
		}
		if got != want {
			t.Fatalf("after %s, a, g, m and t are led by %s, want %s", after, got, want)
		}
	}
	rs.forget([]byte("a"), 1)
	expect("nothing", "0000")
	rs.learn(route("g", "t", 1))
	expect("one range", "0110")
	rs.learn(route("m", "t", 2))
	rs.learn(route("t", "", 3))
	expect("a split", "0123")
	rs.forget([]byte("m"), 1)
	expect("a late refusal by the old leader", "0123")
	rs.learn(route("", "t", 4))
	expect("a merge", "4443")
	rs.forget([]byte("m"), 4)
	expect("a refusal", "0003")
}

func TestRoutesAreBounded(t *testing.T) {
	rs := newRoutes()
	for i := range 2*maxRoutes + 1 {
		key := fmt.Sprintf("%06d", i)
		if rs.learn(route(key, key+"z", 1)); rs.Len() > maxRoutes || rs.leader([]byte(key)) != 1 {
			t.Fatalf("%d routes are kept, and the last leads to %d", rs.Len(), rs.leader([]byte(key)))
		}
	}
}
