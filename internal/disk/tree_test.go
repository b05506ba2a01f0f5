package disk

import (
	"errors"
	"io"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestFilesThatWereJustUnpackedSurviveAPowerCutOnceTheirTreeIsSynced(t *testing.T) {
	files, paths := vfs.NewCrashableMem(), []string{"/node/cluster", "/node/data/000007.sst", "/node/data/member/snap/db", "/node/retired/old/data/000003.sst"}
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
	if err := SyncTree(files, "/node", "data"); err != nil {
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

// oddFS has a file that cannot be looked at, and one that cannot be synced.
type oddFS struct {
	vfs.FS
	broken, failing string
}

func (o oddFS) Stat(path string) (vfs.FileInfo, error) {
	if path == o.broken {
		return nil, syscall.EIO
	}
	return o.FS.Stat(path)
}

func (o oddFS) Open(path string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := o.FS.Open(path, opts...)
	if path == o.failing {
		return unsyncable{f}, err
	}
	return f, err
}

type unsyncable struct{ vfs.File }

func (unsyncable) Sync() error { return syscall.EIO }

func TestOnlyAFailedSyncOfItsOwnFilesStopsANode(t *testing.T) {
	files := vfs.NewMem()
	for _, dir := range []string{"/node/data/raftlog", "/node/retired/old", "/node/.snapshot/monday"} {
		if err := files.MkdirAll(dir, 0o700); err != nil {
			t.Fatal(err)
		}
	}
	for odd, stops := range map[oddFS]bool{
		{FS: files, broken: "/node/retired/old"}:       false,
		{FS: files, broken: "/node/data/raftlog"}:      false,
		{FS: files, failing: "/node/.snapshot/monday"}: false,
		{FS: files, failing: "/node/data/raftlog"}:     true,
		{FS: files, failing: "/node/retired/old"}:      true,
	} {
		if err := SyncTree(odd, "/node", "data"); (err != nil) != stops {
			t.Errorf("with %q broken and %q failing: %v", odd.broken, odd.failing, err)
		}
	}
}
