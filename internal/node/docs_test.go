package node_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
)

func TestTheCommandsOfTheSecurityGuideWork(t *testing.T) {
	_, script, _ := strings.Cut(string(must(os.ReadFile("../../docs/security.md"))), "```sh\n")
	script, _, _ = strings.Cut(script, "```")
	for _, addr := range regexp.MustCompile(`127\.0\.0\.1:7\d00|127\.0\.0\.1:760\d`).FindAllString(script, -1) {
		free, release, err := cluster.ReserveAddress()
		if err != nil {
			t.Fatal(err)
		}
		defer release()
		script = strings.ReplaceAll(script, addr, free)
	}
	path := "PATH=" + filepath.Dir(clustertest.Binary(t)) + ":" + os.Getenv("PATH")

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, "bash", "-e", "-c", "trap 'kill $(jobs -p); wait' EXIT\n"+script)
	cmd.Dir, cmd.Env = t.TempDir(), append(os.Environ(), path)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	out, err := cmd.CombinedOutput()
	if err != nil || !strings.Contains(string(out), "booked") || !strings.Contains(string(out), `may read only within the prefixes ["load/"]`) {
		t.Fatalf("%v\n%s", err, out)
	}
}
