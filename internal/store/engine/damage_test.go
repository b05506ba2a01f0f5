package engine

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble would take such a directory for a new one, and delete its tables and logs as unused.
func TestADirectoryThatHasLostItsMarkersIsReportedAsDamagedAndLeftAlone(t *testing.T) {
	for _, lost := range []string{"marker.manifest.*", "marker.format-version.*", "marker.*"} {
		cfg := PebbleConfig{Dir: t.TempDir(), Log: slog.Default(), Fatal: func(err error) { t.Error(err) }}
		find := func(pattern string) []string {
			paths, _ := filepath.Glob(filepath.Join(cfg.Dir, pattern))
			return paths
		}
		e, err := OpenPebble(cfg)
		if err != nil {
			t.Fatal(err)
		}
		e.Set([]byte("k"), []byte("the last copy"))
		e.Sync()()
		if err := errors.Join(e.DB().Flush(), e.Close()); err != nil {
			t.Fatal(err)
		}
		for _, path := range find(lost) {
			if err := os.Remove(path); err != nil {
				t.Fatal(err)
			}
		}
		tables := find("*.sst")
		e, err = OpenPebble(cfg)
		if err == nil {
			_ = e.Close()
		}
		if left := find("*.sst"); !pebble.IsCorruptionError(err) || len(tables) == 0 || !slices.Equal(left, tables) {
			t.Errorf("without %s, opening gave %v, and left %d of %d tables", lost, err, len(left), len(tables))
		}
	}
}
