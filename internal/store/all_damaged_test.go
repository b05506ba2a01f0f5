//go:build integration

package store_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

func damageMark(n *cluster.Node) string { return filepath.Join(n.Dir, "data", "DAMAGED") }

// stopAndMark stops all stores. Some have found damage that no read will meet again, as in a block of garbage.
func (s *site) stopAndMark(marked ...*cluster.Node) {
	for _, n := range s.Stores {
		n.Kill()
	}
	for _, n := range marked {
		s.check(os.WriteFile(damageMark(n), nil, 0o600))
	}
}

// spoilValue flips a bit of one value on each store.
func (s *site) spoilValue(stores ...*cluster.Node) {
	for _, n := range stores {
		path := s.firstFile(n, "*.blob")
		b, err := os.ReadFile(path)
		s.check(err)
		b[len(b)/2] ^= 1
		s.check(os.WriteFile(path, b, 0o600))
	}
}

// If both gave up their data at once, the range would be lost.
func TestDamagedStoresRejoinOneAfterTheOtherAndLoseNothing(t *testing.T) {
	t.Parallel()
	s := startWithTables(t)
	s.ctx = t.Context()
	s.stopAndMark(s.Stores[1:]...)
	for _, n := range s.Stores {
		s.check(n.Start())
	}
	damaged := func(n *cluster.Node) bool {
		_, err := os.Stat(damageMark(n))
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

// restartTheLastGoodCopy has store 1 find damage elsewhere, while the others cannot read one of the range's values.
func restartTheLastGoodCopy(t *testing.T, othersKnow bool) {
	s := startWithTables(t)
	good, others := s.Stores[0], s.Stores[1:]
	if othersKnow {
		s.stopAndMark(s.Stores...)
	} else {
		s.stopAndMark()
	}
	s.spoilValue(others...)
	s.startNodes(s.Stores...)
	s.lead("a", 1)
	good.Kill()
	s.check(os.WriteFile(damageMark(good), nil, 0o600))
	s.startNodes(good)
	if id := s.storeAt(good).ID; id != 1 {
		t.Fatalf("the store has given up the range's last good copy, and is now store %d", id)
	}
	s.lead("a", 1)
	s.readBack()
}

func TestADamagedStoreKeepsARangeWhoseOtherStoresAreDamagedToo(t *testing.T) {
	t.Parallel()
	restartTheLastGoodCopy(t, true)
}

func TestADamagedStoreKeepsARangeWhoseOtherCopiesHaveDamageThatNoReadHasMet(t *testing.T) {
	t.Parallel()
	restartTheLastGoodCopy(t, false)
}

// The move leaves a learner, and each leader meets the damage as it reads the snapshot for that.
func TestAMoveOfARangeThatNoStoreCanReadDoesNotKeepEndingThem(t *testing.T) {
	t.Parallel()
	s := startWithTables(t)
	s.ctx = t.Context()
	damaged := slices.Clone(s.Stores)
	s.stopAndMark(damaged...)
	s.spoilValue(damaged...)
	spare, err := s.Add(cluster.Store)
	s.check(err)
	s.startNodes(append(damaged, spare)...)
	s.lead("a", 1)
	ctx, cancel := context.WithTimeout(s.ctx, 5*time.Second)
	defer cancel()
	_, _ = s.admin.Move(ctx, []byte("a"), 0, s.storeAt(spare).ID) // It cannot succeed.
	tried := false
	for until := time.Now().Add(time.Minute); time.Now().Before(until); time.Sleep(100 * time.Millisecond) {
		for _, n := range damaged {
			if !n.Running() {
				t.Fatalf("a store has ended:\n%s", n.LogTail())
			}
			tried = tried || strings.Contains(n.LogTail(), "cannot read a range to copy it")
		}
	}
	if !tried {
		t.Error("no store has met the damage")
	}
}

func TestARangeIsCopiedFromTheOneDamagedStoreThatCanReadIt(t *testing.T) {
	t.Parallel()
	s := startWithTables(t)
	damaged := slices.Clone(s.Stores)
	s.stopAndMark(damaged...)
	s.spoilValue(damaged[:2]...)
	spare, err := s.Add(cluster.Store)
	s.check(err)
	s.startNodes(append(damaged, spare)...)
	s.lead("a", 1)
	_, err = s.admin.Move(s.ctx, []byte("a"), 2, s.storeAt(spare).ID)
	s.check(err)
}
