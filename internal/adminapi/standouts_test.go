package adminapi

import (
	"fmt"
	"testing"
)

func TestOnlyAStoreThatIsWorseThanTheOthersStandsOut(t *testing.T) {
	t.Parallel()
	s := Status{Captures: []Capture{{}, {Waits: &Waits{Straggler: &Straggler{Store: 2, BehindSeconds: 0.09, Step: "quorum"}}}}}
	for id := range uint64(7) {
		s.Stores = append(s.Stores, Store{ID: id + 1, Up: id < 6, SyncSeconds: 0.002})
	}
	s.Stores[0].SyncSeconds, s.Stores[1].EchoSeconds, s.Stores[2].SlowBecause, s.Stores[6].SyncSeconds = 0.08, 0.06, "its disk is slow", 9
	want := "[{3  [is slow, and is to lead nothing, because its disk is slow] 1h0m0s} " +
		"{2  [its network or CPU delays every answer to its peers by at least 60ms it holds the checkpoint 90ms behind the median store, at the step quorum] 90ms} " +
		"{1  [its disk takes 80ms to sync, and the median store's at most 2ms] 80ms}]"
	if got := fmt.Sprint(s.Standouts()); got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
	s.Captures = nil
	for i := range s.Stores {
		s.Stores[i] = Store{Up: true, SyncSeconds: 0.1 + float64(i)/50, EchoSeconds: 0.1}
	}
	if got := s.Standouts(); len(got) > 0 {
		t.Errorf("among stores that are all slow, %v stand out", got)
	}
}
