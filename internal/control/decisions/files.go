package decisions

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/wal"
	"github.com/rangefeed/rangefeed/internal/wal/tail"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	dirName               = "decisions"
	fileBytes, spareFiles = 8 << 20, 4
)

// files are a copy's entries on the disk, in the order in which they came.
type files struct {
	log     *tail.Tail
	encoded []byte
}

func (c Config) files() tail.Config {
	return tail.Config{FS: c.FS, Parent: c.Dir, Name: dirName, FileBytes: fileBytes, SpareFiles: spareFiles}
}

// openFiles is tail.Open for entries.
func openFiles(where tail.Config, visit func(Entry)) (*files, error) {
	log, err := tail.Open(where, func(n uint64, record []byte) error {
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
	return &files{log: log}, err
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
