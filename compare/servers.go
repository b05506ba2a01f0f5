package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

const (
	startTimeout = 2 * time.Minute
	tryTimeout   = 2 * time.Second
	pollInterval = 100 * time.Millisecond
	logTailBytes = 2 << 10
)

// servers are a peer's processes, and all else that must be undone after its turn.
type servers struct {
	dir     string
	running []int
	logs    []string
	undo    []func()
}

func (s *servers) pids() []int { return s.running }

func (s *servers) onClose(f func()) { s.undo = append(s.undo, f) }

func (s *servers) close() {
	for _, f := range slices.Backward(s.undo) {
		f()
	}
}

// closeIf is deferred by a function that starts a system.
func (s *servers) closeIf(err *error) {
	if *err != nil {
		s.close()
	}
}

func (s *servers) addresses(n int) (addrs []string, err error) {
	for range n {
		addr, release, err := cluster.ReserveAddress()
		if err != nil {
			return nil, err
		}
		s.onClose(release)
		addrs = append(addrs, addr)
	}
	return addrs, nil
}

// start runs a server, which gets the signal when its turn or this process ends.
func (s *servers) start(cmd *exec.Cmd, stop syscall.Signal) error {
	log, err := os.CreateTemp(s.dir, "log")
	if err != nil {
		return err
	}
	defer log.Close()
	if cmd.SysProcAttr == nil {
		cmd.SysProcAttr = &syscall.SysProcAttr{}
	}
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr.Pdeathsig = log, log, stop
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("%w; `make compare` fetches and builds the servers", err)
	}
	s.running, s.logs = append(s.running, cmd.Process.Pid), append(s.logs, log.Name())
	s.onClose(func() {
		_ = cmd.Process.Signal(stop)
		_ = cmd.Wait()
	})
	return nil
}

// await calls ready until it succeeds.
func (s *servers) await(ctx context.Context, ready func(context.Context) error) error {
	for deadline := time.Now().Add(startTimeout); ; time.Sleep(pollInterval) {
		try, cancel := context.WithTimeout(ctx, tryTimeout)
		err := ready(try)
		cancel()
		if err == nil {
			return nil
		}
		if ctx.Err() != nil || time.Now().After(deadline) {
			out, _ := os.ReadFile(s.logs[0])
			return fmt.Errorf("it did not start: %w\n%s", err, out[max(0, len(out)-logTailBytes):])
		}
	}
}

func runOnce(cmd *exec.Cmd) error {
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", cmd, err, out)
	}
	return nil
}
