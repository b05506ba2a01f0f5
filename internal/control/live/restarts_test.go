package live

import (
	"testing"
	"time"
)

func TestOnlyALaterStartCountsAsARestartAndOnlyForAWhile(t *testing.T) {
	t.Parallel()
	s := New()
	for _, incarnation := range []uint64{7, 7, 8, 8, 10} {
		if _, err := s.Open(1, incarnation); err != nil {
			t.Fatal(err)
		}
	}
	if got := s.Restarts(1); got != 2 {
		t.Errorf("counted %d restarts, want 2", got)
	}
	if got := s.stores[1].recentRestarts(time.Now().Add(restartsKeptFor + time.Second)); len(got) > 0 {
		t.Errorf("%d old restarts still count", len(got))
	}
}
