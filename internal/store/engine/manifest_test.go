package engine

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// filesIn returns the contents of an engine's files, but for those that hold no data.
func filesIn(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	check(t, filepath.WalkDir(dir, func(path string, d os.DirEntry, err error) error {
		if err != nil || d.IsDir() || strings.HasPrefix(d.Name(), "OPTIONS-") || d.Name() == damageMark || d.Name() == ballastName {
			return err
		}
		data, err := os.ReadFile(path)
		files[path[len(dir):]] = string(data)
		return err
	}))
	return files
}

// Pebble takes a bad record for the manifest's end, and the files that later records name for obsolete.
func TestADamagedManifestCostsNoFileHoweverOftenItIsOpened(t *testing.T) {
	t.Parallel()
	const rows = 8 * rowsPerWrite
	for _, compacted := range []bool{false, true} {
		cfg := PebbleConfig{Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler), Sizes: Sizes{LogFileBytes: 32 << 10}, Fatal: func(err error) { panic(err) }}
		e, err := OpenPebble(cfg)
		check(t, err)
		for first := 0; first < rows; first += rowsPerWrite {
			writeRows(e, first)
			check(t, e.DB().Flush())
			check(t, e.log.Load().Shrink(e.neededFrom()))
		}
		if compacted {
			check(t, e.DB().Compact(t.Context(), rowKey(0), rowKey(rows), false))
		}
		check(t, e.Close())
		manifests, err := filepath.Glob(filepath.Join(cfg.Dir, "MANIFEST-*"))
		check(t, err)
		whole, name := cfg.Dir, filepath.Base(manifests[len(manifests)-1])
		manifest, err := os.ReadFile(filepath.Join(whole, name))
		check(t, err)

		for at := 10; at < len(manifest); at += len(manifest) / 12 {
			cfg.Dir = t.TempDir()
			spoilt := bytes.Clone(manifest)
			spoilt[at] ^= 1
			check(t, errors.Join(os.CopyFS(cfg.Dir, os.DirFS(whole)), os.WriteFile(filepath.Join(cfg.Dir, name), spoilt, 0o600)))
			before, repaired := filesIn(t, cfg.Dir), false
			for range 3 {
				e, err := openOrEnd(cfg)
				if err != nil && !maps.Equal(before, filesIn(t, cfg.Dir)) {
					t.Fatalf("with byte %d flipped, the start fails with %q, and has changed the files", at, err)
				}
				if err == nil {
					repaired = !e.marked && countRows(t, e) == rows // The log has made up for it.
					check(t, e.Close())
					break
				}
			}
			after := filesIn(t, cfg.Dir)
			for _, file := range slices.Sorted(maps.Keys(before)) {
				if strings.HasSuffix(file, ".sst") && after[file] != before[file] && !repaired {
					t.Fatalf("with byte %d flipped, %s is gone", at, file)
				}
			}
		}
	}
}

// openOrEnd returns what Fatal is told as an error too.
func openOrEnd(cfg PebbleConfig) (*Pebble, error) {
	var e *Pebble
	ended := make(chan error, 16)
	cfg.Fatal = func(err error) {
		ended <- err
		select {} // As near as a test can come to ending the process.
	}
	go func() {
		var err error
		e, err = OpenPebble(cfg)
		ended <- err
	}()
	if err := <-ended; err != nil {
		return nil, err
	}
	return e, nil
}

// A store destroys a replica that has moved away as soon as it starts, and so would never answer as a witness.
func TestADamagedEngineClearsKeysThatItCannotRead(t *testing.T) {
	t.Parallel()
	cfg := PebbleConfig{Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler), Sizes: Sizes{StagedInMemoryBytes: 1 << 10}, Fatal: func(err error) { panic(err) }}
	e, err := OpenPebble(cfg)
	check(t, err)
	b := Prefixed(LockPrefix)
	stage := e.NewStage(b)
	for row := range 1000 {
		check(t, stage.Set(binary.BigEndian.AppendUint32([]byte{LockPrefix}, uint32(row)), []byte(strings.Repeat(rand.Text(), 10))))
	}
	check(t, stage.Finish())
	e.Install(stage, nil) // So the keys have a table of their own.
	stage.Discard()
	e.Set(rowKey(0), []byte("sound"))
	e.Sync()()
	check(t, errors.Join(e.DB().Flush(), e.Close()))
	tables, err := filepath.Glob(filepath.Join(cfg.Dir, "*.sst"))
	check(t, err)
	for _, table := range tables {
		if info, err := os.Stat(table); err == nil && info.Size() > 20<<10 {
			check(t, os.Truncate(table, info.Size()-100))
		}
	}
	if _, err := OpenPebble(cfg); !errors.Is(err, ErrDamagedTable) {
		t.Fatalf("the damage is not found: %v", err)
	}
	e, err = OpenPebble(cfg)
	check(t, err)
	e.DeleteRange(b)
	e.Sync()()
	if rows := countRows(t, e); rows != 1 {
		t.Errorf("%d sound rows are left", rows)
	}
	check(t, e.Close())
}
