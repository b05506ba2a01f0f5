package objects

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
)

// A directory keeps objects on a file system that has hard links.
type directory struct {
	root string
	// denied has the permissions that no new file or directory gets, whatever the umask.
	denied fs.FileMode
	// written says that a file has been put under the root. If the root is missing after that, it is not new: its file system may have been unmounted.
	written atomic.Bool
}

// checkRoot is called when something under the root was not found.
func (d *directory) checkRoot() error {
	if !d.written.Load() {
		return nil
	}
	if _, err := os.Stat(d.root); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return RefusedError{fmt.Errorf("the directory %s has been deleted or unmounted while it was in use; mount it or put it back, and start again", d.root)}
}

func (d *directory) Read(_ context.Context, path string) ([]byte, error) {
	return os.ReadFile(filepath.Join(d.root, path))
}

func (d *directory) Open(_ context.Context, path string) (*os.File, error) {
	return os.Open(filepath.Join(d.root, path))
}

func (d *directory) List(_ context.Context, path, after string) (names []string, err error) {
	entries, err := os.ReadDir(filepath.Join(d.root, path))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, d.checkRoot()
	}
	for _, e := range entries {
		if e.Name() > after {
			names = append(names, e.Name())
		}
	}
	return names, err
}

func (d *directory) Sizes(ctx context.Context, path string) (map[string]int64, error) {
	names, err := d.List(ctx, path, "")
	sizes := map[string]int64{}
	for _, name := range names {
		if info, err := os.Stat(filepath.Join(d.root, path, name)); err == nil {
			sizes[name] = info.Size()
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return sizes, err
}

func (d *directory) spoolDir(slot string) string { return filepath.Join(d.root, ".spool", slot) }

func (d *directory) Spool(slot string) (*os.File, error) { return d.createIn(d.spoolDir(slot), "") }

// createIn makes a file with a random name.
func (d *directory) createIn(dir, prefix string) (*os.File, error) {
	if err := d.makeDir(dir); err != nil {
		return nil, err
	}
	// Not os.CreateTemp, whose files only their owner may read.
	return os.OpenFile(filepath.Join(dir, prefix+rand.Text()), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o666&^d.denied)
}

func (d *directory) Sweep(slot string) error { return os.RemoveAll(d.spoolDir(slot)) }

// Create links, because a rename would replace what is there.
func (d *directory) Create(_ context.Context, path string, spooled *os.File) error {
	path = filepath.Join(d.root, path)
	if err := d.makeDir(filepath.Dir(path)); err != nil {
		return err
	}
	if err := spooled.Sync(); err != nil {
		return err
	}
	if err := os.Link(spooled.Name(), path); err != nil {
		return err
	}
	d.written.Store(true)
	return syncDir(filepath.Dir(path))
}

// Write spools beside the file, so that what a crash leaves goes when that directory is removed.
func (d *directory) Write(ctx context.Context, path string, data []byte) error {
	spooled, err := d.createIn(filepath.Dir(filepath.Join(d.root, path)), ".")
	if err != nil {
		return err
	}
	defer os.Remove(spooled.Name())
	defer spooled.Close()
	if _, err := spooled.Write(data); err != nil {
		return err
	}
	return d.Create(ctx, path, spooled)
}

func (d *directory) Move(_ context.Context, from, to, _ string) error {
	from, to = filepath.Join(d.root, from), filepath.Join(d.root, to)
	if err := d.makeDir(filepath.Dir(to)); err != nil {
		return err
	}
	err := os.Rename(from, to)
	if errors.Is(err, fs.ErrNotExist) {
		_, err = os.Stat(to)
	}
	if err != nil {
		return err
	}
	return syncDir(filepath.Dir(to)) // Even if another copy moved it, since that may have died before its sync.
}

func (d *directory) Remove(_ context.Context, path string) error {
	return os.RemoveAll(filepath.Join(d.root, path))
}

// makeDir is os.MkdirAll, made durable: a manifest must not outlive the
// directory of a file that it lists.
func (d *directory) makeDir(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := d.checkRoot(); err != nil {
		return err
	}
	parent := filepath.Dir(path)
	if err := d.makeDir(parent); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o777&^d.denied); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncDir(parent)
}

// syncDir makes the names in a directory durable.
func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	defer dir.Close()
	return dir.Sync()
}
