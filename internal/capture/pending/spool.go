package pending

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// indexBytesPerBlock is the memory that a block of a spool may take in its run's
// index. That allows for a key of about 70 bytes.
const indexBytesPerBlock = 128

// A heap is written by up to maxWriters, which have at least minWriterBlocks each.
const maxWriters, minWriterBlocks = 3, 128

// A Spool is an external sort: changes are written to it in any order, and read
// back in the feed's. Once written, it is safe for concurrent use.
type Spool struct {
	fs         vfs.FS
	dir        string
	blockBytes int
	runs       []*Run
	layers     int // No two runs of one layer overlap.
}

// NewSpool returns an empty spool, which will have dir to itself.
func NewSpool(fs vfs.FS, dir string, blockBytes int) *Spool {
	return &Spool{fs: fs, dir: dir, blockBytes: blockBytes}
}

// A Heap is changes in any order, on their way into a spool. The zero Heap is empty.
type Heap struct {
	order
	bytes int
}

// Add keeps the block. It looks at each change now, when that is still in the CPU's cache.
func (h *Heap) Add(b change.Block) {
	for offset := 0; offset < len(b); {
		r := b[offset:].First()
		h.entries = append(h.entries, entry{r.TS(), uint32(len(h.blocks)), uint32(offset)})
		offset += r.Size()
	}
	h.blocks, h.bytes = append(h.blocks, b), h.bytes+len(b)
}

// Bytes returns the size of the changes.
func (h *Heap) Bytes() int { return h.bytes }

// Write sorts a heap into one more layer. A large one is cut into stretches of the feed's order, which are written side by side.
func (s *Spool) Write(h *Heap) error {
	h.sort()
	if err := s.fs.MkdirAll(s.dir, 0o755); err != nil {
		return err
	}
	s.layers++
	var writers errgroup.Group
	count := min(maxWriters, 1+h.bytes/(minWriterBlocks*s.blockBytes))
	for entries := range slices.Chunk(h.entries, len(h.entries)/count+1) {
		run := &Run{fs: s.fs, path: s.fs.PathJoin(s.dir, fmt.Sprintf("%d.run", len(s.runs)))}
		s.runs = append(s.runs, run)
		writers.Go(func() error {
			f, err := s.fs.Create(run.path, vfs.WriteCategoryUnspecified)
			if err != nil {
				return err
			}
			return errors.Join(run.fill(f, &order{h.blocks, entries}, s.blockBytes), f.Close())
		})
	}
	return writers.Wait()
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

// MergeBytes returns the memory that Merge takes, which is a block of each layer.
func (s *Spool) MergeBytes() int64 { return int64(s.layers * s.blockBytes) }

// Merge calls emit with each change after the position and at or below upTo, in the feed's order. A record lasts for its call only.
func (s *Spool) Merge(after change.Position, upTo timestamp.TS, emit func(change.Record) error) error {
	runs := openRuns(s.runs, after)
	for _, r := range *runs {
		r.reuses = true
	}
	return runs.drain(change.Position{TS: upTo}, func(r change.Record) error {
		if !after.Before(r) {
			return nil
		}
		return emit(r)
	})
}

// Remove deletes the spool's files.
func (s *Spool) Remove() error { return s.fs.RemoveAll(s.dir) }
