package routecache_test

import (
	"cmp"
	"testing"

	"github.com/rangefeed/rangefeed/internal/routecache"
	"github.com/rangefeed/rangefeed/internal/span"
)

func between(start, end string) span.Span { return span.Span{Start: []byte(start), End: []byte(end)} }

func TestKeysFollowSplitsMergesAndEvictions(t *testing.T) {
	c := routecache.New[string]()
	expect := func(after, want string, routes int) {
		t.Helper()
		got := ""
		for _, key := range []string{"a", "g", "m", "t"} {
			r, ok := c.Find([]byte(key))
			if ok != (r.Target != "") {
				t.Fatalf("after %s, Find(%s) = %v, %v", after, key, r, ok)
			}
			got += cmp.Or(r.Target, "-")
		}
		if got != want || c.Len() != routes {
			t.Fatalf("after %s, a, g, m and t lead to %s by %d routes, want %s by %d", after, got, c.Len(), want, routes)
		}
	}
	expect("nothing", "----", 0)
	c.Put(between("g", "t"), "1")
	expect("one range", "-11-", 1)
	c.Put(between("m", "t"), "2")
	c.Put(between("t", ""), "3")
	expect("a split", "-123", 3)
	c.Put(between("", "t"), "4")
	expect("a merge", "4443", 2)
	c.Evict(between("m", "t"))
	expect("an eviction", "---3", 1)
	c.Clear()
	expect("clearing", "----", 0)
}

func TestOverlappingLeavesOutNeighbours(t *testing.T) {
	c := routecache.New[string]()
	c.Put(between("b", "d"), "1")
	c.Put(between("d", "f"), "2")
	c.Put(between("h", ""), "3")
	for _, tc := range []struct{ start, end, want string }{
		{"", "", "123"}, {"", "b", ""}, {"c", "d", "1"}, {"c", "e", "12"}, {"d", "h", "2"},
		{"f", "h", ""}, {"g", "i", "3"}, {"z", "", "3"}, {"c", "c", ""},
	} {
		got := ""
		for _, r := range c.Overlapping(between(tc.start, tc.end)) {
			got += r.Target
		}
		if got != tc.want {
			t.Errorf("%s overlaps %q, want %q", between(tc.start, tc.end), got, tc.want)
		}
	}
}
