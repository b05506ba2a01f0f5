//go:build linux

package main

import (
	"bufio"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
)

func TestUpStartsEveryStoreOfAKeptClusterOrSaysThatItDoesNot(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Dir: t.TempDir(), Controls: 3, Stores: 4})
	clustertest.KeepAddresses(t, c.Dir)
	if err := c.Close(); err != nil {
		t.Fatal(err)
	}
	for flag, want := range map[string]string{"--log-level=info": "Starting 7 nodes", "--stores=3": "has 4 stores"} {
		up := exec.CommandContext(t.Context(), clustertest.Binary(t), "up", "--data", c.Dir, "--captures=0", "--control-listen", c.Controls[0].Listen, flag)
		errs, err := up.StderrPipe()
		if err != nil || up.Start() != nil {
			t.Fatal("cannot start up", err)
		}
		if first, _ := bufio.NewReader(errs).ReadString('\n'); !strings.Contains(first, want) {
			t.Errorf("with %s, up began with %q", flag, first)
		}
		_, _ = up.Process.Signal(os.Interrupt), up.Wait()
	}
}
