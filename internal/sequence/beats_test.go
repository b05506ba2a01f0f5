package sequence

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// beat gives the sequencer and all stores a new beat.
func (w *world) beat() timestamp.TS {
	fence, _ := w.Take(1)
	w.q.SetBeat(fence)
	w.step()
	fence = w.q.Beat()
	for _, s := range w.stores {
		s.hear(fence)
	}
	return fence
}

func TestALargeClusterHasNoFencesButItsBeats(t *testing.T) {
	w := newWorld(t, maxSelfFenced+1)
	first := w.beat()
	whole, half := part(1, 0, 1), part(2, 0, 2)
	w.vote(0, whole)
	w.vote(1, half)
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

	second := w.beat()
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

func TestANewBeatDoesNotWaitForTheNextBatchOfAnswers(t *testing.T) {
	w := newWorld(t, 400)
	w.beat()
	w.vote(0, part(1, 0, 2))
	w.run(time.Millisecond)
	whole := part(2, 0, 1)
	w.vote(1, whole)
	w.q.SetBeat(w.q.beat) // One that is not new starts no batch.
	w.run(2 * time.Millisecond)
	w.expect(1, whole, "unanswered")
	fence := w.beat()
	if w.run(time.Millisecond); w.stores[0].promised != fence {
		t.Errorf("a store with a vote under way may resolve to %d, and not to the beat %d", w.stores[0].promised, fence)
	}
}

func TestABeatPassesTheStampsOfItsOwnBatch(t *testing.T) {
	w := newWorld(t, 400)
	w.beat()
	w.vote(0, part(1, 0, 1))
	w.run(time.Millisecond)
	whole := part(2, 0, 1)
	w.vote(1, whole)
	w.run(2 * time.Millisecond)
	w.expect(1, whole, "unanswered")
	fence := w.beat()
	w.run(time.Millisecond)
	if w.expect(1, whole, "stamped"); w.stores[1].promised != fence || w.stores[1].answers[whole] >= fence {
		t.Errorf("the stamp is %d, and its store may resolve to %d of the beat %d", w.stores[1].answers[whole], w.stores[1].promised, fence)
	}
}

func TestTheOraclesMessagesDoNotGrowWithTheCluster(t *testing.T) {
	const span, beatEvery = 500, 100 // In milliseconds.
	for _, stores := range []int{200, 1000} {
		w, sent := newWorld(t, stores), 0
		for ms := 0; ms < span; ms += 10 {
			if ms%beatEvery == 0 {
				w.beat()
			}
			for i := range stores {
				w.vote(i, part(timestamp.TS(ms*stores+i), 0, 1))
			}
			w.run(10 * time.Millisecond)
		}
		for _, s := range w.stores {
			sent += s.received
		}
		if most := 8*span + stores*span/beatEvery; sent == 0 || sent > most {
			t.Errorf("%d stores were sent %d messages in %d ms, want at most %d", stores, sent, span, most)
		}
		if up := float64(stores) / VoteGap(stores).Seconds(); up > 20_000 {
			t.Errorf("%d stores may send %.0f messages a second", stores, up)
		}
	}
}

// A store holds back its votes once the oracle is late, so signs of life must come sooner than that at every size.
func TestAStoreThatAwaitsALatePartGoesOnVoting(t *testing.T) {
	for _, stores := range []int{3, 33, 100, 400, 1000} {
		w := newWorld(t, stores)
		s := w.stores[0]
		w.beat()
		w.vote(0, part(1, 0, 2))
		for began := w.now; s.Pending() > 0; w.run(time.Millisecond) {
			s.Mark()
			if w.flush(0); len(s.ups) == 0 || s.Silent(w.now) {
				t.Fatalf("among %d stores, one took the oracle for late after %s", stores, w.now-began)
			}
		}
		if stores >= 400 && s.received > int(minLate/heartbeatGap)/2 {
			t.Errorf("among %d stores, one was sent %d messages while it waited", stores, s.received)
		}
	}
}

func TestAStoreOfALargeClusterWaitsLongerForASilentOracle(t *testing.T) {
	const tick = 10 * time.Millisecond
	for stores, want := range map[int]time.Duration{3: 150 * time.Millisecond, 400: 600 * time.Millisecond} {
		w := newWorld(t, stores)
		w.vote(0, part(1, 0, 1))
		w.flush(0)
		var waited time.Duration
		for !w.stores[0].Silent(w.now + waited + tick) {
			waited += tick
		}
		if waited != want {
			t.Errorf("one of %d stores waited for %s, want %s", stores, waited, want)
		}
	}
}
