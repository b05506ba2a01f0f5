package cluster_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
)

func TestNoThreadOfAPausedNodeRunsOn(t *testing.T) {
	n := clustertest.Start(t, cluster.Config{}).Stores[0]
	for range 20 {
		n.Pause()
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", n.PID())) // The pattern is well formed.
		for _, thread := range threads {
			if status, err := os.ReadFile(thread); err == nil && !bytes.Contains(status, []byte("State:\tT")) {
				t.Fatalf("a thread has not stopped:\n%.100s", status)
			}
		}
		n.Resume()
	}
}
