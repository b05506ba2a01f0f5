package node

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestOnlyACopyOfADirectoryIsTakenForOne(t *testing.T) {
	birth := func(dir string) string { return filepath.Join(dir, BirthFile) }
	copyTo := func(from, to string) error { return os.CopyFS(to, os.DirFS(from)) }
	for name, c := range map[string]struct {
		// change is given a directory, a backup from a little earlier in the same run, and the path of the next start.
		change func(dir, backup, next string) []error
		copied bool
	}{
		"renamed":       {change: func(dir, _, next string) []error { return []error{os.Rename(dir, next)} }},
		"behind a link": {change: func(dir, _, next string) []error { return []error{os.Symlink(dir, next)} }},
		"given other attributes": {change: func(dir, _, next string) []error {
			old := time.Unix(1, 0)
			return []error{os.Rename(dir, next), os.Chown(birth(next), os.Getuid(), os.Getgid()), os.Chmod(birth(next), 0o400), os.Chtimes(birth(next), old, old)}
		}},
		"damaged": {change: func(dir, _, next string) []error {
			return []error{os.Rename(dir, next), os.WriteFile(birth(next), []byte("1"+birthRecord(7)), 0o600)}
		}},
		"written without birth times": {change: func(dir, _, next string) []error {
			return []error{os.Rename(dir, next), os.WriteFile(birth(next), []byte(birthRecord(0)), 0o600)}
		}},
		"written by an earlier release": {change: func(dir, _, next string) []error { return []error{os.Remove(birth(dir)), copyTo(dir, next)} }},
		"copied":                        {copied: true, change: func(dir, _, next string) []error { return []error{copyTo(dir, next)} }},
		"overwritten in place": {copied: true, change: func(dir, backup, next string) []error {
			old, err := os.ReadFile(birth(backup))
			return []error{err, os.Rename(dir, next), os.WriteFile(birth(next), old, 0o600)}
		}},
		"marked by an operator": {copied: true, change: func(dir, _, next string) []error {
			return []error{os.Rename(dir, next), os.WriteFile(filepath.Join(next, CopiedFile), nil, 0o600)}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require := func(errs ...error) {
				t.Helper()
				for _, err := range errs {
					if err != nil {
						t.Fatal(err)
					}
				}
				time.Sleep(20 * time.Millisecond) // Birth times advance by the kernel's ticks.
			}
			start := func(dir string) *CopyMark {
				t.Helper()
				m, err := detectCopy(dir)
				require(err, m.renewBirth())
				return m
			}
			dir, backup, next := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "next")
			running := start(dir)
			require(copyTo(dir, backup), running.renewBirth())
			require(c.change(dir, backup, next)...)
			if first, second := start(next).IsSet(), start(next).IsSet(); first != c.copied || second != c.copied {
				t.Fatalf("two starts took it for a copy: %t and %t", first, second)
			}
			if require(start(next).Clear()); start(next).IsSet() {
				t.Fatal("it counts as a copy after the mark was cleared")
			}
		})
	}
}

func TestABirthTimeThatAPowerCutHasDamagedProvesNoCopy(t *testing.T) {
	recorded := time.Date(2027, 1, 8, 9, 0, 0, 0, time.UTC)
	for _, damaged := range []time.Time{time.Unix(0, 0), time.Unix(4096, 0), time.Unix(1<<40, 0), time.Unix(-1<<40, 0)} {
		if provesCopy(recorded, damaged, recorded) {
			t.Errorf("a birth time of %v was taken for that of a copy", damaged)
		}
	}
	for _, copied := range []time.Time{recorded.Add(1), recorded.AddDate(20, 0, 0), recorded.AddDate(-1, 0, 0)} {
		if !provesCopy(recorded, copied, copied) {
			t.Errorf("a copy that was made at %v was not noticed", copied)
		}
	}
}
