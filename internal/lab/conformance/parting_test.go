package conformance

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/note"
)

// awaitParting waits until each of some stores has parted from a peer.
func (s site) awaitParting(stores ...*cluster.Node) {
	s.Helper()
	for _, n := range stores {
		s.eventually(n.Name+" has parted", func() bool { return strings.Contains(string(must(os.ReadFile(n.Log))), "parted from a peer") })
	}
}

// awaitCheckpoint waits for one that is later than the call, and logs how long that took.
func (s site) awaitCheckpoint(after string) {
	s.Helper()
	began, now := time.Now(), s.now()
	s.eventually("the checkpoint goes on after "+after, func() bool { return s.status().Captures[0].Checkpoint > now })
	note.Printf(s, "status showed a new checkpoint %s after %s", time.Since(began).Round(time.Millisecond), after)
}

// Three stores have nowhere to put the dead one's replicas, so only the partings can help.
func TestStoresRestartBesideADeadOneUnaided(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	live := s.Stores[:2]
	s.Stores[2].Kill()
	s.awaitParting(live...)
	before := s.commit("invoice/1", "a")
	for _, crashed := range [][]*cluster.Node{live[:1], live[1:], live} {
		each(crashed, (*cluster.Node).Kill)
		for _, n := range crashed {
			s.must(n.Start())
		}
		s.awaitCheckpoint("a crash")
	}
	after := s.commit("invoice/2", "b")
	s.same(s.feed("from=0").past(after[0].TS), before, after)

	s.must(s.Stores[2].Start())
	s.must(s.WaitReady(s.context()))
	s.Stores[0].Kill()
	s.awaitCheckpoint("another store's death")
}

// Control's own disks may be old then, and hold a parting from a peer that has since come back.
func TestAColdStartOfControlVoidsPartings(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	s.Stores[2].Kill()
	s.awaitParting(s.Stores[:2]...)
	s.Stores[1].Kill()
	s.Controls[0].Kill()
	s.must(s.Controls[0].Start())
	s.must(s.Stores[1].Start())
	s.eventually("the store waits for the dead one", func() bool { return strings.Contains(s.Stores[1].LogTail(), "replicas wait for a peer that is away") })
}
