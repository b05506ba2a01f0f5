// Package crashfs is a file system in memory, for tests that cut the power while it is being written.
package crashfs

import (
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// An FS is Pebble's MemFS with a lock around it. Two of MemFS's calls take its own lock
// twice, and would deadlock with a CrashClone that came in between.
type FS struct {
	*vfs.MemFS
	mu sync.Mutex
}

// New returns an empty file system.
func New() *FS { return &FS{MemFS: vfs.NewCrashableMem()} }

// CrashClone returns what a power cut would leave now.
func (fs *FS) CrashClone(cfg vfs.CrashCloneCfg) *FS {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return &FS{MemFS: fs.MemFS.CrashClone(cfg)}
}

// ReuseForWrite implements vfs.FS.
func (fs *FS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return fs.MemFS.ReuseForWrite(from, to, category)
}

// Link implements vfs.FS.
func (fs *FS) Link(from, to string) error {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return fs.MemFS.Link(from, to)
}

// Remove is durable at once for a staged table, as it may be on a real disk.
func (fs *FS) Remove(name string) error {
	if err := fs.MemFS.Remove(name); err != nil || fs.PathBase(fs.PathDir(name)) != "staging" {
		return err
	}
	dir, err := fs.OpenDir(fs.PathDir(name))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
