package replica

import (
	"strconv"
	"testing"
)

// BenchmarkCommit takes one-key transactions through three hosts, from the prewrite to the feed.
func BenchmarkCommit(b *testing.B) {
	c := newRig(b, 3)
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		c.put(strconv.Itoa(i))
		if i%100 == 0 {
			c.tick()
		}
	}
}
