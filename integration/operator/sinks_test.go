//go:build integration

package operator

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
)

var screenshot = flag.String("screenshot", "", "save the page, as the last test that ran left it, to this PNG `file`")

// hourlySinks are real sinks that commit once an hour, and last did so 45 minutes ago.
type hourlySinks struct {
	cluster   *cluster.Cluster
	from      client.Timestamp
	dir       string
	warehouse *exec.Cmd
}

func startHourlySinks(t *testing.T, c *cluster.Cluster) *hourlySinks {
	s := &hourlySinks{cluster: c, from: client.LastBefore(time.Now().Add(-45 * time.Minute)), dir: t.TempDir()}
	s.warehouse = s.start(t, s.unit(t))
	s.start(t, exec.Command(clustertest.Binary(t), "sink", "postgres", "--name", "ledger", "--url", outside.StartPostgres(t).URL, "--table", "ledger", "--interval", "1h"))
	return s
}

// unit returns the command that systemd would run for rangefeed-sink@warehouse.
func (s *hourlySinks) unit(t *testing.T) *exec.Cmd {
	unit := strings.ReplaceAll(read("../../deploy/systemd/rangefeed-sink@.service"), "%i", "warehouse")
	setting := func(name string) string {
		return regexp.MustCompile(`(?m)^` + name + `=(.*)`).FindStringSubmatch(unit)[1]
	}
	file := read("../../deploy/systemd/" + filepath.Base(setting("EnvironmentFile")))
	line := strings.Replace(setting("ExecStart"), "/usr/local/bin/rangefeed", clustertest.Binary(t), 1)
	cmd := exec.Command("sh", "-c", "exec "+line)
	cmd.Dir, cmd.Env = s.dir, append(regexp.MustCompile(`(?m)^\w+=.*`).FindAllString(file, -1), setting("Environment"))
	return cmd
}

func (s *hourlySinks) start(t *testing.T, cmd *exec.Cmd) *exec.Cmd {
	cmd.Env = append(cmd.Env, "RANGEFEED_CAPTURE="+s.cluster.CaptureAddrs()[0], "RANGEFEED_CERTS="+s.cluster.AdminCerts, "RANGEFEED_FROM="+s.from.String())
	cmd.Stderr, cmd.SysProcAttr = t.Output(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	check(t, cmd.Start())
	t.Cleanup(func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	})
	return cmd
}

// fail starts the warehouse's sink again with other keys, which ends it at once.
func (s *hourlySinks) fail(t *testing.T) {
	check(t, s.warehouse.Process.Signal(syscall.SIGTERM))
	check(t, s.warehouse.Wait())
	changed := s.unit(t)
	changed.Env = append(changed.Env, "RANGEFEED_PREFIX=<img src=x>")
	if err := s.start(t, changed).Wait(); changed.ProcessState.ExitCode() != 1 {
		t.Fatalf("the sink ended with %v", err)
	}
}

func TestSinksShowOnThePageAndInStatus(t *testing.T) {
	c := clustertest.Start(t, cluster.Config{Captures: 1})
	sinks := startHourlySinks(t, c)
	verb := func(args ...string) string {
		cmd := exec.Command(clustertest.Binary(t), args...)
		cmd.Stderr = t.Output()
		out, err := cmd.Output()
		check(t, err)
		return string(out)
	}
	statusShows := func(pattern string) {
		t.Helper()
		eventually(t, func() error {
			if out := verb("status", "--control", c.ControlAddrs()[0]); !regexp.MustCompile(pattern).MatchString(out) {
				return fmt.Errorf("status does not match %s:\n%s", pattern, out)
			}
			return nil
		})
	}
	b := newBrowser(t)
	b.open("http://" + c.Controls[0].Listen + "/")
	const rows = `[...document.querySelectorAll("#sinks tr")].slice(1).map(r => [r.querySelector("b"), r.cells[1], r.cells[3]].map(c => c.textContent).join(" "))`
	const alarming = `"[" + [...document.querySelectorAll("#sinks .bad, #sinks .slow, #consumers .bad")].map(c => c.textContent) + "]"`

	b.await(rows, "ledger running 1 h,warehouse running 1 h")
	b.sees("consumers", "ledger.periodsof sink ledger4") // The first digit of its lag in minutes.
	b.await(alarming, "[]")
	statusShows(`warehouse +parquet +\S+ +running +4\dm\S+ +1h0m0s +-`)

	// The error must outlast both the sink and the control node that heard it.
	sinks.fail(t)
	c.Controls[0].Kill()
	check(t, c.Start())
	check(t, c.WaitReady(t.Context())) // Until then, the page may show what it had from before.
	b.await(rows, "warehouse failed 1 h,ledger running 1 h")
	b.await(alarming, "[failed,the destination was loaded with")
	b.sees("headline", "Sink warehouse is not copying")
	b.sees("sinks", "<img src=x>")
	statusShows(`warehouse +parquet +\S+ +FAILED .* ago: the destination was loaded with`)
	if *screenshot != "" {
		check(t, os.WriteFile(*screenshot, must(chromedp.Run(b.ctx, chromedp.FullScreenshot(100))), 0o600))
	}

	// A batch that ended long ago is not late, but its dead letter shows until it is settled.
	file := filepath.Join(t.TempDir(), "tables.yaml")
	check(t, os.WriteFile(file, []byte("tables: {bids: {prefix: bid/}}"), 0o600))
	batch := func(until string) {
		verb("sink", "parquet", "--name", "batch", "--to", filepath.Dir(file), "--tables", file, "--dead-letter", "--capture", c.CaptureAddrs()[0],
			"--snapshot=false", "--from", sinks.from.String(), "--until", until)
	}
	batch(sinks.from.String())
	b.await(`[...document.querySelectorAll("#sinks tr")].filter(r => r.textContent.startsWith("batch")).map(r => r.cells[1].textContent + " " + r.querySelectorAll(".bad, .slow").length)`, "finished 0")
	for _, step := range [][2]string{{"not JSON", "[Dead letters outstanding: 1]"}, {"{}", "[]"}} {
		verb("kv", "put", "bid/1", step[0], "--control", c.ControlAddrs()[0])
		batch(time.Now().Add(time.Second).Format(time.RFC3339Nano))
		b.await(`"[" + [...document.querySelectorAll("#sinks div.slow")].map(c => c.textContent) + "]"`, step[1])
	}

	// This one never reaches its destination, and so has no hold to delete.
	lost := sinks.start(t, exec.Command(clustertest.Binary(t), "sink", "parquet", "--name", "lost", "--to", os.DevNull))
	statusShows(`lost +parquet +\S+ +RETRYING +- +- .* not a directory`)
	check(t, lost.Process.Signal(syscall.SIGTERM))
	check(t, lost.Wait())
	statusShows(`lost +parquet +\S+ +stopped`)
	for _, name := range []string{"lost", "warehouse", "batch"} {
		verb("consumer", "delete", name, "--capture", c.CaptureAddrs()[0])
	}
	out := verb("status", "--control", c.ControlAddrs()[0])
	if slices.Contains(strings.Fields(out), "parquet") {
		t.Errorf("status shows a deleted sink:\n%s", out)
	}
}
