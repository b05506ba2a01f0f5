//go:build integration

package writers

import (
	"bytes"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
)

func TestTheJavaExampleWritesAndReadsWithCertificates(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Captures: 1, TLS: true})
	writer, writerErr := c.Issue(certs.Identity{Role: certs.Writer, Name: "dispatch"})
	consumer, err := c.Issue(certs.Identity{Role: certs.Consumer, Name: "bookings", Prefixes: []string{"load/"}})
	must(t, writerErr, err)
	for _, run := range []struct {
		load, writer, consumer, want string
		code                         int
	}{
		{"1", writer, consumer, "load/1 booked\n", 0},
		{"2", consumer, consumer, "PERMISSION_DENIED", 1},
		{"3", writer, writer, "forbidden", 1},
		{"4", t.TempDir(), consumer, "ca.crt", 1},
		{"5", writer, consumer, "load/5 booked\n", 0},
	} {
		var out bytes.Buffer
		cmd := outside.Java("java", "Bookings", c.ControlAddrs()[0], c.CaptureAddrs()[0], run.load, run.writer, run.consumer)
		cmd.Stdout, cmd.Stderr = &out, &out
		cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		must(t, cmd.Start())
		limit := time.AfterFunc(patience, func() { _ = cmd.Process.Kill() }) // It must end by itself, so no thread may be left.
		err := cmd.Wait()
		limit.Stop()
		if cmd.ProcessState.ExitCode() != run.code || !strings.Contains(out.String(), run.want) || strings.Count(out.String(), " booked\n") != 1-run.code {
			t.Errorf("load %s: %v, want %q alone in:\n%s", run.load, err, run.want, &out)
		}
	}
}
