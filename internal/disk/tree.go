package disk

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
)

const (
	// maxTreeDepth is beyond any of our files, and ends a loop of links.
	maxTreeDepth = 8
	syncsAtOnce  = 16
)

// SyncTree makes a directory durable, with all that is in it. A node syncs only what it writes itself, and
// builds on files that it finds. Those may have just been unpacked or copied, and be only in memory.
// It leaves out what it may not read, such as lost+found.
func SyncTree(files vfs.FS, dir string) error {
	var g errgroup.Group
	g.SetLimit(syncsAtOnce)
	sync := func(path string) {
		g.Go(func() error {
			f, err := files.Open(path)
			if err != nil {
				return unlessForeign(err)
			}
			return errors.Join(f.Sync(), f.Close())
		})
	}
	var walk func(path string, depth int) error
	walk = func(path string, depth int) error {
		info, err := files.Stat(path)
		if err != nil || depth > maxTreeDepth || !info.IsDir() && !info.Mode().IsRegular() {
			return unlessForeign(err)
		}
		if sync(path); !info.IsDir() {
			return nil
		}
		names, err := files.List(path)
		err = unlessForeign(err)
		for _, name := range names {
			err = errors.Join(err, walk(files.PathJoin(path, name), depth+1))
		}
		return err
	}
	err := errors.Join(walk(dir, 0), g.Wait())
	// The directory's own name may be new too. Its parent can be on a file system that cannot be synced, as a container's root.
	if parent, openErr := files.OpenDir(files.PathDir(dir)); openErr == nil {
		_ = errors.Join(parent.Sync(), parent.Close())
	}
	return err
}

func unlessForeign(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return nil
	}
	return err
}
