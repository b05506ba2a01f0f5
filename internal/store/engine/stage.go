package engine

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxStagedInMemoryBytes is where a stage turns from a batch into tables.
// Ingesting tables costs several fsyncs, which thousands of small ranges on the
// move cannot afford; a batch would put a large range through the log.
const maxStagedInMemoryBytes = 4 << 20

var errStageOrder = errors.New("staged key is out of order or out of bounds")

// A buffer is a Stage in memory.
type buffer struct {
	bounds []Bounds
	pairs  []Pair
	last   []byte
	bytes  int
}

func (b *buffer) Set(key, value []byte) error {
	if bytes.Compare(key, b.last) <= 0 || !slices.ContainsFunc(b.bounds, func(in Bounds) bool { return in.Contains(key) }) {
		return errStageOrder
	}
	b.last = bytes.Clone(key)
	b.pairs = append(b.pairs, Pair{b.last, bytes.Clone(value)})
	b.bytes += len(key) + len(value)
	return nil
}

func (b *buffer) Finish() error { return nil }
func (b *buffer) Discard()      {}

func (b *buffer) install(e Engine, others []Pair) {
	for _, bounds := range b.bounds {
		Clear(e, bounds)
	}
	for _, p := range slices.Concat(b.pairs, others) {
		e.Set(p.Key, p.Value)
	}
	e.Commit()
}

// A pebbleStage is a buffer that overflows into one table for each of its bounds.
type pebbleStage struct {
	buffer
	e      *Pebble
	paths  []string
	tables []*sstable.Writer // Nil once closed.
}

// NewStage implements Engine.
func (e *Pebble) NewStage(bounds ...Bounds) Stage {
	return &pebbleStage{buffer: buffer{bounds: bounds}, e: e}
}

func (e *Pebble) stageDir() string { return e.cfg.FS.PathJoin(e.cfg.Dir, "staging") }

func (s *pebbleStage) Set(key, value []byte) error {
	if err := s.buffer.Set(key, value); err != nil {
		return err
	}
	if s.bytes > maxStagedInMemoryBytes {
		s.overflow()
	}
	return nil
}

func (s *pebbleStage) overflow() {
	if s.paths == nil {
		for _, b := range s.bounds {
			s.e.must(s.newTable().DeleteRange(b.Lower, b.Upper))
		}
	}
	for _, p := range s.pairs {
		i := slices.IndexFunc(s.bounds, func(b Bounds) bool { return b.Contains(p.Key) })
		s.e.must(s.tables[i].Set(p.Key, p.Value))
	}
	s.pairs = s.pairs[:0]
}

func (s *pebbleStage) newTable() *sstable.Writer {
	e := s.e
	path := e.cfg.FS.PathJoin(e.stageDir(), rand.Text())
	f, err := e.cfg.FS.Create(path, vfs.WriteCategoryUnspecified)
	e.must(err)
	f = vfs.NewSyncingFile(f, vfs.SyncingFileOptions{BytesPerSync: e.opts.BytesPerSync})
	w := sstable.NewWriter(objstorageprovider.NewFileWritable(f), e.opts.MakeWriterOptions(1, e.db.TableFormat()))
	s.paths, s.tables = append(s.paths, path), append(s.tables, w)
	return w
}

func (s *pebbleStage) Finish() error {
	var err error
	for _, w := range s.tables {
		err = errors.Join(err, w.Close())
	}
	s.tables = nil
	return err
}

func (s *pebbleStage) Discard() {
	// Neither error matters: the tables are unwanted, or Pebble has moved them.
	_ = s.Finish()
	for _, path := range s.paths {
		_ = s.e.cfg.FS.Remove(path)
	}
}

// Install implements Engine.
func (e *Pebble) Install(stage Stage, others []Pair) {
	s := stage.(*pebbleStage)
	if s.paths == nil {
		e.Commit()
		s.install(e, others)
		return
	}
	e.Sync()() // An ingestion is durable at once, and must not overtake earlier groups.
	w := s.newTable()
	for _, p := range slices.SortedFunc(slices.Values(others), func(a, b Pair) int { return bytes.Compare(a.Key, b.Key) }) {
		e.must(w.Set(p.Key, p.Value))
	}
	e.must(s.Finish())
	e.must(e.db.Ingest(context.Background(), s.paths))
}
