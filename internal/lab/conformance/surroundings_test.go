package conformance

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

func TestAProxyInTheEnvironmentIsNotUsedWithinTheCluster(t *testing.T) {
	proxies := []string{"http_proxy=http://127.0.0.1:1", "https_proxy=http://127.0.0.1:1", "no_proxy=", "NO_PROXY="}
	// Go sends nothing to a proxy for loopback, but does not know it by this name.
	byName := func(address string) string { return "LOCALHOST" + address[strings.LastIndex(address, ":"):] }
	s := startSite(t, cluster.Config{Controls: 3, Captures: 1, Customize: func(n *cluster.Node) {
		n.Env, n.Advertise = proxies, byName(n.Listen)
		if n.Role == cluster.Control {
			n.PeerAdvertise = byName(n.PeerListen)
		}
	}})
	put := s.command("kv", "put", "a", "1")
	put.Env = append(put.Env, proxies...)
	if out, err := put.CombinedOutput(); err != nil {
		t.Errorf("client/kv cannot write: %v\n%s", err, out)
	}
}

func TestTheRangesAreNotReadyWhileAStoreRunsWithoutItsDirectory(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	store := s.Stores[0]
	// One file stands for each directory. Without the rest, a store that happened to need a new file would end.
	for _, file := range []string{filepath.Join(store.Dir, "rangefeed.lock"), filepath.Join(store.Dir, "data", "LOCK")} {
		s.must(os.Rename(file, file+".aside"))
		if s.status().Ready {
			t.Errorf("%s is gone, and status says that another store can go", file)
		}
		s.must(os.Rename(file+".aside", file))
		s.eventually("the ranges are ready again", func() bool { return s.status().Ready })
	}
}

func TestTheRangesAreNotReadyWhileAStoreRunsWithoutItsRaftLog(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	s.commit("invoice/1", "a")
	for _, file := range must(filepath.Glob(filepath.Join(s.Stores[0].Dir, "data", "raftlog", "*.log"))) {
		s.must(os.Remove(file))
	}
	for range 5 { // A sound cluster is now and then not ready either.
		if s.status().Ready {
			t.Fatal("a store has lost its log, and status says that another can go")
		}
	}
}

func TestAControlNodeThatRunsWithoutItsDirectoryIsNotUp(t *testing.T) {
	s := startSite(t, cluster.Config{Controls: 3, Captures: 1})
	allUp := func() bool {
		controls := decode[struct{ Controls []adminapi.Control }](s.call(s.control, "GET /v1/status")).Controls
		return !slices.ContainsFunc(controls, func(c adminapi.Control) bool { return !c.Up })
	}
	dir := s.Controls[1].Dir
	// The node opens neither again while it runs, so it cannot end for want of them.
	for _, file := range []string{filepath.Join(dir, "rangefeed.lock"), filepath.Join(dir, "etcd", "member", "snap", "db")} {
		s.eventually("all control nodes are up", allUp)
		s.must(os.Rename(file, file+".aside"))
		if allUp() {
			t.Errorf("%s is gone, and status says that another control node can go", file)
		}
		s.must(os.Rename(file+".aside", file))
	}
	s.eventually("all control nodes are up again", allUp)
}
