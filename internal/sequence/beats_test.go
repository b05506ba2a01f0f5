package sequence

import (
	"testing"
	"time"
)

func TestALargeClusterHasNoFencesButItsBeats(t *testing.T) {
	w := newWorld(t, maxSelfFenced+1)
	beat := func() {
		fence, _ := w.Take(1)
		w.q.SetBeat(fence)
		for _, s := range w.stores {
			s.hear(fence)
		}
	}
	beat()
	whole, half := part(1, 0, 1), part(2, 0, 2)
	w.vote(0, whole)
	w.vote(1, half)
	first := w.last
	w.run(20 * time.Millisecond)
	w.expect(0, whole, "stamped")
	if w.q.Unfenced() != 1 || w.q.Unfenced() > 0 {
		t.Error("the stamp did not ask for exactly one beat")
	}
	for i, s := range w.stores {
		if s.heard != first || i > 1 && s.received > 0 {
			t.Errorf("store %d has had %d messages and the fence %d, though the beat is %d", i, s.received, s.heard, first)
		}
	}

	beat()
	second := w.last
	w.run(10 * time.Millisecond)
	w.expect(1, half, "unanswered")
	for i, s := range w.stores {
		if s.promised != second {
			t.Errorf("store %d may resolve to %d, and not to the beat %d", i, s.promised, second)
		}
	}
	w.vote(2, part(2, 1, 2))
	w.run(20 * time.Millisecond) // This checks that the stamp is above what the stores have promised.
	w.expect(1, half, "stamped")
}
