package replica

import (
	"slices"
	"testing"
)

func TestAFollowerThatTakesOverNeedsNoScanUnlessItHasLoadedTheChanges(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	from := c.put("old")
	var want []string
	put := func(keys ...string) {
		for _, key := range keys {
			want = append(want, describe(key, c.put(key)))
		}
	}
	check := func(store uint64, wantScan bool, keys ...string) {
		t.Helper()
		for _, key := range keys {
			c.lead(key, store)
		}
		n := c.nodes[store]
		before := n.Counts().Scans
		got := n.feed(from)
		slices.Sort(got)
		slices.Sort(want)
		if scanned := n.Counts().Scans > before; !slices.Equal(got, want) || scanned != wantScan {
			t.Fatalf("store %d sent %v, want %v; scanned: %v", store, got, want, scanned)
		}
	}
	put("a", "z")
	check(2, false, "a")
	c.split("m")
	put("a", "z")
	check(3, false, "a", "z")
	c.lead("z", 2)
	put("z")
	c.lead("z", 3)
	c.order("a", c.mergeWith("z"))
	put("a", "z")
	check(1, false, "a")

	c.isolate(3)
	put("b")
	c.leaveBehind()
	c.heal()
	c.until("it has a snapshot", func() bool { return c.nodes[3].host.Stats().SnapshotsInstalled > 0 })
	check(3, true, "a")
	from, want = c.now(), nil
	put("c")
	check(3, false, "a")
}
