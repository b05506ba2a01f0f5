package conformance

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

func TestTheRangesAreNotReadyWhileAStoreRunsWithoutItsRaftLog(t *testing.T) {
	if knownbug.Expected(t, "`status` says `ready` while a running store has lost some of its files") {
		return
	}
	s := startSite(t, cluster.Config{Captures: 1})
	s.eventually("the ranges are ready", func() bool { return s.status().Ready })
	segments, err := filepath.Glob(filepath.Join(s.Stores[0].Dir, "data", "raftlog", "*.log"))
	if err != nil || len(segments) == 0 {
		t.Fatalf("the store has no Raft log to delete: %v", err)
	}
	for _, segment := range segments {
		s.must(os.Remove(segment))
	}
	if s.status().Ready {
		t.Error("a store's Raft log is gone, and status says that another store can go")
	}
}
