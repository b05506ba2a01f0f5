//go:build linux

package main

import (
	"bufio"
	"net"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
)

// startUp returns a ready `rangefeed up` and the ids of its nodes' processes.
func startUp(t *testing.T, dir string) (up *exec.Cmd, pids []int) {
	up = exec.CommandContext(t.Context(), clustertest.Binary(t), "up", "--data", dir)
	var errs strings.Builder
	up.Stderr = &errs
	out, err := up.StdoutPipe()
	if err != nil || up.Start() != nil {
		t.Fatal("cannot start up", err)
	}
	for lines := bufio.NewScanner(out); lines.Scan(); {
		if m := regexp.MustCompile(`pid (\d+)`).FindStringSubmatch(lines.Text()); m != nil {
			pid, _ := strconv.Atoi(m[1])
			pids = append(pids, pid)
		} else if strings.Contains(lines.Text(), "PD endpoints") {
			return up, pids
		}
	}
	t.Fatalf("up ended with %v: %s", up.Wait(), &errs)
	return nil, nil
}

func answers(addr string) bool {
	conn, err := net.Dial("tcp", addr)
	return err == nil && conn.Close() == nil
}

func TestUpServesTheDefaultAddressesKeepsItsDataAndTakesItsNodesWithIt(t *testing.T) {
	// Another run of this test may have them for a while.
	for deadline := time.Now().Add(2 * time.Minute); answers(defaultControl) || answers(defaultCapture); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("this test needs %s and %s: stop the cluster that has them", defaultControl, defaultCapture)
		}
	}
	dir := t.TempDir()
	up, pids := startUp(t, dir)
	clustertest.KeepAddresses(t, dir)
	if code, _, stderr := runLine(t, "kv put load/17 booked"); code != exitOK || len(pids) != 8 || !answers(defaultCapture) {
		t.Errorf("%d nodes; %s", len(pids), stderr)
	}
	if code, _, stderr := runLine(t, "up"); code != exitFailure || !strings.Contains(stderr, defaultControl+" is in use") {
		t.Errorf("a second up: exit %d, %s", code, stderr)
	}
	if err := up.Process.Signal(os.Interrupt); err != nil || up.Wait() != nil {
		t.Errorf("after Ctrl-C: %v, %s", err, up.ProcessState)
	}
	for _, pid := range pids {
		if syscall.Kill(pid, 0) == nil {
			t.Errorf("process %d outlived up", pid)
		}
	}

	up, _ = startUp(t, dir)
	if _, stdout, stderr := runLine(t, "kv get load/17"); stdout != "booked\n" {
		t.Errorf("after a restart: %q, %s", stdout, stderr)
	}
	_ = up.Process.Kill()
	_ = up.Wait()
	for deadline := time.Now().Add(time.Minute); answers(defaultControl) || answers(defaultCapture); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("nodes outlived a killed up")
		}
	}
}
