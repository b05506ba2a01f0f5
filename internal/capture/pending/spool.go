package pending

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// indexBytesPerBlock is the memory that a block of a spool may take in its run's
// index. That allows for a key of about 70 bytes.
const indexBytesPerBlock = 128

// A Spool is an external sort: changes are written to it in any order, and read
// back in the feed's. Once written, it is safe for concurrent use.
type Spool struct {
	fs         vfs.FS
	dir        string
	blockBytes int
	runs       []*Run
}

// NewSpool returns an empty spool, which will have dir to itself.
func NewSpool(fs vfs.FS, dir string, blockBytes int) *Spool {
	return &Spool{fs: fs, dir: dir, blockBytes: blockBytes}
}

// Write sorts changes into one more run. It does not keep them.
func (s *Spool) Write(changes change.Block) error {
	sorted := &order{[]change.Block{changes}, appendEntries(nil, changes, 0)}
	sorted.sort()

	if err := s.fs.MkdirAll(s.dir, 0o755); err != nil {
		return err
	}
	run := &Run{fs: s.fs, path: s.fs.PathJoin(s.dir, fmt.Sprintf("%d.run", len(s.runs)))}
	f, err := s.fs.Create(run.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	s.runs = append(s.runs, run)
	return errors.Join(run.fill(f, sorted, s.blockBytes), f.Close())
}

// Bytes returns the disk that the spool takes. Long keys count for more, so that
// a limit on this also limits the index, which is in memory.
func (s *Spool) Bytes() int64 {
	var disk, index int64
	for _, run := range s.runs {
		disk, index = disk+run.bytes, index+run.indexBytes
	}
	return max(disk, index*int64(s.blockBytes)/indexBytesPerBlock)
}

// MergeBytes returns the memory that Merge takes, which is a block of each run.
func (s *Spool) MergeBytes() int64 { return int64(len(s.runs) * s.blockBytes) }

// Merge calls emit with each change after the position and at or below upTo, in the feed's order.
func (s *Spool) Merge(after change.Position, upTo timestamp.TS, emit func(change.Record) error) error {
	return openRuns(s.runs, after).drain(change.Position{TS: upTo}, func(r change.Record) error {
		if !after.Before(r) {
			return nil
		}
		return emit(r)
	})
}

// Remove deletes the spool's files.
func (s *Spool) Remove() error { return s.fs.RemoveAll(s.dir) }
