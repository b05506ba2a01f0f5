//go:build integration

package outside

import (
	"os/exec"
	"path/filepath"
	"testing"
)

// Earlier builds the command at an earlier commit of this repository, and returns its path.
func Earlier(t testing.TB, commit string) string {
	dir := t.TempDir()
	cmd := exec.CommandContext(t.Context(), "bash", "-euo", "pipefail", "-c",
		`git archive "$0" go.mod go.sum client cmd internal proto | tar -x -C "$1" && cd "$1" && CGO_ENABLED=0 go build -trimpath -buildvcs=false ./cmd/rangefeed`, commit, dir)
	cmd.Dir = Root()
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("build %s, which takes a clone with its history: %v\n%s", commit, err, out)
	}
	return filepath.Join(dir, "rangefeed")
}
