package main

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

func TestAPanicEndsANodeWithoutPrintingEveryGoroutine(t *testing.T) {
	const dataDir = "RANGEFEED_TEST_PANICKING_NODE"
	if dir := os.Getenv(dataDir); dir != "" {
		go func() {
			for claimed := []string(nil); len(claimed) == 0; time.Sleep(time.Millisecond) {
				claimed, _ = filepath.Glob(filepath.Join(dir, "rangefeed.*"))
			}
			panic("the node's bug")
		}()
		os.Args = []string{"rangefeed", "store", "--data", dir, "--listen", "127.0.0.1:0", "--control", "127.0.0.1:1"}
		os.Unsetenv(dataDir)
		main()
	}
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	cmd.Env, cmd.Dir = []string{dataDir + "=" + t.TempDir()}, t.TempDir() // For a core file.
	out, err := cmd.CombinedOutput()
	if !bytes.Contains(out, []byte("panic: the node's bug")) || bytes.Count(out, []byte("\ngoroutine ")) != 1 {
		t.Errorf("%v: %.2000s", err, out)
	}
}
