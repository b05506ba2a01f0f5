package store

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/node"
)

// startStore runs a store in this process, with a control node, until the test ends.
func startStore(t *testing.T) (s *store, control *controltest.Cluster) {
	control = controltest.Start(t, controltest.Options{})
	n, err := node.Open(node.Config{Role: "store", Data: t.TempDir(), Listen: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	p, err := newProcess(n, Config{Control: control.Addresses(), Fatal: func(err error) { panic(err) }})
	if err != nil {
		t.Fatal(err)
	}
	ended := make(chan error)
	go func() { ended <- p.run(t.Context()) }()
	t.Cleanup(func() {
		if err := <-ended; err != nil {
			t.Error(err)
		}
		n.Close()
	})
	controltest.Eventually(t, func() (err error) {
		s, err = p.running()
		return err
	})
	return s, control
}

func TestAPanicOnTheLoopEndsTheProcess(t *testing.T) {
	const child, lastWords = "RANGEFEED_TEST_CHILD", "a bug on the loop"
	if os.Getenv(child) != "" {
		s, _ := startStore(t)
		s.wg.Go(func() { select {} }) // As a reader does whose disk hangs.
		get(s, func() any { panic(lastWords) })
		select {}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	cmd := exec.CommandContext(ctx, os.Args[0], "-test.run", t.Name())
	cmd.Env = append(os.Environ(), child+"=1", "TMPDIR="+t.TempDir())
	if out, _ := cmd.CombinedOutput(); ctx.Err() != nil || !strings.Contains(string(out), "panic: "+lastWords) {
		t.Fatalf("the process ended with %s, after:\n%s", cmd.ProcessState, out)
	}
}
