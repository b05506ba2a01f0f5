// Rangefeed is a transactional key-value store with a change feed. This one
// binary runs every kind of node and every tool.
//
// Each verb has a file of its own, which calls register from init. A verb
// writes data to cmd.OutOrStdout and everything else to cmd.ErrOrStderr.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"syscall"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/httpapi"
)

const (
	exitOK       = 0
	exitFailure  = 1
	exitUsage    = 2
	exitTooOld   = 3
	exitDiverged = 4
	exitDataLost = 5
)

func main() {
	// Go would exit with 2 on a panic or a fatal error, which a sink's supervisor takes for bad
	// usage and never restarts. This way the process ends by SIGABRT. A node undoes it.
	debug.SetTraceback("crash")
	runtime.MemProfileRate *= 8 // At the usual rate, sampling for heap profiles takes over 1% of a store's loop.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	os.Exit(Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}

// Run runs one command line and returns its exit code.
func Run(ctx context.Context, args []string, stdin io.Reader, stdout, stderr io.Writer) int {
	var began bool
	root := newRoot(func() { began = true })
	root.SetIn(stdin)
	out := &output{Writer: stdout}
	root.SetOut(out)
	root.SetErr(stderr)
	cmd, err := execute(ctx, root, args)
	if lost := out.lost.Load(); err == nil && lost != nil {
		err, began = fmt.Errorf("its output is incomplete: %w", *lost), true
	}
	if err == nil {
		return exitOK
	}
	code := exitUsage
	if began {
		code = exitCode(err)
	}
	if runsNode(cmd) {
		stderr = &logWriter{to: stderr, wait: maxLastLogWait}
	}
	fmt.Fprintf(stderr, "%s: %v\n", cmd.CommandPath(), err)
	if code == exitUsage {
		fmt.Fprintf(stderr, "See '%s --help'.\n", cmd.CommandPath())
	}
	return code
}

// An output remembers a write that failed, as on a full disk, so that no verb succeeds without its data.
type output struct {
	io.Writer
	lost atomic.Pointer[error]
}

func (o *output) Write(data []byte) (int, error) {
	n, err := o.Writer.Write(data)
	if err != nil {
		o.lost.Store(&err)
	}
	return n, err
}

func exitCode(err error) int {
	if e, ok := errors.AsType[exitError](err); ok {
		return e.code
	}
	var code string
	if e, ok := errors.AsType[*httpapi.Error](err); ok {
		code = e.Code
	}
	if e, ok := errors.AsType[*client.RefusedError](err); ok {
		code = e.Code
	}
	if _, ok := errors.AsType[*client.HistoryDivergedError](err); ok {
		return exitDiverged
	}
	if _, ok := errors.AsType[*client.DataLostError](err); ok || code == httpapi.CodeDataLost {
		return exitDataLost
	}
	switch _, tooOld := errors.AsType[*client.ResumeTooOldError](err); {
	case tooOld, code == httpapi.CodeResumeTooOld:
		return exitTooOld
	case code == httpapi.CodeBadRequest:
		return exitUsage
	}
	return exitFailure
}

// An exitError is a verb's error with an exit code other than exitFailure.
type exitError struct {
	error
	code int
}

func (e exitError) Unwrap() error { return e.error }

// usageErrorf reports a command line that is wrong in a way cobra cannot see.
func usageErrorf(format string, args ...any) error {
	return exitError{fmt.Errorf(format, args...), exitUsage}
}
