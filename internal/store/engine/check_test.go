package engine

import (
	"bytes"
	"crypto/rand"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func writeValues(e *Pebble, rows int) {
	for row := range rows {
		value := make([]byte, 100+row%2*1000) // Every other one is kept apart from its key.
		_, _ = rand.Read(value)
		e.Set(rowKey(row), value)
	}
	e.Sync()()
}

func TestACheckFindsDamageAnywhereInATableOrAFileOfValues(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	e, err := OpenPebble(PebbleConfig{Dir: dir, Log: slog.Default(), Fatal: func(err error) { t.Error(err) }})
	check(t, err)
	defer e.Close()
	writeValues(e, 200)
	check(t, e.DB().Flush())
	countRows(t, e) // The cache now has good copies of the blocks.
	for e.DB().Metrics().Table.PendingStatsCollectionCount > 0 || !e.DB().Metrics().Table.InitialStatsCollectionComplete {
		time.Sleep(time.Millisecond) // Pebble's own read of a damaged table would be fatal.
	}
	for _, pattern := range []string{"*.sst", "*.blob"} {
		check(t, e.Check(t.Context()))
		paths, _ := filepath.Glob(filepath.Join(dir, pattern))
		if len(paths) != 1 {
			t.Fatalf("the files %s are %v", pattern, paths)
		}
		sound, err := os.ReadFile(paths[0])
		check(t, err)
		wantDamage := func(what string, at int) {
			err := e.Check(t.Context())
			if marked, _ := Marked(vfs.Default, dir); !errors.Is(err, ErrDamagedTable) || !marked {
				t.Fatalf("with %s at byte %d of %d in %s, the check gives %v", what, at, len(sound), pattern, err)
			}
			check(t, errors.Join(os.Remove(filepath.Join(dir, damageMark)), os.WriteFile(paths[0], sound, 0o600)))
		}
		for at := len(sound) - 1; at >= 0; at -= 1 + (len(sound)-at)/8 {
			flipped := bytes.Clone(sound)
			flipped[at] ^= 1
			check(t, os.WriteFile(paths[0], flipped, 0o600))
			wantDamage("a wrong bit", at)
		}
		check(t, os.Truncate(paths[0], int64(len(sound)/2)))
		wantDamage("the end", len(sound)/2)
		check(t, os.Remove(paths[0]))
		wantDamage("no file", 0)
	}
}

func TestACheckTakesNoCompactionForDamage(t *testing.T) {
	t.Parallel()
	e := open(t, vfs.NewMem())
	var checker sync.WaitGroup
	for range 30 {
		writeValues(e, 500)
		check(t, e.DB().Flush())
		checker.Go(func() {
			for range 5 {
				if err := e.Check(t.Context()); err != nil {
					t.Error(err)
				}
			}
		})
		e.Compact(t.Context())
	}
	checker.Wait()
}

func TestAMarkKeepsItsFirstDate(t *testing.T) {
	t.Parallel()
	files := vfs.NewMem()
	e := open(t, files)
	for _, c := range []struct{ now, want uint64 }{{5, 5}, {9, 5}, {3, 3}, {9, 3}} {
		if err := e.mark("again"); !errors.Is(err, ErrDamagedTable) {
			t.Fatal(err)
		}
		if date := DateMark(files, "data", c.now); date != c.want {
			t.Errorf("at %d its date is %d, want %d", c.now, date, c.want)
		}
	}
}

// Pebble would first search the block for a flipped bit, for minutes, while the store answered nobody.
func TestAReadOfALargeBadBlockIsFatalAtOnce(t *testing.T) {
	t.Parallel()
	for pattern, separateFrom := range map[string]int{"*.blob": 1 << 10, "*.sst": 8 << 20} {
		ended := make(chan error, 1)
		cfg := PebbleConfig{Dir: t.TempDir(), Log: slog.Default(), Sizes: Sizes{SeparateValueBytes: separateFrom}, Fatal: func(err error) {
			select {
			case ended <- err:
			default:
			}
		}}
		e, err := OpenPebble(cfg)
		check(t, err)
		value := make([]byte, 4<<20)
		_, _ = rand.Read(value)
		e.Set(rowKey(0), value)
		e.Sync()()
		check(t, errors.Join(e.DB().Flush(), e.Close())) // So that nothing is cached.
		paths, _ := filepath.Glob(filepath.Join(cfg.Dir, pattern))
		data, err := os.ReadFile(paths[0])
		check(t, err)
		data[len(data)/2] ^= 1
		check(t, os.WriteFile(paths[0], data, 0o600))

		var reader sync.WaitGroup
		reader.Go(func() {
			if e, err := OpenPebble(cfg); err == nil { // The start may read the block too.
				_, _ = Get(e, rowKey(0))
				_ = e.Close()
			}
		})
		select {
		case err = <-ended:
		case <-time.After(10 * time.Second):
			t.Fatalf("the read of %s has not ended", pattern)
		}
		if marked, _ := Marked(vfs.Default, cfg.Dir); !errors.Is(err, ErrDamagedTable) || !marked {
			t.Errorf("the read of %s has ended with %v, and has left a mark: %t", pattern, err, marked)
		}
		reader.Wait()
	}
}
