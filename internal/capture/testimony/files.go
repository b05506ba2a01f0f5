package testimony

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"log/slog"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/wal"
	"github.com/rangefeed/rangefeed/internal/wal/tail"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// DirName is that of the files' directory in the node's. It is there only while the log of decisions is in use.
	DirName = "stamps"
	// earlierName is the one file in which earlier releases saved the batches.
	earlierName           = "open-decisions"
	fileBytes, spareFiles = 4 << 20, 2
	// After a failure, the disk is left alone for retryAfter.
	retryAfter = 10 * time.Second
)

// files are the batches on the disk. The caller holds the mutex, and takes it before the Keeper's.
type files struct {
	sync.Mutex
	where    tail.Config
	log      *slog.Logger
	tail     *tail.Tail // Nil unless the files are open.
	failedAt time.Time
}

func newFiles(cfg Config) files {
	return files{where: tail.Config{FS: cfg.FS, Parent: cfg.Dir, Name: DirName, FileBytes: fileBytes, SpareFiles: spareFiles}, log: cfg.Log}
}

// load returns the batches that the node's last process has left. It gives up files that are damaged, since they are only a witness.
func (f *files) load() (open []kept) {
	if f.where.Exists() {
		err := f.open(func(b kept) { open = append(open, b) })
		if errors.Is(err, wal.ErrDamaged) {
			open, err = nil, errors.Join(err, f.where.Remove())
		}
		f.check(err)
	}
	path := f.where.FS.PathJoin(f.where.Parent, earlierName)
	earlier, err := f.readEarlier(path)
	if err == nil {
		f.failedAt = time.Time{}
		if written, ok := f.write(earlier); ok {
			open, err = append(open, written...), f.where.FS.Remove(path)
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		f.log.Warn("ignoring a file that cannot be read, which only `rangefeed recover control` could have used", "file", path, "error", err)
	}
	return open
}

func (f *files) open(visit func(kept)) (err error) {
	f.tail, err = tail.Open(f.where, func(n uint64, record []byte) error {
		var p pb.DecisionBatch
		undecoded := proto.Unmarshal(record, &p)
		b, err := sequence.BatchOf(&p)
		if err := errors.Join(undecoded, err); err != nil {
			return fmt.Errorf("%w: record %d: %w", wal.ErrDamaged, n, err)
		}
		visit(kept{b, n})
		return nil
	})
	return err
}

// readEarlier reads a file that has the batches, and then their checksum.
func (f *files) readEarlier(path string) (batches []*sequence.Batch, _ error) {
	file, err := f.where.FS.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(file)
	if err != nil {
		return nil, err
	}
	end := len(data) - crc32.Size
	if end < 0 || crc32.ChecksumIEEE(data[:end]) != binary.BigEndian.Uint32(data[end:]) {
		return nil, errors.New("it is damaged")
	}
	var saved pb.DecisionBatches
	if err := proto.Unmarshal(data[:end], &saved); err != nil {
		return nil, err
	}
	for _, p := range saved.Batches {
		b, err := sequence.BatchOf(p)
		if err != nil {
			return nil, err
		}
		batches = append(batches, b)
	}
	return batches, nil
}

// write reports whether the batches are durable.
func (f *files) write(batches []*sequence.Batch) (written []kept, ok bool) {
	if f.tail == nil && (time.Since(f.failedAt) < retryAfter || !f.check(f.open(func(kept) {}))) {
		return nil, false
	}
	for _, b := range batches {
		record, _ := proto.Marshal(b.Proto()) // It has no strings.
		written = append(written, kept{b, f.tail.Append(record)})
	}
	return written, f.check(f.tail.Sync(f.tail.Last()))
}

// trim gives up the records before those of the open batches, or if the node is idle, the directory.
func (f *files) trim(open []kept, idle bool) {
	switch {
	case f.tail == nil:
	case idle:
		f.close()
		f.check(f.where.Remove())
	case len(open) > 0:
		f.check(f.tail.Trim(open[0].record))
	default:
		f.check(f.tail.Trim(f.tail.Last() + 1))
	}
}

// check reports whether a step has worked, and otherwise closes the files.
func (f *files) check(err error) bool {
	if err != nil {
		f.log.Warn("the stamps that the stores have yet to commit cannot be kept, so the checkpoint waits for the stores; see to this disk", "dir", f.where.Parent, "error", err)
		f.close()
		f.failedAt = time.Now()
	}
	return err == nil
}

func (f *files) close() {
	if f.tail != nil {
		_ = f.tail.Close() // All that was passed on has been synced.
		f.tail = nil
	}
}
