package store

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/node"
)

// startStore runs a store in this process, with a control node, until the test ends.
func startStore(t *testing.T, stuckAfter time.Duration) (s *store, control *controltest.Cluster) {
	control = controltest.Start(t, controltest.Options{})
	n, err := node.Open(node.Config{Role: "store", Data: t.TempDir(), Listen: "127.0.0.1:0", StuckAfter: stuckAfter})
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
		s, _ := startStore(t, 0)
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

func TestControlCountsAStoreAsDownWhileItsLoopIsStuck(t *testing.T) {
	s, control := startStore(t, time.Second)
	await := func(up bool) {
		controltest.Eventually(t, func() error {
			if stores := control.Nodes[0].Status().Stores; stores[0].Up != up {
				return fmt.Errorf("control says %+v", stores[0])
			}
			return nil
		})
	}
	await(true)
	stuck, free := context.WithCancel(t.Context())
	defer free()
	s.do(func() { <-stuck.Done() })
	await(false)
	free()
	await(true)
}

func TestFencesDoNotWaitInTheInboxWhileRequestsPassThem(t *testing.T) {
	s, _ := startStore(t, 0)
	stuck, free := context.WithCancel(t.Context())
	defer free()
	s.do(func() { <-stuck.Done() })
	for len(s.inbox) < maxWaitingInputs/2 {
		s.do(func() {})
	}
	honest, err := s.link.Timestamp(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	controltest.Eventually(t, func() error {
		s.intake.mu.Lock()
		defer s.intake.mu.Unlock()
		if s.intake.fence <= honest {
			return fmt.Errorf("a request with the timestamp %d would be judged by the fence %d", honest, s.intake.fence)
		}
		return nil
	})
}
