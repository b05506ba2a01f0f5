package store_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
)

// Linux refuses to sync the files of /proc, which shows whether a node has tried.
func TestANodeSyncsTheFilesThatItFindsBeforeItServes(t *testing.T) {
	t.Parallel()
	binary := clustertest.Binary(t)
	for _, role := range [][]string{{"control"}, {"store", "--control", "127.0.0.1:1"}} {
		dir := t.TempDir()
		if err := os.Symlink("/proc/version", filepath.Join(dir, "unpacked")); err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		out, err := exec.CommandContext(ctx, binary, append(role, "--data", dir, "--listen", "127.0.0.1:0")...).CombinedOutput()
		if cancel(); !strings.Contains(string(out), "unpacked") {
			t.Errorf("%s has ended with %v:\n%s", role[0], err, out)
		}
	}
}
