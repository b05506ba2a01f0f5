package replica

import "testing"

func TestLargeWritesRestForAsLongAsATickWasLate(t *testing.T) {
	h := &Host{limits: DefaultLimits()}
	if h.releaseBulk(TickInterval); !h.bulkHasRoom() {
		t.Fatal("a punctual tick left no room")
	}
	h.releaseBulk(5 * TickInterval)
	rested := 0
	for ; !h.bulkHasRoom(); rested++ {
		h.releaseBulk(TickInterval)
	}
	if rested != 3 { // The late tick itself pays for the fourth.
		t.Errorf("large writes rested for %d ticks", rested)
	}
}
