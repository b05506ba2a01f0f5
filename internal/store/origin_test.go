package store_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/internal/uplink"
)

// Retired data is in just this state: marked, and without the link's file.
func TestAStoreLeavesAnotherClustersDamagedDataAlone(t *testing.T) {
	t.Parallel()
	s, other := start(t, 3), start(t, 3)
	s.check(s.put("k", 100))
	s.Stop()
	n := s.Stores[0]
	s.check(errors.Join(os.Remove(filepath.Join(n.Dir, uplink.MemoryFile)), os.WriteFile(filepath.Join(n.Dir, "data", "DAMAGED"), nil, 0o600)))
	n.Control = other.ControlAddrs()
	s.check(n.Start())
	s.eventually("the store has decided", func() bool { return !n.Running() || strings.Contains(n.LogTail(), "data aside") })
	if log := n.LogTail(); n.Running() || !strings.Contains(log, "belongs to another cluster") || s.retired(n) > 0 {
		t.Fatalf("the store has not refused the data:\n%s", log)
	}
	n.Control = nil
	s.check(os.Remove(filepath.Join(n.Dir, uplink.MemoryFile)))
	s.startNodes(s.Nodes()...)
	s.readBack()
}
