package main

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
)

// The line is the help's own example for a laptop, made smaller. Bench may run a cluster of its own, or refuse.
func TestBenchLeavesAloneTheClusterThatIsExportedForOtherVerbs(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Captures: 1})
	control := strings.Join(c.ControlAddrs(), ",")
	bench := exec.CommandContext(t.Context(), clustertest.Binary(t), strings.Fields("bench --rate 50 --stores 3 --ranges 3 --duration 1s")...)
	bench.Env = append(os.Environ(), "RANGEFEED_CONTROL="+control)
	said, _ := bench.CombinedOutput()
	if code, rows, stderr := runLine(t, "kv scan --control "+control); code != exitOK || rows != "" {
		t.Errorf("the cluster was empty, and now has %d keys; the scan said %q, and bench:\n%.400s", strings.Count(rows, "\n"), stderr, said)
	}
}
