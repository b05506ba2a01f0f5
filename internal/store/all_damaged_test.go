//go:build integration

package store_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

// Each store has found damage that no read will meet again, as in a block of garbage. If all gave up their data at once, the range would be lost.
func TestStoresThatAreAllDamagedRejoinOneAfterTheOtherAndLoseNothing(t *testing.T) {
	s := startWithTables(t)
	s.ctx = t.Context()
	for _, n := range s.Stores {
		n.Kill()
	}
	mark := func(n *cluster.Node) string { return filepath.Join(n.Dir, "data", "DAMAGED") }
	for _, n := range s.Stores {
		s.check(os.WriteFile(mark(n), nil, 0o600))
		s.check(n.Start())
	}
	damaged := func(n *cluster.Node) bool {
		_, err := os.Stat(mark(n))
		return err == nil
	}
	for deadline := time.Now().Add(5 * time.Minute); slices.ContainsFunc(s.Stores, damaged); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("some store has kept its damaged data:\n%s", s.Stores[slices.IndexFunc(s.Stores, damaged)].LogTail())
		}
	}
	s.check(s.put("after", 10))
	s.readBack()
}
