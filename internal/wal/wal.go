// Package wal is the log that all of a store's ranges share: numbered records in
// append-only files, which are reused once their records are no longer needed.
//
// After a crash the log holds a prefix of the records, with all that were synced.
//
// # Invariants
//
//   - Each sync writes one frame, and only once the frame before it is durable. So a power
//     cut can tear only the last frame, and a bad frame before a good one is damage.
//   - A file's name is durable before anything is written to it.
//   - A start never appends to an old file, whose end may be torn.
//
// Damage to the very last frame cannot be told from a tear. The log then looks older than it
// was, which a store's peers notice. The package starts no goroutines.
package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxKeptBufferBytes keeps one huge frame from pinning its buffer for ever.
const maxKeptBufferBytes = 16 << 20

// ErrDamaged says that records are missing which were once durable.
var ErrDamaged = errors.New("the Raft log is damaged")

// Config says where a log lives.
type Config struct {
	FS vfs.FS
	// Dir must exist, and be durable.
	Dir string
	// FileBytes is the size from which the log moves on to the next file, if one is ready.
	FileBytes int64
	// SpareFiles is how many files are kept for reuse. Syncing a file that does not
	// grow is faster, since the file system has no records of its own to write.
	SpareFiles int
	// Rotated is told that the log has moved on, and so needs a call of Tidy. It must not block.
	Rotated func()
}

// A Log is safe for concurrent use. Its locks are taken in the order of its fields.
type Log struct {
	cfg Config
	dir vfs.File

	tidying  sync.Mutex
	spares   []*file
	sequence uint64 // Of the newest file.

	syncing sync.Mutex
	written []byte // The last frame, kept for its memory.
	failure error  // After a failed write, nothing more may be written.
	synced  atomic.Uint64

	mu      sync.Mutex // Never held during a call to the disk.
	frame   []byte     // Room for a header, and the records that are yet to be written.
	last    uint64
	full    []*file
	current *file
	next    *file // Nil until Tidy has made it.

	bytes, unwritten atomic.Int64
}

// Open visits the records from number from on, in order, and returns a log that continues
// after them. A record is durable when it is visited, and lasts for the call only.
func Open(cfg Config, from uint64, visit func(n uint64, record []byte) error) (*Log, error) {
	l := &Log{cfg: cfg, frame: make([]byte, headerBytes)}
	err := l.scan(from, l.load, visit)
	if err != nil {
		return nil, err
	}
	l.synced.Store(l.last)
	if l.dir, err = cfg.FS.OpenDir(cfg.Dir); err != nil {
		return nil, err
	}
	if l.current, err = l.prepare(); err != nil {
		return nil, errors.Join(err, l.dir.Close())
	}
	return l, nil
}

// Check returns the number of the last record, or the error that Open would find in the files. It writes nothing.
func Check(files vfs.FS, dir string, from uint64) (last uint64, err error) {
	l := &Log{cfg: Config{FS: files, Dir: dir}}
	err = l.scan(from, l.peek, func(uint64, []byte) error { return nil })
	return l.last, err
}

// scan reads the files with load, and visits the records from number from on.
func (l *Log) scan(from uint64, load func(*file, []byte) ([]byte, error), visit func(n uint64, record []byte) error) error {
	l.last = from - 1
	files, err := l.list()
	if err != nil {
		return err
	}
	var data []byte
	for _, f := range files {
		if data, err = load(f, data); err != nil {
			return err
		}
		for n, record := range records(data, f.salt) {
			if n < from && l.last < from {
				continue
			}
			if n != l.last+1 {
				return fmt.Errorf("%w: %s has record %d where %d is due", ErrDamaged, l.path(f), n, l.last+1)
			}
			if err := visit(n, record); err != nil {
				return err
			}
			l.last, f.last = n, n
		}
		if l.sequence = f.sequence; f.last == 0 {
			l.spares = append(l.spares, f)
		} else {
			l.full = append(l.full, f)
		}
	}
	return nil
}

// Append copies a record into memory, and returns its number. It never waits for the disk.
func (l *Log) Append(record []byte) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	before := len(l.frame)
	l.frame = append(binary.AppendUvarint(l.frame, uint64(len(record))), record...)
	l.unwritten.Add(int64(len(l.frame) - before))
	l.last++
	return l.last
}

// Last returns the number of the last record that was appended.
func (l *Log) Last() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.last
}

// Buffered returns the bytes that wait in memory for a sync to begin.
func (l *Log) Buffered() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.frame) - headerBytes
}

// Unwritten returns the bytes that the files have yet to get.
func (l *Log) Unwritten() uint64 { return uint64(l.unwritten.Load()) }

// Bytes returns the size of the log's files.
func (l *Log) Bytes() uint64 { return uint64(l.bytes.Load()) }

// CheckNames returns an error if a file that the log counts on is no longer at its path. Writes to such a file go on succeeding.
func (l *Log) CheckNames() error {
	inUse := func() []*file {
		l.mu.Lock()
		defer l.mu.Unlock()
		return slices.DeleteFunc(append(slices.Clone(l.full), l.current, l.next), func(f *file) bool { return f == nil })
	}
	for _, f := range inUse() {
		if _, err := l.cfg.FS.Stat(l.path(f)); err != nil && slices.Contains(inUse(), f) { // Tidy may have given it up meanwhile.
			return err
		}
	}
	return nil
}

// Sync returns once the records up to number n are durable.
func (l *Log) Sync(n uint64) error {
	if l.synced.Load() >= n {
		return nil
	}
	l.syncing.Lock()
	defer l.syncing.Unlock()
	if l.failure == nil && l.synced.Load() < n {
		l.failure = l.writeFrame()
	}
	return l.failure
}

func (l *Log) writeFrame() error {
	l.mu.Lock()
	frame, last, f := l.frame, l.last, l.current
	l.frame, l.written = append(l.written[:0], make([]byte, headerBytes)...), nil
	l.mu.Unlock()

	seal(frame, f.salt, l.synced.Load()+1)
	if _, err := f.handle.Write(frame); err != nil {
		return err
	}
	l.unwritten.Add(-int64(len(frame) - headerBytes))
	if err := f.handle.SyncData(); err != nil {
		return err
	}
	l.synced.Store(last)
	f.last, f.offset = last, f.offset+int64(len(frame))
	if f.offset > f.size {
		l.bytes.Add(f.offset - f.size)
		f.size = f.offset
	}
	if cap(frame) <= maxKeptBufferBytes {
		l.written = frame
	}
	if f.offset >= l.cfg.FileBytes && l.rotate() {
		l.cfg.Rotated()
	}
	return nil
}

// rotate moves on to the next file, if it is ready. Making one takes syncs of its own,
// for which no record should wait. The caller holds syncing.
func (l *Log) rotate() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.next == nil {
		return false
	}
	l.full, l.current, l.next = append(l.full, l.current), l.next, nil
	return true
}

// Close syncs the log. No other call may be under way.
func (l *Log) Close() error {
	err := errors.Join(l.Sync(l.last), l.dir.Close())
	for _, f := range append(l.full, l.current, l.next) {
		err = errors.Join(err, f.close())
	}
	return err
}
