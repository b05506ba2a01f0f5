package store_test

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

// Only waiting can show that something is not deleted. These outlast the stores' own pauses.
const (
	retiredPatience      = 3 * time.Second
	staleReplicaPatience = 6 * time.Second
	// recordPatience lets control hear and record the stores' counts of synced writes.
	recordPatience = 2 * time.Second
)

func (s *site) eventually(what string, done func() bool) {
	s.t.Helper()
	for !done() {
		if s.ctx.Err() != nil {
			s.t.Fatalf("gave up waiting until %s", what)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func (s *site) startNodes(nodes ...*cluster.Node) {
	s.t.Helper()
	for _, n := range nodes {
		s.check(n.Start())
	}
	for _, n := range nodes {
		s.check(n.WaitHealthy(s.ctx))
	}
}

// saveData kills a store and copies its data. It returns a function that kills the store
// again, and puts that copy back.
func (s *site) saveData(n *cluster.Node) (restore func()) {
	data, saved := filepath.Join(n.Dir, "data"), s.t.TempDir()
	n.Kill()
	s.check(os.CopyFS(saved, os.DirFS(data)))
	return func() {
		n.Kill()
		s.check(os.RemoveAll(data))
		s.check(os.CopyFS(data, os.DirFS(saved)))
	}
}

func (s *site) retired(n *cluster.Node) int {
	paths, err := filepath.Glob(filepath.Join(n.Dir, "retired", "*", "data", "MANIFEST-*"))
	s.check(err)
	for i := range paths {
		paths[i] = filepath.Dir(paths[i])
	}
	return len(slices.Compact(paths))
}

func (s *site) storeAt(n *cluster.Node) (newest client.StoreStatus) {
	status, err := s.admin.Status(s.ctx)
	s.check(err)
	for _, store := range status.Stores {
		if store.Address == n.Addr() && store.ID > newest.ID {
			newest = store
		}
	}
	return newest
}

func TestRetiredDataIsKeptUntilEveryRangeHasAllOfItsReplicas(t *testing.T) {
	t.Parallel()
	s := start(t, 4)
	nodes, voters := s.stores(), s.rangeOf("a").Voters
	spare := 1 + 2 + 3 + 4 - voters[0] - voters[1] - voters[2]
	s.check(s.admin.Split(s.ctx, []byte("m")))
	_, err := s.admin.Move(s.ctx, []byte("z"), voters[1], spare)
	s.check(err)
	// The range of "a" is to lose both of these disks, and that of "z" only the first.
	first, second := nodes[voters[0]], nodes[voters[1]]
	oldFirst, oldSecond := s.saveData(first), s.saveData(second)
	s.startNodes(first, second)
	for range 10 {
		s.check(s.put("a", 100))
		s.check(s.put("z", 100))
	}
	time.Sleep(recordPatience)
	latestSecond := s.saveData(second)
	oldFirst()
	oldSecond()
	s.startNodes(first, second)
	expect := func(when string, ofFirst, ofSecond int) {
		t.Helper()
		time.Sleep(retiredPatience)
		if got := [2]int{s.retired(first), s.retired(second)}; got != [2]int{ofFirst, ofSecond} {
			t.Fatalf("%s, the stores keep %v retired directories, and should keep %d and %d", when, got, ofFirst, ofSecond)
		}
	}
	s.eventually("a successor has a replica", func() bool { return s.storeAt(first).Replicas+s.storeAt(second).Replicas > 0 })
	expect("after the repair of one range", 1, 1)

	oldSecond()
	s.check(s.Controls[0].Restart())
	s.startNodes(second)
	expect("after a second retirement, and with a control node that has never heard of the lost range", 1, 2)

	latestSecond()
	s.startNodes(second)
	s.eventually("the retired data is deleted", func() bool { return s.retired(first)+s.retired(second) == 0 })
	s.readBack()
}

func TestAReplicaThatMissedItsRemovalStaysWhileItsRangeHasNoQuorum(t *testing.T) {
	t.Parallel()
	s := start(t, 4)
	s.check(s.put("k", 100))
	nodes, voters := s.stores(), s.rangeOf("k").Voters
	spare := 1 + 2 + 3 + 4 - voters[0] - voters[1] - voters[2]
	stale, members := nodes[voters[0]], []*cluster.Node{nodes[voters[1]], nodes[voters[2]], nodes[spare]}
	stale.Kill()
	_, err := s.admin.Move(s.ctx, []byte("k"), voters[0], spare)
	s.check(err)
	for _, n := range members {
		n.Kill()
	}
	s.startNodes(stale)
	time.Sleep(staleReplicaPatience)
	if s.metric(stale, "rangefeed_store_replicas_destroyed_total") != "0" {
		t.Fatal("the only copy that is left was destroyed")
	}
	s.startNodes(members...)
	s.eventually("the replica is destroyed", func() bool { return s.metric(stale, "rangefeed_store_replicas_destroyed_total") == "1" })
}

func (s *site) metric(n *cluster.Node, name string) string {
	response, err := http.Get("http://" + n.Addr() + "/metrics")
	s.check(err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	s.check(err)
	_, rest, _ := strings.Cut(string(text), "\n"+name+" ")
	value, _, _ := strings.Cut(rest, "\n")
	return value
}
