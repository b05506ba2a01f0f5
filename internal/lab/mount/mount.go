// Package mount stands in for a file system that is unmounted from under a program, which needs no privileges.
package mount

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// Lose leaves an empty mount point at dir while f runs. What f writes there is hidden afterwards.
func Lose(t testing.TB, dir string, f func()) {
	t.Helper()
	aside := filepath.Join(t.TempDir(), "unmounted")
	if err := errors.Join(os.Rename(dir, aside), os.Mkdir(dir, 0o700)); err != nil {
		t.Fatal(err)
	}
	f()
	if err := errors.Join(os.RemoveAll(dir), os.Rename(aside, dir)); err != nil {
		t.Fatal(err)
	}
}
