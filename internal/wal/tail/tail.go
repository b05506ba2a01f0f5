// Package tail is a [wal.Log] in a directory of its own, which also records where the log begins.
// It is for records that are needed for some seconds, and that nothing else on the disk refers to.
package tail

import (
	"errors"
	"io/fs"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/rangefeed/rangefeed/internal/wal"
)

// Config says where a tail lives. FileBytes and SpareFiles are as in [wal.Config].
type Config struct {
	FS vfs.FS
	// Name is that of its directory in Parent, which must exist.
	Parent, Name string
	FileBytes    int64
	SpareFiles   int
}

func (c Config) dir() string { return c.FS.PathJoin(c.Parent, c.Name) }

// Exists reports whether the directory may be there.
func (c Config) Exists() bool {
	_, err := c.FS.Stat(c.dir())
	return !errors.Is(err, fs.ErrNotExist)
}

// Remove deletes a tail that is not open.
func (c Config) Remove() error { return c.FS.RemoveAll(c.dir()) }

// A Tail is safe for concurrent use, but for one call of Trim at a time.
type Tail struct {
	*wal.Log
	fileBytes uint64
	// marker has the number of the first record that is kept.
	marker *atomicfs.Marker
	from   uint64
}

// Open makes the directory if there is none, and visits its records. It returns wal.ErrDamaged if they cannot all be read.
func Open(c Config, visit func(n uint64, record []byte) error) (_ *Tail, err error) {
	t := &Tail{fileBytes: uint64(c.FileBytes), from: 1}
	if err := c.makeDir(); err != nil {
		return nil, err
	}
	var from string
	if t.marker, from, err = atomicfs.LocateMarker(c.FS, c.dir(), "from"); err != nil {
		return nil, err
	}
	if from != "" {
		if t.from, err = strconv.ParseUint(from, 10, 64); err != nil || t.from == 0 {
			return nil, errors.Join(wal.ErrDamaged, t.marker.Close())
		}
	}
	t.Log, err = wal.Open(wal.Config{FS: c.FS, Dir: c.dir(), FileBytes: c.FileBytes, SpareFiles: c.SpareFiles, Rotated: func() {}}, t.from, visit)
	if err != nil {
		return nil, errors.Join(err, t.marker.Close())
	}
	return t, nil
}

func (c Config) makeDir() error {
	if err := c.FS.MkdirAll(c.dir(), 0o700); err != nil {
		return err
	}
	above, err := c.FS.OpenDir(c.Parent)
	if err != nil {
		return err
	}
	return errors.Join(above.Sync(), above.Close())
}

// Trim gives up the files that have only records below from, which must be synced.
func (t *Tail) Trim(from uint64) error {
	if from > t.from && t.Bytes() > t.fileBytes {
		if err := errors.Join(t.marker.Move(strconv.FormatUint(from, 10)), t.marker.RemoveObsolete()); err != nil {
			return err
		}
		t.from = from
	}
	return t.Tidy(t.from)
}

// Close syncs the log. No other call may be under way.
func (t *Tail) Close() error { return errors.Join(t.Log.Close(), t.marker.Close()) }
