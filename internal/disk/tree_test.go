package disk

import (
	"errors"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestFilesThatWereJustUnpackedSurviveAPowerCutOnceTheirTreeIsSynced(t *testing.T) {
	files, paths := vfs.NewCrashableMem(), []string{"/node/cluster", "/node/data/000007.sst", "/node/etcd/member/snap/db"}
	for _, path := range paths {
		if err := files.MkdirAll(files.PathDir(path), 0o700); err != nil {
			t.Fatal(err)
		}
		f, err := files.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := f.Write([]byte(path)); errors.Join(err, f.Close()) != nil {
			t.Fatal(err)
		}
	}
	if _, err := files.CrashClone(vfs.CrashCloneCfg{}).Stat(paths[0]); err == nil {
		t.Fatal("a power cut loses nothing, so nothing is tested")
	}
	if err := SyncTree(files, "/node"); err != nil {
		t.Fatal(err)
	}
	after := files.CrashClone(vfs.CrashCloneCfg{})
	for _, path := range paths {
		f, err := after.Open(path)
		if err != nil {
			t.Fatal(err)
		}
		if got, err := io.ReadAll(f); string(got) != path {
			t.Errorf("%s has %q: %v", path, got, err)
		}
	}
}
