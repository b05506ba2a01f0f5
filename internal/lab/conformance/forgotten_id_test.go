package conformance

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

func TestOldStoresAreAcceptedThoughOneWasReplacedSinceTheBackup(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	s.commit("invoice/1", "a")
	s.Stop()
	backup := s.backUp()
	s.restart(nil, intact)
	s.restart(s.Stores[:1], func(n *cluster.Node) error { return os.RemoveAll(n.Dir) })
	s.commit("invoice/1", "lost")
	s.settles() // By then control has forgotten the replaced store's id.
	s.Stop()
	for _, n := range s.Stores {
		s.must(n.Restore(backup))
	}
	s.acceptOldStores()
	s.holds("invoice/1", "a")
	for _, n := range s.Stores {
		if retired, _ := filepath.Glob(filepath.Join(n.Dir, "retired", "*")); len(retired) > 0 {
			t.Errorf("%s has set its data aside", n.Name)
		}
	}
}

// Nothing tells its disk from that of a store which the backup has too.
func TestAStoreThatWasAddedSinceTheBackupIsNotAcceptedWithOldStores(t *testing.T) {
	t.Parallel()
	if !knownbug.Expected(t, "`--accept-old-stores` also admits a store that has kept its latest disk") {
		t.Run("one store", testALaterStoreBesideOldOnes)
	}
}

func testALaterStoreBesideOldOnes(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	s.commit("invoice/1", "a")
	s.Stop()
	backup, old := s.backUp(), s.Stores
	later, err := s.Add(cluster.Store)
	s.must(err)
	s.restart(nil, intact)
	id := s.storeID(later)
	s.place(`move {"key":"invoice/1","from":%d,"to":%d}`, s.storeID(old[0]), id)
	s.commit("invoice/1", "lost")
	s.Stop()
	for _, n := range old {
		s.must(n.Restore(backup))
	}
	s.Controls[0].Args = []string{"--accept-old-stores", time.Now().Format(time.RFC3339)}
	s.must(errors.Join(s.Start(), s.Controls[0].WaitHealthy(s.context())))
	s.eventually("the later store has its answer", func() bool {
		for _, store := range s.status().Stores {
			if store.Up && store.Address == later.Addr() {
				if store.ID == id {
					t.Error("a disk of the history that was given up is admitted")
				}
				return true
			}
		}
		return !later.Running()
	})
}
