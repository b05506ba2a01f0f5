package conformance

import (
	"os"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

// A machine seems dead, so a copy of its disk is started elsewhere. Then the machine goes on.
func TestAStoreWhoseCopyHasTakenItsIdJoinsAgain(t *testing.T) {
	for name, copyStays := range map[string]bool{"the copy stays": true, "the copy is stopped": false} {
		t.Run(name, func(t *testing.T) {
			s := startSite(t, cluster.Config{Captures: 1, Args: map[cluster.Role][]string{cluster.Control: {"--repair-after=4s"}}})
			from, original := s.now(), s.Stores[0]
			id := s.storeID(original)
			s.place(`transfer {"key":"a","to":%d}`, id)
			before := s.commit("invoice/1", "a")

			twin, err := s.Add(cluster.Store)
			s.must(err)
			original.Pause()
			s.must(os.CopyFS(twin.Dir, os.DirFS(original.Dir)))
			s.must(twin.Start())
			if got := s.storeID(twin); got != id {
				t.Fatalf("the copy of store %d joined as store %d", id, got)
			}
			s.must(twin.WaitHealthy(s.context()))
			during := s.commit("invoice/2", "b")
			if !copyStays {
				twin.Kill()
			}

			original.Resume()
			s.storeID(original)
			s.must(s.WaitReady(s.context()))
			s.Stores[1].Kill()
			after := s.commit("invoice/3", "c")
			s.same(s.feed("from=%d", from).past(after[0].TS), before, during, after)
		})
	}
}
