//go:build integration

// Package outside runs the real systems that sinks write to, as child
// processes on loopback ports. integration/fetch.sh must have run first.
package outside

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

const (
	startTimeout = 3 * time.Minute
	pollInterval = 100 * time.Millisecond
	logTailBytes = 4 << 10
)

// Root returns a path under the repository's root.
func Root(elem ...string) string {
	return filepath.Join(append([]string{root()}, elem...)...)
}

var root = sync.OnceValue(func() string {
	out, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/rangefeed/rangefeed").Output()
	if err != nil {
		panic(fmt.Sprintf("cannot find the repository from the working directory: %v", err))
	}
	return strings.TrimSpace(string(out))
})

// Fetched returns a path under the directory that fetch.sh fills.
func Fetched(elem ...string) string {
	return Root(append([]string{".cache", "integration"}, elem...)...)
}

// A server is a process that can be crashed and started again on the same
// directory and port.
type server struct {
	t       testing.TB
	dir     string
	command func() *exec.Cmd
	ready   func(context.Context) error
	crash   syscall.Signal
	running *exec.Cmd
}

func newServer(t testing.TB) *server {
	// Not t.TempDir, whose parent only its owner may enter: PostgreSQL runs as another user.
	dir, err := os.MkdirTemp("", "rangefeed-outside-")
	must(t, err)
	s := &server{t: t, dir: dir, crash: syscall.SIGKILL}
	t.Cleanup(func() {
		s.Crash()
		must(t, os.RemoveAll(dir))
	})
	return s
}

// Start runs the server and waits until it answers.
func (s *server) Start() {
	s.t.Helper()
	log, err := os.Create(filepath.Join(s.dir, "log"))
	must(s.t, err)
	defer log.Close()
	cmd := s.command()
	cmd.Stdout, cmd.Stderr = log, log
	if cmd.SysProcAttr == nil {
		cmd.SysProcAttr = &syscall.SysProcAttr{}
	}
	cmd.SysProcAttr.Pdeathsig = s.crash // A test that times out runs no cleanup.
	must(s.t, cmd.Start())
	s.running = cmd
	for deadline := time.Now().Add(startTimeout); ; time.Sleep(pollInterval) {
		ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
		err := s.ready(ctx)
		cancel()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			out, _ := os.ReadFile(log.Name())
			s.t.Fatalf("%s did not start: %v\n%s", cmd.Path, err, out[max(0, len(out)-logTailBytes):])
		}
	}
}

// Crash ends the server with no orderly shutdown.
func (s *server) Crash() {
	if s.running != nil {
		_ = s.running.Process.Signal(s.crash)
		_ = s.running.Wait()
		s.running = nil
	}
}

// address returns a loopback address that stays the server's across restarts.
func address(t testing.TB) (addr, port string) {
	addr, release, err := cluster.ReserveAddress()
	must(t, err)
	t.Cleanup(release)
	return addr, addr[strings.LastIndex(addr, ":")+1:]
}

// ShortLivedJVM suits a test's JVM, which ends before the optimizing compiler and a collector with
// many threads have repaid the CPU that they take. A benchmark's JVM keeps both.
var ShortLivedJVM = []string{"-XX:TieredStopAtLevel=1", "-XX:ReservedCodeCacheSize=240m", "-XX:+UseSerialGC", "-XX:MetaspaceSize=256m", "-Xmn128m"}

// Java returns a command that runs a class among one of the fetched sets of jars.
func Java(jars string, args ...string) *exec.Cmd {
	classpath := Fetched(jars) + ":" + Fetched(jars, "*")
	// Java ignores TMPDIR, which the scheduler empties after each test. Each Flink that is killed leaves a jar of 45 MB.
	options := []string{"-Xmx2g", "-Djava.io.tmpdir=" + os.TempDir(), "-cp", classpath}
	if flag.Lookup("test.bench").Value.String() == "" {
		options = append(options, ShortLivedJVM...)
	}
	return exec.Command("java", append(options, args...)...)
}

func run(t testing.TB, cmd *exec.Cmd) {
	t.Helper()
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", cmd, err, out)
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// FreeAddress returns a loopback address for a process of the test's to listen on.
func FreeAddress(t testing.TB) string {
	addr, _ := address(t)
	return addr
}
