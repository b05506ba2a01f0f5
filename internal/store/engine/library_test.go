package engine

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// These tests are of faults in Pebble 2.1.7 that the engine steps round. See journal/bugs/a-restarted-store-forgot-its-size.md.

func randomValue(size int) []byte {
	value := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	return value
}

func TestTheSizeOfAReopenedEngineHasItsValues(t *testing.T) {
	t.Parallel()
	const keys, valueBytes = 1000, 4000
	files := vfs.NewMem()
	e, err := OpenPebble(PebbleConfig{Dir: "data", FS: files, Log: slog.Default(), Fatal: func(err error) { panic(err) }})
	check(t, err)
	for i := range keys {
		e.Set(fmt.Append(nil, "k", i), randomValue(valueBytes))
	}
	e.Sync()()
	e.Compact(t.Context())
	check(t, e.Close())
	e = open(t, files)
	if used, _ := e.Usage(); used < e.log.Load().Bytes()+keys*valueBytes {
		t.Errorf("it counts %d bytes, of which %d are the log's", used, e.log.Load().Bytes())
	}
}

// saidToBeFull takes every write, so that only the engine refuses any.
type saidToBeFull struct{ vfs.FS }

func (saidToBeFull) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 1, TotalBytes: 1 << 40, UsedBytes: 1<<40 - 1}, nil
}

func TestAFileOfValuesThatRunsOutOfRoomIsWholeOrRefused(t *testing.T) {
	t.Parallel()
	disk := saidToBeFull{vfs.NewMem()}
	e, err := OpenPebble(PebbleConfig{Dir: "data", FS: disk, Log: slog.New(slog.DiscardHandler), Fatal: func(err error) { panic(err) }})
	check(t, err)
	defer e.Close()
	whole, refused := 0, 0
	for size := 3900; size < 4200; size++ { // Some file fills Pebble's buffer exactly.
		e.starvedAt.Store(nil)
		f, err := tableFS{disk, e}.Create("data/999999.blob", "pebble-blob-file-rewrite")
		check(t, err)
		w := blob.NewFileWriter(999999, objstorageprovider.NewFileWritable(f), blob.FileWriterOptions{})
		w.AddValue(randomValue(size))
		if _, err := w.Close(); errors.Is(err, errNoRoom) {
			refused++
		} else {
			check(t, err)
			whole++
		}
	}
	if whole == 0 || refused == 0 {
		t.Errorf("%d files are whole, and %d were refused", whole, refused)
	}
}

// atMarker calls a function with the manifest that a marker is about to name.
type atMarker struct {
	vfs.FS
	do func(manifest string)
}

func (fs atMarker) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if _, number, found := strings.Cut(name, ".MANIFEST-"); found {
		fs.do(fs.PathJoin(fs.PathDir(name), "MANIFEST-"+number))
	}
	return fs.FS.Create(name, category)
}

func TestAManifestIsDurableBeforeItsMarkerExists(t *testing.T) {
	t.Parallel()
	files, markers := vfs.NewCrashableMem(), 0
	open(t, atMarker{files, func(manifest string) {
		markers++
		if _, err := files.CrashClone(vfs.CrashCloneCfg{}).Stat(manifest); err != nil {
			t.Errorf("a power cut could leave only the marker: %v", err)
		}
	}})
	if markers == 0 {
		t.Error("no marker was made")
	}
}
