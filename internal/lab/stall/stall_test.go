package stall

import (
	"errors"
	"syscall"
	"testing"
	"time"
)

func TestAStoppedProbeCountsAsAStallAndExcusesOneTry(t *testing.T) {
	const stopped = 300 * time.Millisecond
	w, tries := Start(t), 0
	w.Retry(stopped-tick, func() error {
		if tries++; tries > 1 {
			return nil
		}
		l, _ := startProbe()
		err := l.cmd.Process.Signal(syscall.SIGSTOP)
		_, errWait := syscall.Wait4(l.cmd.Process.Pid, nil, syscall.WUNTRACED, nil)
		time.Sleep(stopped)
		if err := errors.Join(err, errWait, l.cmd.Process.Signal(syscall.SIGCONT)); err != nil {
			t.Fatal(err)
		}
		return errors.New("it was too slow")
	})
	if elapsed := w.Elapsed(); tries != 2 || elapsed > time.Since(w.began)-stopped+tick {
		t.Errorf("%d tries took %s, of which %s count", tries, time.Since(w.began), elapsed)
	}
}
