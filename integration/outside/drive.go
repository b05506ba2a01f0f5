//go:build integration

package outside

import (
	"bufio"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"
)

// Drive runs a program that reads a call from each line, and answers on a line that begins with "@".
// The test fails if the program ends, or takes longer than patience for one call.
func Drive(t testing.TB, cmd *exec.Cmd, patience time.Duration) func(call string) (string, error) {
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(t, errors.Join(inErr, outErr, cmd.Start()))
	t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	lines := bufio.NewReader(out)
	return func(call string) (string, error) {
		defer time.AfterFunc(patience, func() { _ = cmd.Process.Kill() }).Stop()
		_, err := fmt.Fprintln(in, call)
		for err == nil {
			var line string
			line, err = lines.ReadString('\n')
			if answer, ok := strings.CutPrefix(line, "@ ok "); ok {
				return strings.TrimSpace(answer), nil
			} else if strings.HasPrefix(line, "@ error") {
				return "", errors.New(line)
			}
		}
		t.Errorf("%s has hung or ended at %.40q: %v", cmd, call, err)
		return "", err
	}
}
