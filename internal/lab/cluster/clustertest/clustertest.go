// Package clustertest gives a test the rangefeed binary, built from the tree
// that the test is in, and clusters that end with the test.
package clustertest

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/note"
)

const readyTimeout = 90 * time.Second

// Binary returns the path of an up-to-date rangefeed binary.
func Binary(t testing.TB) string {
	t.Helper()
	return mustBuild(t, buildCurrent)
}

// PreviousBinary returns one that stands for an earlier release, since it supports only the oldest cluster version that this one does.
func PreviousBinary(t testing.TB) string {
	t.Helper()
	return mustBuild(t, buildPrevious)
}

var (
	buildCurrent  = sync.OnceValues(func() (string, error) { return build("rangefeed", "") })
	buildPrevious = sync.OnceValues(func() (string, error) {
		return build("rangefeed-previous", "-X github.com/rangefeed/rangefeed/internal/version.poseAs=previous")
	})
)

// builtVariable names the directory in which BuildAll has left the binaries.
const builtVariable = "RANGEFEED_TEST_BINARIES"

// BuildAll builds the binaries once for many processes of tests. It returns an entry for their environment.
func BuildAll() (string, error) {
	current, err := buildCurrent()
	if err == nil {
		_, err = buildPrevious()
	}
	return builtVariable + "=" + filepath.Dir(current), err
}

func mustBuild(t testing.TB, build func() (string, error)) string {
	t.Helper()
	path, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// Unsupported ends a test that this machine cannot run. That is a failure, since
// a skip goes unseen, unless RANGEFEED_SKIP_UNSUPPORTED is set.
func Unsupported(t testing.TB, why error) {
	t.Helper()
	if os.Getenv("RANGEFEED_SKIP_UNSUPPORTED") != "" {
		t.Skip(why)
	}
	t.Fatalf("%v; set RANGEFEED_SKIP_UNSUPPORTED=1 to do without this test", why)
}

// Has reports whether a program is installed. "make test" must pass with nothing but Go, so a test may
// do without one. But it fails if RANGEFEED_REQUIRE_PROGRAMS is set, as it is in CI, where nothing may be left out.
func Has(t testing.TB, program string) bool {
	t.Helper()
	_, err := exec.LookPath(program)
	if err != nil && os.Getenv("RANGEFEED_REQUIRE_PROGRAMS") != "" {
		t.Fatalf("%v; install it, or unset RANGEFEED_REQUIRE_PROGRAMS to do without what needs it", err)
	}
	return err == nil
}

// Start returns a ready cluster. If the test fails, it shows the nodes' logs.
// A node that has crashed by the end of the test fails it.
func Start(t testing.TB, cfg cluster.Config) *cluster.Cluster {
	t.Helper()
	cfg.Binary = Binary(t)
	c, err := cluster.New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := c.Crashed(); err != nil {
			t.Error(err)
		}
		if t.Failed() {
			for _, n := range c.Nodes() {
				note.Printf(t, "the log of %s ends with:\n%s", n.Name, n.LogTail())
			}
		}
		if err := c.Close(); err != nil {
			t.Error(err)
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), readyTimeout)
	defer cancel()
	if err := c.Start(); err != nil {
		t.Fatal(err)
	}
	if err := c.WaitReady(ctx); err != nil {
		t.Fatal(err)
	}
	return c
}

// KeepAddresses lets a test close the cluster in dir, and open it again, without losing a port to another test meanwhile.
func KeepAddresses(t testing.TB, dir string) {
	t.Helper()
	release, err := cluster.KeepAddresses(dir)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
}

// FreeAddress returns a loopback address that no other test takes, even while nothing listens on it.
func FreeAddress(t testing.TB) string {
	t.Helper()
	addr, release, err := cluster.ReserveAddress()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
	return addr
}

// build shares one binary among the packages of a test run: the first links
// it, and the others wait for the lock and find it up to date.
func build(name, linkerFlags string) (string, error) {
	if dir := os.Getenv(builtVariable); dir != "" {
		return filepath.Join(dir, name), nil
	}
	goMod, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("find the module: %w", err)
	}
	root := filepath.Dir(strings.TrimSpace(string(goMod)))
	// Listing the sources makes them inputs of the test, so that go test does
	// not show a cached result after they change.
	for _, dir := range []string{"client", "cmd", "internal", "proto"} {
		if err := filepath.WalkDir(filepath.Join(root, dir), func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
			return "", err
		}
	}
	binary := filepath.Join(root, "bin", "test", name)
	if err := os.MkdirAll(filepath.Dir(binary), 0o750); err != nil {
		return "", err
	}
	lock, err := os.Open(filepath.Dir(binary))
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", fmt.Errorf("lock %s: %w", lock.Name(), err)
	}
	cmd := exec.Command("go", "build", "-buildvcs=false", "-ldflags="+linkerFlags, "-o", binary, "./cmd/rangefeed")
	cmd.Dir, cmd.Env = root, append(os.Environ(), "CGO_ENABLED=0")
	if out, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build rangefeed: %w\n%s", err, out)
	}
	return binary, nil
}
