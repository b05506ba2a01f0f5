package replica

import (
	"testing"

	"github.com/rangefeed/rangefeed/internal/sequence"
)

func TestRecountsDoNotUseUpTheAllowanceForWideParts(t *testing.T) {
	c := newPartsRig(t)
	c.left.clockStopped = true
	var others []string
	for i := range sequence.MaxParts - 1 {
		others = append(others, string(rune('A'+i)))
	}
	for _, key := range []string{"0", "1"} {
		a := c.left.submit(c.blind(append([]string{key}, others...)...).part(0))
		if c.run(TickInterval); a.done {
			t.Fatalf("the part of %s was told %v", key, a.reply)
		}
		for range 1000 {
			c.left.host.scheduler.storage.recountLocks()
		}
	}
}
