package engine

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
)

func openForNames(t *testing.T) *Pebble {
	t.Helper()
	e, err := OpenPebble(PebbleConfig{Dir: t.TempDir(), Log: slog.Default(), Fatal: func(err error) { t.Error(err) }})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = e.Close() })
	return e
}

func TestAFileThatIsDeletedUnderARunningEngineIsMissed(t *testing.T) {
	t.Parallel()
	e := openForNames(t)
	e.Set([]byte("k"), []byte("the last copy"))
	e.Sync()()
	e.Compact(t.Context())
	for _, pattern := range []string{"*.sst", "MANIFEST-*", "marker.manifest.*"} {
		if err := e.CheckTables(); err != nil {
			t.Fatalf("a sound directory gives %v", err)
		}
		paths, _ := filepath.Glob(filepath.Join(e.cfg.Dir, pattern))
		aside := t.TempDir()
		for _, path := range paths {
			if err := os.Link(path, filepath.Join(aside, filepath.Base(path))); err != nil {
				t.Fatal(err)
			}
			_ = os.Remove(path)
		}
		if e.CheckTables() == nil {
			t.Errorf("nothing is missed without %s", pattern)
		}
		for _, path := range paths {
			if err := os.Link(filepath.Join(aside, filepath.Base(path)), path); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestNoFileIsMissedAmidCompactions(t *testing.T) {
	t.Parallel()
	e := openForNames(t)
	done := make(chan struct{})
	go func() {
		defer close(done)
		for i := range 20 {
			e.Set(fmt.Append(nil, i%3), []byte("v"))
			e.Sync()()
			e.Compact(t.Context())
		}
	}()
	for !t.Failed() {
		select {
		case <-done:
			return
		default:
		}
		if err := e.CheckTables(); err != nil {
			t.Error(err)
		}
	}
	<-done
}
