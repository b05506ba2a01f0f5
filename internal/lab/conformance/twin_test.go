package conformance

import (
	"bytes"
	"os"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/fault"
	"github.com/rangefeed/rangefeed/internal/timeline"
)

// allStoresUp reports whether control hears as many stores as there are processes.
func (s site) allStoresUp() bool {
	up := 0
	for _, store := range s.status().Stores {
		if store.Up {
			up++
		}
	}
	return up == len(s.Stores)
}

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
			s.must(cluster.Snapshot(original.Dir, twin.Dir))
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
			if copyStays {
				s.eventually("each of the two has an id of its own", s.allStoresUp)
			}
			s.must(s.WaitReady(s.context()))
			s.Stores[1].Kill()
			after := s.commit("invoice/3", "c")
			s.same(s.feed("from=%d", from).past(after[0].TS), before, during, after)
		})
	}
}

// After a power cut each join begins a timeline, and waits out the last one's leases. That is time enough for the other to take the id back.
func TestTwoCopiesThatStartTogetherDoNotKeepTakingTurns(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	from, original := s.now(), s.Stores[0]
	before := s.commit("invoice/1", "a")
	for _, store := range s.Stores {
		store.Kill()
	}
	twin, err := s.Add(cluster.Store)
	s.must(err)
	s.must(cluster.Snapshot(original.Dir, twin.Dir))
	s.must(original.Start())
	time.Sleep(timeline.Lease / 2)
	s.must(s.Start())

	s.eventually("each of the two has an id of its own", func() bool {
		turns := 0
		for _, n := range []*cluster.Node{original, twin} {
			log, err := os.ReadFile(n.Log)
			s.must(err)
			turns += bytes.Count(log, []byte("another process has joined with a copy"))
		}
		if turns > 12 { // So many take minutes of pauses.
			s.Fatalf("the two have taken %d turns", turns)
		}
		return s.allStoresUp()
	})
	after := s.commit("invoice/2", "b")
	s.same(s.feed("from=%d", from).past(after[0].TS), before, after)
}

// The original cannot hear that it has a successor. If its peers went on sending to it, they would never miss it, and the copy would never hear that it is behind.
func TestPeersLeaveAnOriginalThatIsCutOffFromControl(t *testing.T) {
	s, rig := startRiggedSite(t, cluster.Config{Captures: 1})
	from, original := s.now(), s.Stores[0]
	id := s.storeID(original)
	before := s.commit("invoice/1", "a")
	apart := []string{original.Name, s.Controls[0].Name}
	rig.Apply(fault.Rule{From: apart, To: apart, Cut: true, Reset: true})

	twin, err := s.Add(cluster.Store)
	s.must(err)
	original.Pause()
	s.must(cluster.Snapshot(original.Dir, twin.Dir))
	original.Resume()
	s.Stores[2].Pause() // So the original takes part, and a peer sees it get ahead of the copy.
	during := s.commit("invoice/2", "b")
	s.Stores[2].Resume()

	s.must(twin.Start())
	s.eventually("the copy has joined under a new id", func() bool { return s.storeID(twin) != id })
	after := s.commit("invoice/3", "c")
	s.same(s.feed("from=%d", from).past(after[0].TS), before, during, after)
}
