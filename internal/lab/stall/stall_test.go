package stall

import (
	"errors"
	"syscall"
	"testing"
	"time"
)

func TestAStoppedProbeCountsAsAStall(t *testing.T) {
	const stopped = 300 * time.Millisecond
	w := Start(t)
	l, _ := startProbe()
	err := l.cmd.Process.Signal(syscall.SIGSTOP)
	_, errWait := syscall.Wait4(l.cmd.Process.Pid, nil, syscall.WUNTRACED, nil)
	time.Sleep(stopped)
	if err := errors.Join(err, errWait, l.cmd.Process.Signal(syscall.SIGCONT)); err != nil {
		t.Fatal(err)
	}
	if stalled, elapsed := w.Stalled(), w.Elapsed(); stalled < stopped-tick || elapsed > time.Since(w.began)-stopped+tick {
		t.Errorf("of %s, %s were stalls and %s count", time.Since(w.began), stalled, elapsed)
	}
}
