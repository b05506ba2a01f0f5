package decisions

import (
	"errors"
	"fmt"
	"io/fs"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/wal"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	dirName               = "decisions"
	fileBytes, spareFiles = 8 << 20, 4
)

// files are a copy's entries on the disk, in the order in which they came.
type files struct {
	log *wal.Log
	// marker has the number of the first record that is kept.
	marker  *atomicfs.Marker
	from    uint64
	encoded []byte
}

// openFiles makes the directory if there is none, and visits its entries. It returns wal.ErrDamaged if they cannot all be read.
func openFiles(disk vfs.FS, nodeDir string, visit func(Entry)) (_ *files, err error) {
	dir, f := disk.PathJoin(nodeDir, dirName), &files{from: 1}
	if err := makeDir(disk, nodeDir, dir); err != nil {
		return nil, err
	}
	var from string
	if f.marker, from, err = atomicfs.LocateMarker(disk, dir, "from"); err != nil {
		return nil, err
	}
	if from != "" {
		if f.from, err = strconv.ParseUint(from, 10, 64); err != nil || f.from == 0 {
			return nil, errors.Join(wal.ErrDamaged, f.marker.Close())
		}
	}
	cfg := wal.Config{FS: disk, Dir: dir, FileBytes: fileBytes, SpareFiles: spareFiles, Rotated: func() {}}
	f.log, err = wal.Open(cfg, f.from, func(n uint64, record []byte) error {
		var p pb.LogEntry
		undecoded := proto.Unmarshal(record, &p)
		e, err := entryOf(&p)
		if err := errors.Join(undecoded, err); err != nil {
			return fmt.Errorf("%w: record %d: %w", wal.ErrDamaged, n, err)
		}
		e.record = n
		visit(e)
		return nil
	})
	if err != nil {
		return nil, errors.Join(err, f.marker.Close())
	}
	return f, nil
}

func hasFiles(disk vfs.FS, nodeDir string) bool {
	_, err := disk.Stat(disk.PathJoin(nodeDir, dirName))
	return !errors.Is(err, fs.ErrNotExist)
}

func makeDir(disk vfs.FS, parent, dir string) error {
	if err := disk.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	above, err := disk.OpenDir(parent)
	if err != nil {
		return err
	}
	return errors.Join(above.Sync(), above.Close())
}

// write returns once the entries are durable.
func (f *files) write(entries []Entry) (err error) {
	for _, e := range entries {
		if f.encoded, err = (proto.MarshalOptions{}).MarshalAppend(f.encoded[:0], e.proto()); err != nil {
			return err
		}
		f.log.Append(f.encoded)
	}
	return f.log.Sync(f.log.Last())
}

// tidy gives up the files that have only records below from. It may run beside write.
func (f *files) tidy(from uint64) error {
	if from > f.from && f.log.Bytes() > fileBytes {
		if err := errors.Join(f.marker.Move(strconv.FormatUint(from, 10)), f.marker.RemoveObsolete()); err != nil {
			return err
		}
		f.from = from
	}
	return f.log.Tidy(f.from)
}

func (f *files) close() error { return errors.Join(f.log.Close(), f.marker.Close()) }
