package engine

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/rangefeed/rangefeed/internal/disk/crashfs"
)

func readFile(fs vfs.FS, path string) ([]byte, error) {
	f, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(f)
	return data, errors.Join(err, f.Close())
}

// killedBeforeSync returns a copy of disk in which the end of one file is written but not synced.
func killedBeforeSync(disk *crashfs.FS, path string) (*crashfs.FS, error) {
	written, err := readFile(disk, path)
	if err != nil {
		return nil, err
	}
	killed := disk.CrashClone(vfs.CrashCloneCfg{})
	durable, err := readFile(killed, path)
	if err != nil {
		return nil, err
	}
	f, err := killed.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	_, err = f.WriteAt(written[len(durable):], int64(len(durable)))
	return killed, errors.Join(err, f.Close())
}

// A start reads the manifest through the kernel's cache. It then gives up the files of the log,
// and the staged tables, that the manifest's last edit has made needless. That is safe only
// because Pebble, on finding its own empty log, writes a new manifest as it opens. It does not promise to.
func TestAKillBeforeTheManifestIsSyncedAndThenAPowerCutLoseNothing(t *testing.T) {
	var (
		mu    sync.Mutex
		kills []*crashfs.FS
		disk  = crashfs.New()
	)
	first, err := withSmallFiles(disk)
	check(t, err)
	check(t, first.Close())
	e, err := withSmallFiles(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpFileSync && op.Kind != errorfs.OpFileSyncData || !strings.HasPrefix(op.Path, "data/MANIFEST") {
			return nil
		}
		mu.Lock()
		defer mu.Unlock()
		if killed, err := killedBeforeSync(disk, op.Path); err == nil { // A new manifest has no durable name yet.
			kills = append(kills, killed)
		}
		return nil
	})))
	check(t, err)
	for round := range 3 {
		for i := range 12 {
			e.Set(fmt.Appendf(nil, "m%d-%d", round, i), make([]byte, smallLogFileBytes))
			e.Sync()()
			check(t, e.log.Load().Tidy(1)) // So that each group has a file of its own.
		}
		check(t, e.DB().Flush())
		installTables(t, e, Prefixed(VersionPrefix), fmt.Append(nil, round))
	}
	check(t, e.Close())
	if len(kills) < 5 {
		t.Fatalf("the manifest was synced only %d times, so too little is tested", len(kills))
	}
	for i, fs := range kills {
		restarted, err := withSmallFiles(fs)
		check(t, err)
		want := state(t, restarted)
		check(t, restarted.Close())
		after, err := withSmallFiles(fs.CrashClone(vfs.CrashCloneCfg{}))
		if err != nil {
			t.Errorf("kill %d: after the power cut: %v", i, err)
			continue
		}
		if state(t, after) != want {
			t.Errorf("kill %d: the power cut lost what a start had found", i)
		}
		check(t, after.Close())
	}
}
