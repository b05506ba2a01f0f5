package shard

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rangefeed/rangefeed/internal/capture/log"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

func TestForgettingCoversTheSpillAndThePreviousValues(t *testing.T) {
	t.Chdir(t.TempDir())
	s := open(t, vfs.Default)
	holders := func() (dirs []string) {
		err := filepath.WalkDir("feed", func(path string, _ fs.DirEntry, err error) error {
			if b, _ := os.ReadFile(path); bytes.Contains(b, put(2)) {
				dirs = append(dirs, filepath.Dir(path))
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
		return dirs
	}
	var err error
	for ts := timestamp.TS(2); s.Stats().Pending.Disk == 0; ts++ {
		err = errors.Join(err, s.Add(t.Context(), put(ts)), s.Spill())
	}
	s.Advance(2) // The checkpoint then stays amid the spilled run.
	if err := errors.Join(err, s.Seal(), s.AppendPrevious(log.Frame{Changes: put(2), Through: 2}), s.Flush()); err != nil || len(holders()) != 3 {
		t.Fatalf("the change is in %q: %v", holders(), err)
	}
	if err := errors.Join(s.Forget(2), s.Seal()); err != nil || len(holders()) != 0 {
		t.Fatalf("the change is still in %q: %v", holders(), err)
	}
	if r := s.ReadLog(2, 0, nil); r.GapEnd <= 2 {
		t.Errorf("the later changes of the run have left no gap: %+v", r)
	}
}
