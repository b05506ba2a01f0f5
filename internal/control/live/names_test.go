package live

import (
	"fmt"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/proto/pb"
)

func leaderless(reports ...*pb.Report) *pb.Report {
	stats := &pb.StoreStats{}
	for _, r := range reports {
		stats.Leaderless = append(stats.Leaderless, r.Ranges[0].Range)
	}
	return &pb.Report{Stats: stats}
}

func TestFollowersNameRangesAndChangeNothingElse(t *testing.T) {
	s := New()
	one, three := open(t, s, 1), open(t, s, 3)
	want := func(want string) {
		t.Helper()
		var got string
		for _, n := range s.Names() {
			got += fmt.Sprintf("%d:%s-%s@%d ", n.RangeId, n.Start, n.End, n.Store)
		}
		if got != want {
			t.Errorf("the names are %q, want %q", got, want)
		}
	}
	one(0, leaderless(set(1, "", "", 1, 0), set(9, "z", "a", 9, 0)), mark(10))
	want("1:-@2 ")
	three(0, leaderless(set(3, "t", "", 3, 0), set(2, "m", "t", 3, 0)), mark(10))
	want("2:m-t@2 3:t-@2 ")
	if r := s.Locate([]byte("n")); r != nil || s.Oldest().Range != 0 {
		t.Errorf("the directory has %v, and the frontier %+v", r, s.Oldest())
	}
	three(0, leaderless(), set(1, "", "m", 2, 1))
	want("")
}

func TestNamesAreBounded(t *testing.T) {
	for _, padding := range []int{0, 4000} {
		s := New()
		var all []*pb.Report
		for i := range uint64(maxNames + 1) {
			start := fmt.Sprintf("%04d%s", i, strings.Repeat("k", padding))
			all = append(all, set(i+1, start, start+"z", 1, 0))
		}
		open(t, s, 1)(0, leaderless(all...))
		if got, want := len(s.Names()), min(maxNames, maxNameKeyBytes/(2*padding+9)); got != want {
			t.Errorf("there are %d names, want %d", got, want)
		}
	}
}
