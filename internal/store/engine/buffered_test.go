package engine

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestWhateverSyncsABufferedFileMakesAllOfItDurable(t *testing.T) {
	for name, sync := range map[string]func(vfs.File) error{"Sync": vfs.File.Sync, "SyncData": vfs.File.SyncData} {
		t.Run(name, func(t *testing.T) {
			check := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			const blocks, blockBytes = 200, 1001
			files := vfs.NewCrashableMem()
			f, err := tableFS{e: &Pebble{}, FS: files}.createBuffered("/000001.sst", vfs.WriteCategoryUnspecified)
			check(err)
			check(syncDir(files, "/"))
			for range blocks {
				_, err := f.Write(make([]byte, blockBytes))
				check(err)
			}
			check(sync(f))
			info, err := files.CrashClone(vfs.CrashCloneCfg{}).Stat("/000001.sst")
			check(err)
			if info.Size() != blocks*blockBytes {
				t.Errorf("%d bytes of %d outlasted a power cut", info.Size(), blocks*blockBytes)
			}
			check(f.Close())
		})
	}
}
