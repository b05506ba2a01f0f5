package engine

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Most keys of each file of values are deleted and some are not, so Pebble must rewrite the files.
func TestValuesKeptApartSurviveTheRemovalOfTheirNeighboursAndTheSpaceComesBack(t *testing.T) {
	const keys, rounds = 2000, 3
	e, random, want := open(t, vfs.NewMem()), rand.NewChaCha8([32]byte{}), map[string][]byte{}
	rng := rand.New(random)
	for round := range rounds {
		for i := range keys {
			key, value := fmt.Sprint("k", i, "/", round), make([]byte, minSeparateValueBytes+rng.IntN(4000))
			_, _ = random.Read(value)
			e.Set([]byte(key), value)
			want[key] = value
		}
		e.Commit()
		check(t, e.DB().Flush())
		for key := range want {
			if rng.IntN(10) > 0 {
				e.Delete([]byte(key))
				delete(want, key)
			}
		}
		e.Commit()
		e.Compact(t.Context())
		live := uint64(0)
		for _, value := range want {
			live += uint64(len(value))
		}
		for deadline := time.Now().Add(time.Minute); e.TableBytes() > 2*live; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("%d bytes are live, and %d on disk", live, e.TableBytes())
			}
		}
		if apart := e.DB().Metrics().BlobFiles.LiveSize; apart < live || e.TableBytes() < live {
			t.Fatalf("of %d live bytes, %d are kept apart and %d are counted", live, apart, e.TableBytes())
		}
		for key, value := range want {
			if got, err := Get(e, []byte(key)); err != nil || !bytes.Equal(got, value) {
				t.Fatalf("round %d: %s has another value: %v", round, key, err)
			}
		}
	}
}

func TestFlushesOfMiddlingValuesDoNotAddFilesForEver(t *testing.T) {
	const many, flushes = 5, 15
	e, err := OpenPebble(PebbleConfig{Dir: "data", FS: vfs.NewMem(), Log: slog.Default(), Fatal: func(err error) { panic(err) }, Sizes: Sizes{ManyValueFiles: many}})
	check(t, err)
	defer e.Close()
	flush := func(row, size int) (files uint64) {
		e.Set(rowKey(row), make([]byte, size))
		e.Commit()
		check(t, e.DB().Flush())
		for files = e.db.Metrics().BlobFiles.LiveCount; e.valueFiles.Load() != files; {
			time.Sleep(time.Millisecond)
		}
		return files
	}
	for row := range flushes {
		flush(row, minSeparateValueBytes)
	}
	if files := flush(flushes, largeValueBytes); files != many+1 {
		t.Errorf("there are %d files of values", files)
	}
}

// An ingestion cuts a table, and Pebble then takes values for garbage that are all live.
func TestAnIdleEngineDoesNotRewriteAFileOfValuesForEver(t *testing.T) {
	e := open(t, vfs.NewMem())
	for i := range 2000 {
		e.Set(fmt.Appendf([]byte{LockPrefix}, "%04d", i), make([]byte, minSeparateValueBytes/2))
	}
	for i := range 10 {
		e.Set(fmt.Appendf(nil, "w%d", i), make([]byte, minSeparateValueBytes))
	}
	e.Commit()
	check(t, e.DB().Flush())
	installTables(t, e, Prefixed(LockPrefix), nil)
	for ; ; time.Sleep(time.Millisecond) {
		switch m := e.DB().Metrics().Compact; {
		case m.BlobFileRewriteCount > 3:
			t.Fatalf("the file has been rewritten %d times", m.BlobFileRewriteCount)
		case m.BlobFileRewriteCount > 0 && m.NumInProgress == 0 && e.garbageRatio() == 1:
			return
		}
	}
}
