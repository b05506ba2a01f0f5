package quorum

import "testing"

func TestALeaderYieldsOnlyIfItCommitsNothingWhileAllNodesAreAtWork(t *testing.T) {
	type moment struct {
		tick, committed uint64
		me              hello
		peers           []hello
	}
	for name, row := range map[string]struct {
		change func(*moment)
		want   bool
	}{
		"its entries are lost":      {func(*moment) {}, true},
		"it commits now and then":   {func(m *moment) { m.committed = m.tick / barrenTicks }, false},
		"it does not lead":          {func(m *moment) { m.me.Leads = false }, false},
		"a peer is down":            {func(m *moment) { m.peers = m.peers[:1] }, false},
		"a peer waits to rejoin":    {func(m *moment) { m.peers[0].Serving = false }, false},
		"a peer's disk stands":      {func(m *moment) { m.peers[1].Age.Ticks = 0 }, false},
		"it has no peers":           {func(m *moment) { m.me.Peers, m.peers = m.me.Peers[:1], nil }, false},
		"its one peer needs a vote": {func(m *moment) { m.me.Peers, m.peers = m.me.Peers[:2], m.peers[:1] }, false},
	} {
		var d drought
		yielded := false
		for tick := range uint64(5 * barrenTicks) {
			node := func(peer string) hello {
				return hello{Peer: peer, Peers: []string{"a", "b", "c"}, Age: age{Ticks: tick}, Serving: true, Leads: peer == "a"}
			}
			m := moment{tick: tick, me: node("a"), peers: []hello{node("b"), node("c")}}
			row.change(&m)
			yielded = d.observe(m.committed, m.me, m.peers) || yielded
		}
		if yielded != row.want {
			t.Errorf("%s: yielded is %t, want %t", name, yielded, row.want)
		}
	}
}
