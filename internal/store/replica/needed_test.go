package replica

import (
	"slices"
	"testing"
	"time"
)

func TestALeaderNamesThePeersWithoutWhichNoQuorumHasItsCommits(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	needs := func(when string, want ...uint64) {
		t.Helper()
		var got []uint64
		for range 3 {
			c.run(500 * time.Millisecond)
			got = nil
			for _, peer := range c.nodes[1].host.Stats().Peers {
				if peer.Needed {
					got = append(got, peer.StoreId)
				}
			}
		}
		if !slices.Equal(got, want) {
			t.Fatalf("%s, the leader needs stores %v, want %v", when, got, want)
		}
	}
	c.put("a")
	needs("while both followers keep up")
	c.isolate(3)
	needs("while the one that is away lacks nothing")
	c.put("b")
	needs("after a commit without store 3", 2)
	c.heal()
	needs("once store 3 has caught up")
	if left := len(c.nodes[1].host.replicas.unshared.members); left != 0 {
		t.Errorf("the leader still looks at %d idle ranges", left)
	}
}
