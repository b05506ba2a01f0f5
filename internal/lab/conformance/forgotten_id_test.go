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
	backup := s.backUp()
	s.restart(nil, intact)
	s.restart(s.Stores[:1], func(n *cluster.Node) error { return os.RemoveAll(n.Dir) })
	s.commit("invoice/1", "lost")
	s.settles() // By then control has forgotten the replaced store's id.
	s.Stop()
	for _, n := range s.Stores {
		s.must(n.Restore(backup))
	}
	s.rebuildControl()
	s.holds("invoice/1", "a")
	for _, n := range s.Stores {
		if retired, _ := filepath.Glob(filepath.Join(n.Dir, "retired", "*")); len(retired) > 0 {
			t.Errorf("%s has set its data aside", n.Name)
		}
	}
}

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
	backup, old := s.backUp(), s.Stores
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
	s.must(os.RemoveAll(s.Controls[0].Dir))
	s.Controls[0].Args = []string{"--recover"}
	s.must(s.Start())
	if !running {
		s.says("is from a later moment", "recover", "control")
		s.rangefeed(1, "recover", "control", "--confirm")
		later.Stop()
	}
	s.awaitOffers(len(old))
	s.rangefeed(0, "recover", "control", "--confirm")
	if running {
		s.eventually("the later store is refused", func() bool { return strings.Contains(later.LogTail(), "refusing to work with a control node") })
		later.Kill()
	}
	s.exitsWith(later, "a history that control does not have")
	s.must(os.RemoveAll(later.Dir))
	s.restart(nil, intact)
	s.holds("invoice/1", "a")
}
