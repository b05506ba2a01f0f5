package store_test

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAFullDiskStopsItsStoreWithAdviceAndLosesNothingAcknowledged(t *testing.T) {
	s := start(t, 3)
	s.check(s.put("k", 100))
	id := s.rangeOf("k").Leader
	n := s.stores()[id]
	const room = 1 << 20 // In each file.
	s.check(unix.Prlimit(n.PID(), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: room, Max: room}, nil))
	for i := 0; n.Running(); i++ {
		if _ = s.put(fmt.Sprint("k", i), room/8); i == 500 { // Some may fail as the leader stops.
			t.Fatal("the store is still running")
		}
	}
	if log := n.LogTail(); !strings.Contains(log, "is full or failing") || !strings.Contains(log, "free some space") || strings.Contains(log, "goroutine ") {
		t.Fatalf("its last words were:\n%s", log)
	}
	s.check(n.Start())
	s.check(n.WaitHealthy(s.ctx))
	s.lead("k", id)
	s.readBack()
}
