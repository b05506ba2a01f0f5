package quorum

import (
	"testing"
	"time"
)

func TestANodeIsOutpacedOnlyIfItsDiskAloneIsSlow(t *testing.T) {
	const ms = time.Millisecond
	now := time.Unix(1e9, 0)
	saves := func(p pace, n int, took time.Duration) pace {
		for range n {
			p.began = now.Add(-took)
			p.end(now)
		}
		return p
	}
	steady := func(took time.Duration) pace { return saves(pace{}, pacedSaves, took) }
	peer := func(name string, p pace) hello {
		return hello{Peer: name, Serving: true, Hears: 3, SlowestSave: p.slowest(now)}
	}
	slow, hanging := steady(500*ms), steady(ms)
	hanging.began = now.Add(-time.Second)
	b, c := peer("b", steady(9*ms)), peer("c", steady(5*ms))
	deaf, starting := c, c
	deaf.Hears, starting.Serving = 2, false
	for name, tc := range map[string]struct {
		own   pace
		peers []hello
		want  string
	}{
		"it alone is slow":              {slow, []hello{b, c}, "c"},
		"it is slower, but will do":     {steady(150 * ms), []hello{b, c}, ""},
		"it has only just become slow":  {saves(steady(ms), pacedSaves-1, time.Second), []hello{b, c}, ""},
		"it has recovered":              {saves(slow, 1, ms), []hello{b, c}, ""},
		"all are slow":                  {slow, []hello{peer("b", steady(200*ms)), peer("c", steady(200*ms))}, ""},
		"two are slow":                  {slow, []hello{b, peer("c", slow)}, ""},
		"a peer has just been slow too": {slow, []hello{b, peer("c", saves(saves(steady(ms), 1, 500*ms), 2, ms))}, ""},
		"a peer's disk hangs":           {slow, []hello{b, peer("c", hanging)}, ""},
		"a peer has hardly saved":       {slow, []hello{b, peer("c", saves(pace{}, 1, ms))}, ""},
		"a peer is silent":              {slow, []hello{b}, ""},
		"a peer does not serve":         {slow, []hello{b, starting}, ""},
		"a peer hears fewer stores":     {slow, []hello{b, deaf}, ""},
	} {
		if got := tc.own.outpacedBy(hello{Peers: []string{"a", "b", "c"}, Hears: 3}, tc.peers); got != tc.want {
			t.Errorf("%s: it would make way for %q, and not %q", name, got, tc.want)
		}
	}
}
