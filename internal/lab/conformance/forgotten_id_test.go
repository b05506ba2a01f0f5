package conformance

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

func TestOldStoresAreAcceptedThoughOneWasReplacedSinceTheBackup(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	s.commit("invoice/1", "a")
	s.Stop()
	backup, copied := s.backUp(), afterTimestamps()
	s.restart(nil, intact)
	s.restart(s.Stores[:1], func(n *cluster.Node) error { return os.RemoveAll(n.Dir) })
	s.commit("invoice/1", "lost")
	s.settles() // By then control has forgotten the replaced store's id.
	s.Stop()
	for _, n := range s.Stores {
		s.must(n.Restore(backup))
	}
	s.acceptOldStores(copied)
	s.holds("invoice/1", "a")
	for _, n := range s.Stores {
		if retired, _ := filepath.Glob(filepath.Join(n.Dir, "retired", "*")); len(retired) > 0 {
			t.Errorf("%s has set its data aside", n.Name)
		}
	}
}

// Only the time of the backup tells its disk from that of a store which the backup has too.
func TestAStoreThatWasAddedSinceTheBackupIsNotAcceptedWithOldStores(t *testing.T) {
	t.Parallel()
	for name, running := range map[string]bool{"it is started with the rest": false, "it is never stopped": true} {
		t.Run(name, func(t *testing.T) { testALaterStoreBesideOldOnes(t, running) })
	}
}

func testALaterStoreBesideOldOnes(t *testing.T, running bool) {
	s := startSite(t, cluster.Config{Captures: 1})
	s.commit("invoice/1", "a")
	s.Stop()
	backup, copied, old := s.backUp(), afterTimestamps(), s.Stores
	later, err := s.Add(cluster.Store)
	s.must(err)
	s.restart(nil, intact)
	id := s.storeID(later)
	s.place(`move {"key":"invoice/1","from":%d,"to":%d}`, s.storeID(old[0]), id)
	s.commit("invoice/1", "lost")
	if each(old, (*cluster.Node).Kill); !running {
		later.Stop()
	}
	s.Controls[0].Stop()
	for _, n := range old {
		s.must(n.Restore(backup))
	}
	s.orderOldStores(copied)
	s.must(s.Start())
	s.confirmOldStores()
	s.eventually("the later store is turned away", func() bool { return !later.Running() })
	if log := later.LogTail(); !strings.Contains(log, "give the store its old directory, or an empty one") {
		t.Fatalf("its last words were:\n%s", log)
	}
	s.must(os.RemoveAll(later.Dir))
	s.restart(nil, intact)
	s.holds("invoice/1", "a")
}
