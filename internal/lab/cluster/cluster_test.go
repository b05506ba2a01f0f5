package cluster_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/certs/certstest"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
)

func TestADirectoryKeepsItsAddressesAndHasOneUser(t *testing.T) {
	cfg := cluster.Config{Dir: t.TempDir(), Controls: 3}
	first, err := cluster.New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := cluster.New(cfg); err == nil || !strings.Contains(err.Error(), "running already") {
		t.Errorf("a second user got %v", err)
	}
	clustertest.KeepAddresses(t, cfg.Dir)
	if err := first.Close(); err != nil {
		t.Fatal(err)
	}
	again, err := cluster.New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	defer again.Close()
	if !slices.Equal(first.ControlAddrs(), again.ControlAddrs()) {
		t.Errorf("%v became %v", first.ControlAddrs(), again.ControlAddrs())
	}
}

func TestANodeThatCannotStartIsReportedWithItsLog(t *testing.T) {
	c, err := cluster.New(cluster.Config{Binary: clustertest.Binary(t), Args: map[cluster.Role][]string{cluster.Store: {"--nonsense"}}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if err := c.Start(); err != nil {
		t.Fatal(err)
	}
	if err := c.WaitReady(t.Context()); err == nil || !strings.Contains(err.Error(), "unknown flag: --nonsense") {
		t.Errorf("got %v", err)
	}
}

func TestNodesRestartInPlaceAndEndWithTheCluster(t *testing.T) {
	c := clustertest.Start(t, cluster.Config{})
	n := c.Stores[0]
	old := n.PID()
	n.Pause()
	if err := n.Restart(); err != nil {
		t.Fatal(err)
	}
	if err := c.WaitReady(t.Context()); err != nil || n.PID() == old {
		t.Fatalf("process %d became %d: %v", old, n.PID(), err)
	}
	pid := n.PID()
	if err := c.Close(); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(filepath.Dir(n.Dir)); err == nil || syscall.Kill(pid, 0) == nil {
		t.Error("the directory or a process is left")
	}
}

func TestNodesTakeNoCertificatesThatWereExportedForAnotherCluster(t *testing.T) {
	t.Setenv("RANGEFEED_CERTS", certstest.New(t).Path(certs.Node, "other"))
	clustertest.Start(t, cluster.Config{})
}

func TestAStoreThatHasLostItsDirectoryStillCounts(t *testing.T) {
	c, err := cluster.New(cluster.Config{Dir: t.TempDir(), Stores: 5})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	// The first has lost its log, the second its directory, and the last two have never run.
	if err := errors.Join(os.Mkdir(c.Stores[0].Dir, 0o750), os.WriteFile(c.Stores[1].Log, nil, 0o600), os.Mkdir(c.Stores[2].Dir, 0o750)); err != nil {
		t.Fatal(err)
	}
	if kept := cluster.KeptStores(c.Dir); kept != 3 {
		t.Errorf("%d stores were counted, and three have run", kept)
	}
}
