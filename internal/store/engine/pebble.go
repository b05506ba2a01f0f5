package engine

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"runtime"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/disk"
	"github.com/rangefeed/rangefeed/internal/faultseam"
)

const (
	maxCacheBytes = 128 << 20
	// Writes stand still while Go clears a new memtable, which on a virtual machine's
	// untouched memory takes up to 6 ms for each MiB. So they are small, and many.
	memTableBytes   = 8 << 20
	queuedMemTables = 16
)

// cacheBytes returns a size at which the block cache can hold the largest value. A search
// for a key reads the blocks beside it, so one that the cache cannot hold is read from the
// disk again for every key nearby.
//
// A block must fit one shard, beside that shard's part of the memtables. Pebble makes four
// shards for each core, or four in all if they would be under 4 MiB, and has no option for that.
func cacheBytes(cores int) int64 {
	const shardsPerCore, minShardBytes = 4, 4 << 20
	shards := int64(shardsPerCore * cores)
	if maxCacheBytes/shards >= 2*change.MaxValueBytes {
		return maxCacheBytes
	}
	return min(maxCacheBytes, shards*minShardBytes-1)
}

// PebbleConfig says where a Pebble engine lives and how it complains.
type PebbleConfig struct {
	Dir string
	// FS defaults to the real file system.
	FS  vfs.FS
	Log *slog.Logger
	// Fatal is told of a full or failing disk, on any goroutine and with locks held.
	// It must end the process.
	Fatal func(error)
}

// Pebble is an Engine on disk.
type Pebble struct {
	cfg   PebbleConfig
	opts  *pebble.Options
	logs  *logFS
	db    *pebble.DB
	batch *pebble.Batch
	// applying is held from Sync until its function has put the batch in the
	// memtable. That takes a fifth of a busy writer's time, which rarely needs
	// to read it back so soon.
	applying sync.Mutex
}

// OpenPebble opens or creates an engine.
func OpenPebble(cfg PebbleConfig) (*Pebble, error) {
	if cfg.FS == nil {
		cfg.FS = vfs.Default
	}
	// Pebble must never hear of a failed write. It would panic, in places with a lock half released.
	cfg.FS = disk.Watch(cfg.FS, disk.Hooks{WriteFailed: cfg.Fatal})
	logs := &logFS{FS: cfg.FS}
	opts := &pebble.Options{
		FS:                          logs,
		Logger:                      pebbleLogger{cfg},
		FormatMajorVersion:          pebble.FormatValueSeparation,
		CacheSize:                   cacheBytes(runtime.GOMAXPROCS(0)),
		MemTableSize:                memTableBytes,
		MemTableStopWritesThreshold: queuedMemTables,
		L0CompactionThreshold:       12,
		// A write stall would stop every range of the store, and with them the checkpoint.
		L0StopWritesThreshold:      1000,
		LBaseMaxBytes:              256 << 20,
		CompactionConcurrencyRange: func() (int, int) { return 1, 2 },
		BlockPropertyCollectors: []func() pebble.BlockPropertyCollector{func() pebble.BlockPropertyCollector {
			return &timesCollector{}
		}},
		// Pebble would retry a compaction that cannot read its tables for ever.
		EventListener: &pebble.EventListener{BackgroundError: cfg.Fatal},
	}
	opts.Levels[0].IndexBlockSize = 32 << 10
	opts.Levels[0].BlockSize = 8 << 10
	// Half of what is flushed is the journal, which is dropped soon after.
	opts.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	opts.Levels[1].Compression = func() *sstable.CompressionProfile { return sstable.SnappyCompression }
	opts.TargetFileSizes[0] = 8 << 20
	opts.EnsureDefaults()
	e := &Pebble{cfg: cfg, opts: opts, logs: logs}
	if err := cfg.FS.RemoveAll(e.stageDir()); err != nil {
		return nil, err
	}
	if err := checkManifest(cfg); err != nil {
		return nil, err
	}
	var err error
	e.db, err = pebble.Open(cfg.Dir, opts)
	if errors.Is(err, pebble.ErrDBNotPristine) {
		return nil, fmt.Errorf("%w: it has data, but its format marker is missing", pebble.ErrCorruption)
	} else if err != nil {
		return nil, err
	}
	e.batch = e.db.NewBatch()
	return e, cfg.FS.MkdirAll(e.stageDir(), 0o755)
}

// checkManifest refuses a directory that has data but no current manifest. Pebble would
// start an empty database there, and in time overwrite or delete the files that it found.
func checkManifest(cfg PebbleConfig) error {
	names, err := cfg.FS.List(cfg.Dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	isData := func(name string) bool { return strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, ".log") }
	if !slices.ContainsFunc(names, isData) {
		return nil
	}
	found, err := pebble.Peek(cfg.Dir, cfg.FS)
	if err == nil && !found.Exists {
		return fmt.Errorf("%w: it has data, but its manifest marker is missing", pebble.ErrCorruption)
	}
	return err
}

// Close requires that every view and iterator is closed and every sync awaited.
func (e *Pebble) Close() error { return e.db.Close() }

// DB exposes Pebble itself, for its metrics and for benchmarks.
func (e *Pebble) DB() *pebble.DB { return e.db }

// Usage returns the bytes that the engine takes, and that its disk has left or 0.
func (e *Pebble) Usage() (used, free uint64) {
	usage, _ := e.cfg.FS.GetDiskUsage(e.cfg.Dir)
	return e.db.Metrics().DiskSpaceUsage(), usage.AvailBytes
}

// TableBytes is Usage without the write-ahead log.
func (e *Pebble) TableBytes() uint64 { return uint64(e.db.Metrics().Total().TablesSize) }

// Compact gives back the space of deleted keys. It may be called from any goroutine.
func (e *Pebble) Compact(ctx context.Context) {
	if err := e.db.Compact(ctx, []byte{0}, []byte{0xff}, false); ctx.Err() == nil {
		e.must(err)
		e.emptyLogs()
		e.emptyLogs() // The first flush began its log in a full-sized spent one.
	}
}

func (e *Pebble) must(err error) {
	if err != nil {
		e.cfg.Fatal(err)
	}
}

// Set implements Engine.
func (e *Pebble) Set(key, value []byte) { e.must(e.batch.Set(key, value, nil)) }

// Delete implements Engine.
func (e *Pebble) Delete(key []byte) { e.must(e.batch.Delete(key, nil)) }

// DeleteRange implements Engine.
func (e *Pebble) DeleteRange(b Bounds) { e.must(e.batch.DeleteRange(b.Lower, b.Upper, nil)) }

// Commit implements Engine.
func (e *Pebble) Commit() {
	if !e.batch.Empty() {
		e.applying.Lock()
		defer e.applying.Unlock()
		e.must(e.batch.Commit(pebble.NoSync))
		e.must(e.batch.Close())
		e.batch = e.db.NewBatch()
	}
}

// Sync implements Engine.
func (e *Pebble) Sync() func() {
	b := e.batch
	e.batch = e.db.NewBatch()
	if b.Empty() {
		e.must(b.LogData(nil, nil)) // Pebble would not sync for an empty batch.
	}
	e.applying.Lock()
	return func() {
		e.must(e.db.ApplyNoSyncWait(b, pebble.Sync))
		e.applying.Unlock()
		faultseam.DelaySync()
		e.must(b.SyncWait())
		e.must(b.Close())
	}
}

// Iter implements Reader.
func (e *Pebble) Iter(b Bounds) Iterator {
	e.applying.Lock()
	defer e.applying.Unlock()
	return e.iter(e.db, b)
}

// View implements Engine.
func (e *Pebble) View() View {
	e.applying.Lock()
	defer e.applying.Unlock()
	return pebbleView{e, e.db.NewSnapshot()}
}

func (e *Pebble) iter(r pebble.Reader, b Bounds) Iterator {
	opts := &pebble.IterOptions{LowerBound: b.Lower, UpperBound: b.Upper}
	if b.Until != 0 {
		opts.PointKeyFilters = append(make([]pebble.BlockPropertyFilter, 0, 2), newTimesFilter(b.After, b.Until))
	}
	it, err := r.NewIter(opts)
	e.must(err)
	return it
}

type pebbleView struct {
	e    *Pebble
	snap *pebble.Snapshot
}

func (v pebbleView) Iter(b Bounds) Iterator { return v.e.iter(v.snap, b) }
func (v pebbleView) Close()                 { v.e.must(v.snap.Close()) }

type pebbleLogger struct{ cfg PebbleConfig }

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.cfg.Log.Error("storage engine: " + fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Fatalf(format string, args ...any) { l.cfg.Fatal(fmt.Errorf(format, args...)) }
