package verify

import (
	"os/exec"
	"syscall"
	"testing"
	"time"
)

func TestAStoppedProcessIsExcusedNothing(t *testing.T) {
	spinner := exec.Command("sh", "-c", "while :; do :; done")
	if err := spinner.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = spinner.Process.Kill(), spinner.Wait() }()
	pid := spinner.Process.Pid
	if err := spinner.Process.Signal(syscall.SIGSTOP); err != nil {
		t.Fatal(err)
	}
	if _, err := syscall.Wait4(pid, nil, syscall.WUNTRACED, nil); err != nil {
		t.Fatal(err)
	}
	const interval = 200 * time.Millisecond
	time.Sleep(interval) // It tells its parent before it leaves its core.
	before := threadsOf(pid)
	time.Sleep(interval)
	if lost := lostBetween(before, threadsOf(pid), interval); lost != 0 {
		t.Errorf("it lost %s to the machine", lost)
	}
}

func TestThreadsThatWaitSideBySideLoseTheTimeOnlyOnce(t *testing.T) {
	const second = time.Second
	for want, after := range map[time.Duration]map[string]threadTimes{
		0:          {"a": {ran: second}, "new": {waited: second}},
		second / 4: {"a": {waited: second / 8}, "b": {waited: second / 8}},
		second / 2: {"a": {second / 2, second / 2}, "b": {second / 2, second / 2}},
	} {
		if got := lostBetween(map[string]threadTimes{"a": {}, "b": {}}, after, second); got != want {
			t.Errorf("%v lost %s, want %s", after, got, want)
		}
	}
}

func TestWaitingBesideAnIdleCoreIsNotExcused(t *testing.T) {
	const second = time.Second
	for idle, want := range map[time.Duration]time.Duration{0: second / 2, second / 2: second / 4, second: 0, 20 * second: 0} {
		if got := forWantOfCores(second/2, idle, second); got != want {
			t.Errorf("with cores idle for %s, %s was excused, want %s", idle, got, want)
		}
	}
}

func TestOnlyTheCoresThatWeMayUseAreCounted(t *testing.T) {
	const stat = "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 7 7 7 7 7 7 7 7 0 0\ncpu1 1 2 4 10 20 8 16 50 0 0\nintr 5\n"
	want := coreTimes{busy: 310 * time.Millisecond, idle: 300 * time.Millisecond, stolen: 500 * time.Millisecond}
	if got := parseCores("Name:\tx\nCpus_allowed:\t00000000,00000002\n", stat); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
