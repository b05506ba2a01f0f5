//go:build integration

package integration

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

// A first pass while the cluster runs keeps the stop short. The second must then bring logs that have been written in place.
func TestABackupThatRsyncKeepsUpAsThePageSaysHasTheLastCommit(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile(outside.Root("docs", "copied-directories.md"))
	must(t, err)
	flags := regexp.MustCompile(`--\w+`).FindAllString(regexp.MustCompile("`rsync` keeps up needs [^,]*").FindString(string(page)), -1)
	l, backups := startLabOf(t, cluster.Config{Captures: 1}), t.TempDir()
	saved := slices.Concat(l.Controls, l.Stores)
	rsync := func(n *cluster.Node) {
		const vanished = 24 // A running node may delete a file.
		out, err := exec.CommandContext(t.Context(), "rsync", slices.Concat([]string{"--archive"}, flags, []string{n.Dir + "/", filepath.Join(backups, n.Name)})...).CombinedOutput()
		if exit, ok := errors.AsType[*exec.ExitError](err); err != nil && (!ok || exit.ExitCode() != vanished) {
			t.Fatalf("rsync: %v: %s", err, out)
		}
	}
	control := strings.Join(l.ControlAddrs(), ",")
	l.rangefeed(t, "kv", "put", "invoice/1", "due", "--control", control).expectExit(t, 0, "")
	for _, n := range saved {
		rsync(n)
	}
	l.rangefeed(t, "kv", "put", "invoice/1", "paid", "--control", control).expectExit(t, 0, "")
	l.Stop()
	for _, n := range saved {
		backup := filepath.Join(backups, n.Name)
		must(t, fs.WalkDir(os.DirFS(n.Dir), ".", func(path string, _ fs.DirEntry, err error) error {
			if first, missing := os.Stat(filepath.Join(backup, path)); err == nil && missing == nil { // As if all had been within one second.
				return os.Chtimes(filepath.Join(n.Dir, path), first.ModTime(), first.ModTime())
			}
			return err
		}))
		rsync(n)
		must(t, os.RemoveAll(n.Dir), os.Rename(backup, n.Dir))
	}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	must(t, l.Start())
	l.rangefeed(t, "restore", "--copied", "--control", control).expectExit(t, 0, "")
	must(t, l.WaitReady(ctx))
	l.rangefeed(t, "kv", "get", "invoice/1", "--control", control).expectExit(t, 0, "paid")
}
