package disk

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
)

const (
	// maxTreeDepth is beyond any of our files, and ends a loop of links.
	maxTreeDepth = 8
	syncsAtOnce  = 16
)

// SyncTree makes a node's directory durable: its files, the directory in it that is named data, and what has been retired.
// A node syncs only what it writes itself, and builds on files that it finds. Those may have just been unpacked or copied, and be only in memory.
//
// Other directories are the operator's, and may lead anywhere. What cannot be opened is left out too,
// since the node either has no use for it, or finds the damage itself and knows the way forward.
func SyncTree(files vfs.FS, dir, data string) error {
	var g errgroup.Group
	g.SetLimit(syncsAtOnce)
	var walk func(path string, depth int)
	walk = func(path string, depth int) {
		info, err := files.Stat(path)
		if err != nil || depth > maxTreeDepth {
			return
		}
		ours := depth != 1 || path == files.PathJoin(dir, data) || path == retiredDir(dir)
		if info.IsDir() && ours {
			names, _ := files.List(path)
			for _, name := range names {
				walk(files.PathJoin(path, name), depth+1)
			}
		} else if !info.Mode().IsRegular() {
			return
		}
		g.Go(func() error {
			if f, err := files.Open(path); err == nil {
				return errors.Join(f.Sync(), f.Close())
			}
			return nil
		})
	}
	walk(dir, 0)
	// The directory's own name may be new too. Its parent can be on a file system that cannot be synced, as a container's root.
	if parent, err := files.OpenDir(files.PathDir(dir)); err == nil {
		_ = errors.Join(parent.Sync(), parent.Close())
	}
	return g.Wait()
}
