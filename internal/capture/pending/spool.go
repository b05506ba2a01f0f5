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
//
// Its changes may lie in several bins, so that a reader of one bin reads nothing of the others.
type Spool struct {
	fs         vfs.FS
	dir        string
	blockBytes int
	bins       [][]*Run
	withSums   bool
	digests    []*Run // One for each layer, if withSums is set.
	layers     int    // The heaps that have been written. No two runs of one heap and bin overlap.
}

// NewSpool returns an empty spool, which will have dir to itself. It answers [Spool.Sums] only if withSums is set.
func NewSpool(fs vfs.FS, dir string, blockBytes, bins int, withSums bool) *Spool {
	return &Spool{fs: fs, dir: dir, blockBytes: blockBytes, bins: make([][]*Run, bins), withSums: withSums}
}

// A Heap is changes in any order, on their way into a spool.
type Heap struct {
	blocks   []change.Block
	bins     [][]entry
	binOf    func(key []byte) int
	bytes    int
	withSums bool
	digests  []entry
}

// NewHeap returns an empty heap. It calls binOf only if the spool has several bins.
func (s *Spool) NewHeap(binOf func(key []byte) int) *Heap {
	return &Heap{bins: make([][]entry, len(s.bins)), binOf: binOf, withSums: s.withSums}
}

// Add keeps the block. It looks at each change now, when that is still in the CPU's cache.
func (h *Heap) Add(b change.Block) {
	for offset, bin := 0, 0; offset < len(b); {
		r := b[offset:].First()
		if len(h.bins) > 1 {
			bin = h.binOf(r.Key())
		}
		h.bins[bin] = append(h.bins[bin], entry{r.TS(), uint32(len(h.blocks)), uint32(offset)})
		if offset += r.Size(); h.withSums {
			h.digests = append(h.digests, digestEntry(r))
		}
	}
	h.blocks, h.bytes = append(h.blocks, b), h.bytes+len(b)
}

// Bytes returns the size of the changes.
func (h *Heap) Bytes() int { return h.bytes }

// A stretch is sorted changes, and the run that they are to become.
type stretch struct {
	run *Run
	order
}

// Write sorts a heap into one more layer. A large one goes to several files side by side, each with a stretch of every bin.
func (s *Spool) Write(h *Heap) error {
	if err := s.fs.MkdirAll(s.dir, 0o755); err != nil {
		return err
	}
	s.layers++
	files := make([][]stretch, min(maxWriters, 1+h.bytes/(minWriterBlocks*s.blockBytes)))
	for bin, entries := range h.bins {
		sorted, file := order{h.blocks, entries}, 0
		sorted.sort()
		for entries := range slices.Chunk(sorted.entries, len(sorted.entries)/len(files)+1) {
			run := &Run{fs: s.fs, path: s.fs.PathJoin(s.dir, fmt.Sprintf("%d-%d.run", s.layers, file))}
			s.bins[bin], files[file] = append(s.bins[bin], run), append(files[file], stretch{run, order{h.blocks, entries}})
			file++
		}
	}
	if len(h.digests) > 0 {
		run := &Run{fs: s.fs, path: s.fs.PathJoin(s.dir, fmt.Sprintf("%d-digests.run", s.layers))}
		s.digests, files = append(s.digests, run), append(files, []stretch{{run, listDigests(h.digests, s.blockBytes)}})
	}
	var writers errgroup.Group
	for _, stretches := range files {
		if len(stretches) > 0 {
			writers.Go(func() error { return s.writeFile(stretches) })
		}
	}
	return writers.Wait()
}

func (s *Spool) writeFile(stretches []stretch) error {
	f, err := s.fs.Create(stretches[0].run.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	var size int64
	for _, st := range stretches {
		st.run.base = size
		if err = st.run.fill(f, &st.order, s.blockBytes); err != nil {
			break
		}
		size += st.run.bytes
	}
	return errors.Join(err, f.Close())
}

// Bytes returns the disk that the spool takes. Long keys count for more, so that
// a limit on this also limits the index, which is in memory.
func (s *Spool) Bytes() int64 {
	var disk, index int64
	for _, runs := range append(slices.Clip(s.bins), s.digests) {
		for _, run := range runs {
			disk, index = disk+run.bytes, index+run.indexBytes
		}
	}
	return max(disk, index*int64(s.blockBytes)/indexBytesPerBlock)
}

func (s *Spool) runsOf(bins []int) (runs []*Run) {
	for _, bin := range bins {
		runs = append(runs, s.bins[bin]...)
	}
	return runs
}

// BinBytes returns the size of some bins' changes.
func (s *Spool) BinBytes(bins []int) (bytes int64) {
	for _, run := range s.runsOf(bins) {
		bytes += run.bytes
	}
	return bytes
}

// MergeBytes returns the memory that Merge takes for each bin, which is a block of each layer.
func (s *Spool) MergeBytes() int64 { return int64(s.layers * s.blockBytes) }

// Merge calls emit with each change of some bins after the position and at or below upTo, in the feed's order. A record lasts for its call only.
func (s *Spool) Merge(bins []int, after change.Position, upTo timestamp.TS, emit func(change.Record) error) error {
	runs := openRuns(s.runsOf(bins), after)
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
