package engine

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rangefeed/rangefeed/internal/disk"
	"github.com/rangefeed/rangefeed/internal/wal"
)

// Damage to the manifest or the log leaves nothing to serve. Damage to a table or a file of
// values leaves all the other keys, and some range may have no better copy of those. So the
// engine only marks its directory. A marked one opens, and reads nothing that it is not asked for.
const damageMark = "DAMAGED"

// ErrDamagedTable says that the directory has just been marked. OpenPebble may return it, or Fatal be told.
var ErrDamagedTable = errors.New("a table or a file of values is damaged")

// IsDamage reports whether OpenPebble failed because files are damaged or missing, without which it cannot open.
func IsDamage(err error) bool {
	return pebble.IsCorruptionError(err) || errors.Is(err, wal.ErrDamaged) || errors.Is(err, fs.ErrNotExist) || disk.BrokenInode(err)
}

// Marked reports whether an engine in dir has found a damaged table.
func Marked(files vfs.FS, dir string) (bool, error) {
	_, err := files.Stat(files.PathJoin(dir, damageMark))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// openMark creates the mark if there is none, and otherwise keeps its date.
func openMark(files vfs.FS, dir string) (vfs.File, error) {
	return files.OpenReadWrite(files.PathJoin(dir, damageMark), vfs.WriteCategoryUnspecified)
}

// DateMark gives a marked directory the date now, unless it has an earlier one, and returns its date.
// A later date only asks more of the other stores, so a failure is not an error.
func DateMark(files vfs.FS, dir string, now uint64) uint64 {
	f, err := openMark(files, dir)
	if err != nil {
		return now
	}
	defer f.Close()
	var saved [12]byte
	_, _ = f.ReadAt(saved[:], 0)
	if date := binary.BigEndian.Uint64(saved[:]); date <= now && bytes.Equal(saved[:], encodeDate(date)) {
		return date
	}
	_, _ = f.WriteAt(encodeDate(now), 0)
	return now
}

func encodeDate(date uint64) []byte {
	b := binary.BigEndian.AppendUint64(nil, date)
	return binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b))
}

// mark returns ErrDamagedTable, unless it fails. The mark needs no sync: if it is lost, the damage is found again.
func (e *Pebble) mark(damage string) error {
	f, err := openMark(e.unwatched, e.cfg.Dir)
	if err == nil {
		err = f.Close()
	}
	if err != nil {
		return fmt.Errorf("%s, and the directory cannot be marked as damaged: %w", damage, err)
	}
	return fmt.Errorf("%w: %s", ErrDamagedTable, damage)
}

// must makes a failure fatal. Only bytes that were read and are wrong count as damage. A read that fails may work again.
func (e *Pebble) must(err error) {
	if pebble.IsCorruptionError(err) || disk.BrokenInode(err) {
		err = e.mark(err.Error())
	}
	if err != nil {
		e.cfg.Fatal(err)
	}
}

// metDamage is must for an error that a reader gets too. In a marked engine, it is for that reader to say whether it is fatal.
func (e *Pebble) metDamage(err error) {
	if !e.marked {
		e.must(err)
	}
}

// inspect opens Pebble for reading only, and checks that the manifest, the files and the log fit together.
// Pebble takes a damaged record for its manifest's end. Opened for writing, it would replace
// that manifest, and delete every file that the later records name.
func (e *Pebble) inspect() (err error) {
	opts := e.options()
	opts.ReadOnly, opts.DisableTableStats = true, true
	db, err := pebble.Open(e.cfg.Dir, opts)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	if !e.marked {
		if err := e.checkSizes(db); err != nil {
			return err
		}
	}
	flushed, err := flushedPosition(db)
	if err != nil {
		return err
	}
	last, err := wal.Check(e.cfg.FS, e.logDir(), flushed.keepFrom)
	if errors.Is(err, fs.ErrNotExist) && flushed.applied == 0 {
		return nil // The first start has ended before it made a log.
	}
	return cmp.Or(err, checkLogEnd(last, flushed))
}

// checkSizes stands in for Pebble's own check, which leaves out the files of values, and whose error
// cannot be told from a failure of the disk.
func (e *Pebble) checkSizes(db *pebble.DB) error {
	sizes, err := liveFiles(db)
	if err != nil {
		return err
	}
	for name, size := range sizes {
		switch info, err := e.cfg.FS.Stat(e.cfg.FS.PathJoin(e.cfg.Dir, name)); {
		case errors.Is(err, fs.ErrNotExist):
			return e.mark(name + " is missing")
		case disk.BrokenInode(err):
			return e.mark(err.Error())
		case err != nil:
			return err
		case uint64(info.Size()) != size:
			return e.mark(fmt.Sprintf("%s has %d bytes, and once had %d", name, info.Size(), size))
		}
	}
	return nil
}

// CheckTables returns an error if the manifest, a table or a file of values has been deleted or moved.
// Reads of such a file go on succeeding for as long as it is open.
func (e *Pebble) CheckTables() error {
	missing, err := e.missingFiles()
	if len(missing) == 0 {
		return err
	}
	again, err := e.missingFiles() // Pebble may have given a file up meanwhile.
	for _, name := range again {
		if slices.Contains(missing, name) {
			return fmt.Errorf("%s is missing", name)
		}
	}
	return err
}

func (e *Pebble) missingFiles() ([]string, error) {
	needed, err := liveFiles(e.db)
	if err != nil {
		return nil, err
	}
	found, err := pebble.Peek(e.cfg.Dir, e.cfg.FS)
	if err != nil {
		return nil, err
	}
	manifest := "the manifest's marker"
	if found.Exists {
		manifest = e.cfg.FS.PathBase(found.ManifestFilename)
	}
	needed[manifest] = 0
	names, err := e.cfg.FS.List(e.cfg.Dir)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		delete(needed, name)
	}
	return slices.Collect(maps.Keys(needed)), nil
}

// liveFiles returns the sizes of the tables and the files of values, by name.
func liveFiles(db *pebble.DB) (map[string]uint64, error) {
	for {
		version := db.DebugCurrentVersion()
		holder, err := db.NewIter(nil) // It keeps the current version from being taken apart.
		if err != nil {
			return nil, err
		}
		if version != db.DebugCurrentVersion() {
			if err := holder.Close(); err != nil {
				return nil, err
			}
			continue
		}
		sizes := map[string]uint64{}
		for _, level := range version.Levels {
			for table := range level.All() {
				sizes[table.TableBacking.DiskFileNum.String()+".sst"] = table.TableBacking.Size
			}
		}
		for values := range version.BlobFiles.All() {
			sizes[values.Physical.FileNum.String()+".blob"] = values.Physical.Size
		}
		return sizes, holder.Close()
	}
}

// Open looks at the footer of a file of values first, since Pebble panics if that is damaged.
func (fs tableFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasSuffix(name, ".blob") {
		if err := readFooter(fs.FS, name); err != nil {
			fs.e.metDamage(err)
			return nil, err
		}
	}
	f, err := fs.FS.Open(name, opts...)
	if err == nil && (strings.HasSuffix(name, ".blob") || strings.HasSuffix(name, ".sst")) {
		f = checkedFile{f, name, fs.e}
	}
	return f, err
}

// A reprieve holds back Pebble's deletions until the engine has opened, and for good if it is marked.
// What Pebble calls obsolete may be the data that a damaged manifest has forgotten.
type reprieve struct {
	mu    sync.Mutex
	over  bool
	names []string
}

// Remove spares the files that hold data, or that say where it is, during the reprieve.
func (fs tableFS) Remove(name string) error {
	r := &fs.e.reprieve
	r.mu.Lock()
	spared := !r.over && (strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, ".blob") || strings.HasPrefix(fs.PathBase(name), "MANIFEST-"))
	if spared {
		r.names = append(r.names, name)
	}
	r.mu.Unlock()
	if spared {
		return nil
	}
	return fs.FS.Remove(name)
}

func (e *Pebble) endReprieve() error {
	if e.marked {
		return nil
	}
	e.reprieve.mu.Lock()
	names := e.reprieve.names
	e.reprieve.over, e.reprieve.names = true, nil
	e.reprieve.mu.Unlock()
	for _, name := range names {
		if err := e.cfg.FS.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// largeBlockBytes is the size from which Pebble would take seconds to report a bad block.
const largeBlockBytes = 64 << 10

// A checkedFile checks large blocks before Pebble does. Each read of a local table
// or file of values is of its footer, which is small, or of exactly one block.
type checkedFile struct {
	vfs.File
	name string
	e    *Pebble
}

func (f checkedFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	if err == nil && n >= largeBlockBytes {
		if err = checkBlock(p, offset); err != nil {
			err = fmt.Errorf("%s: %w", f.name, err)
			f.e.metDamage(err)
		}
	}
	return n, err
}

func readFooter(files vfs.FS, name string) error {
	f, err := files.Open(name)
	if err != nil {
		return err
	}
	defer f.Close()
	readable, err := sstable.NewSimpleReadable(f)
	if err == nil {
		_, err = blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	}
	return err
}
