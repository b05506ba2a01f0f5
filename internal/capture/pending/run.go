package pending

import (
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sort"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A Run is an interval of arrivals, sorted, in a file of bare blocks. The index
// and the checksums stay in memory, because no run outlives its process.
type Run struct {
	fs         vfs.FS
	path       string
	base       int64 // Where it begins in that file.
	end        Offset
	newest     timestamp.TS
	blocks     []runBlock
	bytes      int64
	indexBytes int64
}

type runBlock struct {
	first    change.Position
	offset   int64
	size     uint32
	checksum uint32
}

// A RunError says that a run was removed or damaged while it was being read.
// Pass the run to Set.LoseRun, and take a new View.
type RunError struct {
	Run *Run
	Err error
}

func (e *RunError) Error() string {
	return fmt.Sprintf("read spilled changes %s: %v", e.Run.path, e.Err)
}
func (e *RunError) Unwrap() error { return e.Err }

// Spill sorts the oldest chunks, up to maxBytes of them, into a new file. It
// returns nil if not even one fits. Pass the run to Set.Spilled.
func (v View) Spill(maxBytes int64) (*Run, error) {
	n := 0
	for ; n < len(v.full) && int64(len(v.full[n].changes)) <= maxBytes; n++ {
		maxBytes -= int64(len(v.full[n].changes))
	}
	if n == 0 {
		return nil, nil
	}
	run := &Run{fs: v.fs, end: v.full[n-1].end()}
	run.path = v.fs.PathJoin(v.dir, fmt.Sprintf("%016x.run", run.end))
	f, err := v.fs.Create(run.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	err = run.fill(f, sortChunks(v.full[:n], v.Sealed, timestamp.Max), v.blockBytes)
	return run, errors.Join(err, f.Close())
}

func (r *Run) fill(f vfs.File, sorted *order, blockBytes int) error {
	block := make(change.Block, 0, blockBytes)
	for _, e := range sorted.entries {
		record := sorted.record(e)
		if len(block)+record.Size() > blockBytes {
			if err := r.write(f, block); err != nil {
				return err
			}
			block = block[:0]
		}
		block, r.newest = block.AppendRecord(record), e.ts
	}
	return r.write(f, block)
}

func (r *Run) write(f vfs.File, block change.Block) error {
	if len(block) == 0 {
		return nil
	}
	b := runBlock{block.First().Position(), r.base + r.bytes, uint32(len(block)), crc32.Checksum(block, castagnoli)}
	r.blocks = append(r.blocks, b)
	r.bytes += int64(len(block))
	r.indexBytes += int64(unsafe.Sizeof(b)) + int64(len(b.first.Key))
	_, err := f.Write(block)
	return err
}

// Remove deletes the run's file, if it is still there.
func (r *Run) Remove() error { return r.fs.RemoveAll(r.path) }

// read returns a block, in buf if that has room. The file is opened each time, so that a
// reader that stalls holds neither a descriptor nor deleted disk space.
func (r *Run) read(i int, buf []byte) (change.Block, error) {
	f, err := r.fs.Open(r.path)
	if err != nil {
		return nil, &RunError{r, err}
	}
	defer f.Close()
	block := slices.Grow(buf[:0], int(r.blocks[i].size))[:r.blocks[i].size]
	if n, err := f.ReadAt(block, r.blocks[i].offset); n < len(block) {
		return nil, &RunError{r, err}
	}
	if crc32.Checksum(block, castagnoli) != r.blocks[i].checksum {
		return nil, &RunError{r, errors.New("wrong checksum")}
	}
	return block, nil
}

// seek returns the first block that may hold a change after p, or the number of
// blocks if none does.
func (r *Run) seek(p change.Position) int {
	if r.newest <= p.Complete() {
		return len(r.blocks)
	}
	later := sort.Search(len(r.blocks), func(i int) bool { return r.blocks[i].first.Compare(p) > 0 })
	return max(later-1, 0)
}
