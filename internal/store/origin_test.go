package store_test

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/store/engine"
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

// The earlier release kept what a store had heard only beside its data.
func TestALaterDiskOfTheEarlierReleaseIsNotAcceptedAsOld(t *testing.T) {
	t.Parallel()
	copied := time.Now()
	s := start(t, 3)
	s.check(s.put("k", 100))
	s.Stop()
	n, control := s.Stores[0], s.Controls[0]
	data, err := engine.OpenPebble(engine.PebbleConfig{Dir: filepath.Join(n.Dir, "data"), Log: slog.New(slog.DiscardHandler), Fatal: func(err error) { panic(err) }})
	s.check(err)
	data.Delete([]byte{engine.MetaPrefix, 'h'})
	data.Sync()()
	s.check(data.Close())

	control.Args = []string{"--accept-old-stores", time.Now().Format(time.RFC3339), "--old-stores-from", copied.Format(time.RFC3339)}
	s.startNodes(control)
	s.eventually("the order is carried out", func() bool { return s.admin.AcceptOldStores(s.ctx) == nil })
	before := strings.Count(n.LogTail(), "msg=serving")
	s.check(n.Start())
	s.eventually("the store has been answered", func() bool { return !n.Running() || strings.Count(n.LogTail(), "msg=serving") > before })
	if log := n.LogTail(); !strings.Contains(log, "give the store its old directory") {
		t.Errorf("the store has not been refused:\n%s", log)
	}
	n.Kill()
	s.check(errors.Join(os.RemoveAll(n.Dir), n.Start())) // It must not be left as if it had crashed.
}
