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

func TestACrashLoopIsAnUnbrokenRunOfRestarts(t *testing.T) {
	t.Parallel()
	at := func(seconds int64) time.Time { return time.Unix(seconds, 0) }
	st := &store{restarts: []time.Time{at(0), at(100)}}
	if since := st.loopingSince(at(101)); !since.IsZero() {
		t.Errorf("single restarts pass for a loop since %v", since)
	}
	st.restarts = append(st.restarts, at(120), at(140))
	if since := st.loopingSince(at(160)); !since.Equal(at(100)) {
		t.Errorf("the loop is said to have begun at %v", since)
	}
	if since := st.loopingSince(at(180)); !since.IsZero() {
		t.Errorf("a store that has stayed up is still in a loop since %v", since)
	}
}
