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

func (r runner) run(ctx context.Context, t test) result {
	parent := r.scratch.memory
	if t.timed || t.disk {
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
		cmd.Env = append(cmd.Env, fmt.Sprint("GOMAXPROCS=", min(t.threads, runtime.NumCPU())))
	}
	// Linux divides the cores between sessions first, so a test with a thousand busy threads cannot starve one with few.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }

	runtime.LockOSThread() // The kernel kills the process when the thread that started it ends.
	defer runtime.UnlockOSThread()
	began := time.Now()
	res := result{test: t, err: cmd.Run()}
	res.output, res.seconds = output.Bytes(), time.Since(began).Seconds()
	if state := cmd.ProcessState; state != nil {
		res.cores = (state.UserTime() + state.SystemTime()).Seconds() / res.seconds
	}
	if res.err == nil && bytes.HasPrefix(res.output, []byte("testing: warning: no tests to run")) {
		res.err = errors.New("it did not run")
	}
	return res
}
