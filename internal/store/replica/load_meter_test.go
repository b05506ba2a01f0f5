package replica

import (
	"fmt"
	"testing"

	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestAStoreCountsEveryRequestAndNamesABusyRangeThatNoKeyDivides(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		key  func(i int) string
		want Load
	}{
		"random keys":   {func(i int) string { return fmt.Sprint(i * 7919 % 10007) }, Load{}},
		"keys in order": {func(i int) string { return fmt.Sprintf("%09d", i) }, Load{Indivisible: 1}},
		"one key":       {func(int) string { return "k" }, Load{Indivisible: 1, OneKey: true}},
	} {
		busy := &replica{desc: &pb.Range{Id: 1}, leader: &leadership{load: load{rate: 2000}}}
		quiet := &replica{desc: &pb.Range{Id: 2}, leader: &leadership{}}
		var m loadMeter
		for walk := range 3 {
			if m.last.Indivisible != 0 {
				t.Errorf("%s: the range is named after %d walks", name, walk)
			}
			busy.leader.load.requests, quiet.leader.load.requests = 0, 6
			for i := range 4000 {
				busy.leader.load.add([][]byte{[]byte(c.key(4000*walk + i))})
			}
			m.count(quiet)
			m.count(busy)
			m.endWalk(upkeepInterval)
		}
		if c.want.PerSecond, c.want.Unlisted = 2003, 3; m.last != c.want {
			t.Errorf("%s: got %+v, want %+v", name, m.last, c.want)
		}
	}
}
