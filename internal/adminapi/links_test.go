package adminapi

import "testing"

func TestACutIsNamedOnceHoweverManyPairsItParts(t *testing.T) {
	stores := []Store{{ID: 1, Rack: "a"}, {ID: 2, Rack: "a"}, {ID: 3, Rack: "b"}, {ID: 4, Rack: "b"}, {ID: 5, Rack: "b"}, {ID: 6}, {ID: 7}}
	pair := func(a, b uint64) [2]End { return [2]End{{Store: a}, {Store: b}} }
	capture := End{Name: "capture node c:1"}
	for want, pairs := range map[string][][2]End{
		"":                          nil,
		"between rack a and rack b": {pair(1, 3), pair(3, 1), pair(4, 2), pair(2, 5)},
		"between store 1 in rack a and store 3 in rack b":     {pair(3, 1), pair(1, 3)},
		"between store 6 and store 7":                         {pair(7, 6), pair(6, 7)},
		"between capture node c:1 and stores [3 4] in rack b": {{capture, {Store: 4}}, {capture, {Store: 3}}},
	} {
		if got := (&Status{BrokenLinks: GroupLinks(stores, pairs)}).DescribeLinks(); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
