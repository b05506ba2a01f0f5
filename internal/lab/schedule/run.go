//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/affinity"
)

// timeout ends a test that hangs, with the stacks of its goroutines.
const timeout = 30 * time.Minute

// A result is how one test ended.
type result struct {
	test
	cost
	err    error
	output []byte
}

type runner struct {
	scratch  scratch
	env      []string
	subtests string // A pattern, or empty for all.
}

func (r runner) run(ctx context.Context, t test, allowed []int) result {
	parent := r.scratch.memory
	if t.timed || t.alone || t.disk {
		parent = r.scratch.disk
	}
	tmp, err := openDir(parent)
	if err != nil {
		return result{test: t, err: err}
	}
	defer os.RemoveAll(tmp)

	selected := exactly(t.name)
	if r.subtests != "" && !strings.Contains(t.name, "/") {
		selected += "/" + r.subtests
	}
	var output bytes.Buffer
	cmd := exec.CommandContext(ctx, t.binary, append([]string{"-test.paniconexit0", "-test.timeout=" + timeout.String(), "-test.run=" + selected, "-test.skip=" + strings.Join(t.apart, "|")}, t.args...)...)
	cmd.Dir, cmd.Stdout, cmd.Stderr, cmd.WaitDelay = t.dir, &output, &output, time.Minute
	cmd.Env = slices.Concat(cmd.Environ(), r.env, []string{"TMPDIR=" + tmp})
	if t.threads > 0 {
		cmd.Env = append(cmd.Env, fmt.Sprint("GOMAXPROCS=", min(t.threads, len(allowed))))
	}
	// Linux divides the cores between sessions first, so a test with a thousand busy threads cannot starve one with few.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }

	began, ended := time.Now(), make(chan error)
	go func() {
		runtime.LockOSThread() // The process inherits this thread's cores, and the thread ends with the goroutine.
		if err := affinity.Confine(0, allowed); err != nil {
			ended <- err
			return
		}
		ended <- cmd.Run()
	}()
	res := result{test: t, err: <-ended}
	res.output, res.seconds = output.Bytes(), time.Since(began).Seconds()
	if state := cmd.ProcessState; state != nil {
		res.cores = (state.UserTime() + state.SystemTime()).Seconds() / res.seconds
	}
	if res.err == nil && bytes.HasPrefix(res.output, []byte("testing: warning: no tests to run")) {
		res.err = errors.New("it did not run")
	}
	return res
}
