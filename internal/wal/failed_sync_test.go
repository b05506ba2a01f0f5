package wal

import (
	"bytes"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A kernel is a cache over a disk. As in Linux, a failed sync leaves its writes
// in the cache, where they can be read, and no later sync writes them.
type kernel struct {
	vfs.FS
	disk     map[string][]byte
	dirty    map[string][]dirtyBytes
	failNext bool
}

type dirtyBytes struct {
	at   int
	data []byte
}

type cachedFile struct {
	vfs.File
	k      *kernel
	name   string
	offset int
}

func (k *kernel) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := k.FS.Create(name, category)
	return &cachedFile{File: f, k: k, name: name}, err
}

func (k *kernel) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := k.FS.OpenReadWrite(name, category, opts...)
	return &cachedFile{File: f, k: k, name: name}, err
}

func (f *cachedFile) Write(p []byte) (int, error) {
	f.offset += len(p)
	return f.WriteAt(p, int64(f.offset-len(p)))
}

func (f *cachedFile) WriteAt(p []byte, at int64) (int, error) {
	f.k.dirty[f.name] = append(f.k.dirty[f.name], dirtyBytes{int(at), bytes.Clone(p)})
	return f.File.WriteAt(p, at)
}

func (f *cachedFile) SyncData() error {
	k, dirty := f.k, f.k.dirty[f.name]
	if delete(k.dirty, f.name); k.failNext {
		k.failNext = false
		return syscall.EIO
	}
	for _, d := range dirty {
		k.disk[f.name] = append(k.disk[f.name], make([]byte, max(0, d.at+len(d.data)-len(k.disk[f.name])))...)
		copy(k.disk[f.name][d.at:], d.data)
	}
	return nil
}

func TestAFrameWhoseSyncFailedIsDurableOnceAStartHasReadIt(t *testing.T) {
	k := &kernel{FS: vfs.NewMem(), disk: map[string][]byte{}, dirty: map[string][]dirtyBytes{}}
	failed := open(t, k, 1)
	check(t, appendAndSync(failed))
	if k.failNext = true; appendAndSync(failed) == nil {
		t.Fatal("the sync succeeded")
	}
	check(t, appendAndSync(open(t, k, 1)))

	afterPowerCut := vfs.NewMem()
	for name, data := range k.disk {
		write(t, afterPowerCut, name, data)
	}
	if kept := open(t, afterPowerCut, 1).Last(); kept != 3 {
		t.Fatalf("3 records were acknowledged, and %d are left", kept)
	}
}
