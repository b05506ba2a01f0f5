package quorum

import "testing"

func TestOnlyAMajorityOfCopiesStopsControl(t *testing.T) {
	for _, c := range []struct {
		size    int
		copied  []bool
		vouched bool
		want    verdict
	}{
		{1, []bool{false}, false, genuine},
		{1, []bool{true}, false, mostlyCopies},
		{3, []bool{false}, false, uncounted},
		{3, []bool{false, true}, false, uncounted},
		{3, []bool{false, false}, false, genuine},
		{3, []bool{true, false, false}, false, genuine},
		{3, []bool{true, true}, false, mostlyCopies},
		{3, []bool{false, true, true}, false, mostlyCopies},
		{3, []bool{true, true, false}, true, genuine},
	} {
		if got := judgeCopies(c.size, c.copied, c.vouched); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}
