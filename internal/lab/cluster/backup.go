package cluster

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/rangefeed/rangefeed/internal/node"
)

// BackUp takes a Snapshot of the node's directory, to a place in dir.
func (n *Node) BackUp(dir string) error { return Snapshot(n.Dir, filepath.Join(dir, n.Name)) }

// Restore replaces the directory of the node, which must not be running, with the
// copy that BackUp made in dir.
func (n *Node) Restore(dir string) error {
	if err := os.RemoveAll(n.Dir); err != nil {
		return err
	}
	return Snapshot(filepath.Join(dir, n.Name), n.Dir)
}

// Snapshot copies a node's directory so that no node can tell the copy from the original, as a snapshot
// of its disk would. It leaves out the file whose birth time would give the copy away. os.CopyFS makes
// a copy that is noticed. The node may be running, and a file that vanishes meanwhile is left out too.
func Snapshot(from, to string) error {
	return filepath.WalkDir(from, func(path string, entry fs.DirEntry, err error) error {
		target := filepath.Join(to, path[len(from):])
		switch {
		case err != nil, entry.Name() == node.BirthFile:
		case entry.IsDir():
			err = os.MkdirAll(target, 0o700)
		default:
			err = copyFile(path, target)
		}
		if errors.Is(err, fs.ErrNotExist) && path != from {
			return nil
		}
		return err
	})
}

func copyFile(from, to string) error {
	in, err := os.Open(from)
	if err != nil {
		return err
	}
	defer in.Close()
	out, err := os.Create(to)
	if err != nil {
		return err
	}
	_, err = io.Copy(out, in)
	return errors.Join(err, out.Close())
}
