//go:build integration

package integration

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
)

func TestExamples(t *testing.T) {
	t.Parallel()
	l, bin := startLab(t), t.TempDir()
	start(t, exec.Command("go", "build", "-buildvcs=false", "-o", bin, "../examples/...")).expectExit(t, 0, "")
	capture := l.CaptureAddrs()[0]
	write := func(t *testing.T, key, value string) { must(t, l.commit(t.Context(), map[string]string{key: value})) }
	// boundary returns an instant after every commit so far, and before every later one.
	boundary := func(t *testing.T) time.Time {
		at := l.now(t).Time().Add(time.Millisecond)
		for l.now(t).Time().Before(at) || time.Now().Before(at) {
			time.Sleep(time.Millisecond)
		}
		return at
	}

	t.Run("billing", func(t *testing.T) {
		write(t, "invoice/early", `{"carrier":"acme","amount":0.01}`)
		write(t, "invoice/cancelled", `{"carrier":"bolt","amount":40}`)
		begin := boundary(t)
		write(t, "invoice/1", `{"carrier":"acme","amount":100}`)
		write(t, "invoice/1", `{"carrier":"acme","amount":125.00}`)
		write(t, "invoice/cancelled", "")
		write(t, "invoice/2", `{"carrier":"acme","amount":0.5}`)
		write(t, "invoice/2/line/1", `{"carrier":"acme","amount":0.5}`)
		write(t, "invoice/3", `{"carrier":"cargo","amount":12.505}`)
		end := boundary(t)
		write(t, "invoice/late", `{"carrier":"acme","amount":0.02}`)
		cmd := exec.Command(filepath.Join(bin, "billing"), "-capture", capture, "-start", begin.Format(time.RFC3339Nano), "-period", end.Sub(begin).String())
		start(t, cmd).expectExit(t, 0, "acme\t125.50\nbolt\t-40.00\ncargo\t12.505\nclosed: 6 changes")

		write(t, "invoice/4", `{"amount":40}`)
		cmd = exec.Command(filepath.Join(bin, "billing"), "-capture", capture, "-start", end.Format(time.RFC3339Nano), "-period", boundary(t).Sub(end).String())
		start(t, cmd).expectExit(t, 1, "lacks a carrier")
	})

	t.Run("search", func(t *testing.T) {
		write(t, "load/1", "reefer to Reno")
		write(t, "load/2", "flatbed to Reno")
		p := start(t, exec.Command(filepath.Join(bin, "search"), "-capture", capture))
		shows := func(want string) {
			eventually(t, "search shows "+want, func() error {
				if p.output() != want {
					return errors.New(p.output())
				}
				return nil
			})
		}
		shows("+ load/1\treefer to Reno\n")
		write(t, "load/1", "")
		shows("+ load/1\treefer to Reno\n- load/1\n")
	})

	t.Run("java", func(t *testing.T) {
		for _, load := range []string{"j1", "j2"} {
			start(t, outside.Java("java", "Bookings", strings.Join(l.ControlAddrs(), ","), capture, load)).expectExit(t, 0, "load/"+load+" booked\n")
		}
		sameRows(t, l.scan(t, "count/", l.now(t)), map[string]string{"count/loads": "2"})
	})

	t.Run("java with Transaction.java", func(t *testing.T) {
		classes := t.TempDir()
		path := classes + ":" + outside.Fetched("tikv", "*")
		start(t, exec.Command("javac", "-proc:none", "-cp", path, "-d", classes, "../examples/java/Transaction.java", "testdata/Conflict.java")).expectExit(t, 0, "")
		start(t, exec.Command("java", "-cp", path, "Conflict", strings.Join(l.ControlAddrs(), ","))).expectExit(t, 0, "retryable: true")
		sameRows(t, l.scan(t, "dock/", l.now(t)), map[string]string{"dock/1": "first"})
	})

	t.Run("warehouse", func(t *testing.T) {
		dir := t.TempDir()
		load := func(want string) {
			boundary(t)
			cmd := exec.Command(outside.Fetched("python", "bin", "python"), outside.Root("examples", "warehouse", "load.py"), dir)
			path := strings.Join([]string{filepath.Dir(clustertest.Binary(t)), os.Getenv("PATH")}, ":")
			cmd.Env = append(os.Environ(), "PATH="+path, "RANGEFEED_CAPTURE="+capture)
			start(t, cmd).expectExit(t, 0, want)
		}
		write(t, "truck/1", "a")
		write(t, "truck/2", "b")
		load("truck\t2\n")
		write(t, "truck/1", "")
		load("truck\t1\n")
	})
}
