package node

import "testing"

func TestTheCollectorIsLimitedYetAlwaysHasRoomForGarbage(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct {
		live, other int64
		want        tuning
	}{
		{0, 0, tuning{400, 1024 * mib}},
		{60 * mib, 20 * mib, tuning{200, 1024 * mib}},
		{600 * mib, 20 * mib, tuning{100, 1024 * mib}},
		{600 * mib, 500 * mib, tuning{100, 1408 * mib}},
		{4096 * mib, 100 * mib, tuning{100, 6272 * mib}},
	} {
		if got := tuningFor(c.live, c.other, 1024*mib, 0); got != c.want {
			t.Errorf("%d MiB live and %d MiB else gave %+v, want %+v", c.live/mib, c.other/mib, got, c.want)
		}
	}
}

func TestANodeThatIsGivenRoomForGarbageUsesIt(t *testing.T) {
	const mib = 1 << 20
	if got, want := tuningFor(350*mib, 50*mib, 512*mib, 800*mib), (tuning{300, 1408 * mib}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
