package importer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"

	"github.com/rangefeed/rangefeed/internal/backup"
	"github.com/rangefeed/rangefeed/internal/imported"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	defaultRangeBytes = 32 << 20
	samplesPerRange   = 128
)

// Options say how to read a file.
type Options struct {
	Format    string // JSONLines, CSV or Parquet.
	Delimiter rune   // Separates the cells of CSV. Default: a comma.
	// Quotes, Escapes and Nulls say how CSV is written. If one is left out, a cell whose meaning depends on it may be refused. See dialect.go.
	Quotes, Escapes string
	Nulls           []string // The cells that stand for null, as they are written.
	// Columns names those of CSV that has no header.
	Columns []string
	// A row's key is Prefix, followed by the text of its field Key.
	Key, Prefix string
	// KeepLast lets the last row with each key win. Without it, a repeated key is an error.
	KeepLast bool
	// Existing is Keep or Overwrite. By default such a key is kept, and the import ends with ErrUndecided.
	Existing string
	// TrustRecord states, for this import and all later ones, that control's record lacks no import that matters.
	TrustRecord bool
	// RangeBytes is how much of the rows to put in each range. Default: 32 MiB.
	RangeBytes uint64
	Log        *slog.Logger
}

// A File is one whose rows have all been found good.
type File struct {
	file    *os.File
	info    os.FileInfo
	options Options
	meter   *backup.Meter
	dialect dialect // That of CSV.

	rows, bytes uint64
	lastPlace   int // That of the last row.
	splits      [][]byte
	keys        *pb.ImportedFile // What control is to remember.
	newRows     []bool           // See findNewRows.
	// last has the place of the last row with each key that may be repeated.
	last map[string]int
}

// Open reads and checks every row of a file. The caller closes it.
func Open(ctx context.Context, path string, o Options) (*File, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	} else if !info.Mode().IsRegular() {
		return nil, fmt.Errorf("%s is not a regular file, which it must be since it is read twice", path)
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	f := &File{file: file, info: info, options: o, meter: &backup.Meter{Log: o.Log}, keys: &pb.ImportedFile{}, last: map[string]int{}}
	if err := f.check(ctx); err != nil {
		file.Close()
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return f, nil
}

// Close closes the file.
func (f *File) Close() error { return f.file.Close() }

// check counts the rows and chooses where to split. The same file always gives the same splits.
func (f *File) check(ctx context.Context) (err error) {
	if f.options.Format == CSV {
		f.dialect = chooseDialect(f.options)
	}
	var hashes []uint64
	var samples [][]byte
	stride := max(1, cmp.Or(f.options.RangeBytes, defaultRangeBytes)/samplesPerRange)
	f.meter.Begin("checking rows", uint64(f.info.Size()))
	err = f.each(ctx, f.meter.Add, func(r row) error {
		hashes, f.lastPlace = append(hashes, imported.Hash(r.key)), r.place
		imported.Extend(f.keys, r.key)
		for f.bytes += r.size(); uint64(len(samples)) < f.bytes/stride; {
			samples = append(samples, r.key)
		}
		return nil
	})
	if f.rows = uint64(len(hashes)); err != nil {
		return err
	} else if f.rows == 0 {
		return errors.New("the file has no rows")
	}
	slices.SortFunc(samples, bytes.Compare)
	for i := samplesPerRange; i < len(samples); i += samplesPerRange {
		f.splits = append(f.splits, samples[i])
	}
	f.splits = slices.CompactFunc(f.splits, bytes.Equal)
	slices.Sort(hashes)
	if len(hashes) <= imported.MaxHashes {
		f.keys.Hashes = hashes
	}
	return f.findRepeats(ctx, hashes)
}

// findRepeats reads the file again if two keys have one hash, and compares those keys themselves.
func (f *File) findRepeats(ctx context.Context, hashes []uint64) error {
	shared := map[uint64]bool{}
	for i, hash := range hashes[1:] {
		if hash == hashes[i] {
			shared[hash] = true
		}
	}
	if len(shared) == 0 {
		return nil
	}
	f.meter.Begin("finding repeated keys", uint64(f.info.Size()))
	return f.each(ctx, f.meter.Add, func(r row) error {
		if !shared[imported.Hash(r.key)] {
			return nil
		}
		if earlier, ok := f.last[string(r.key)]; ok && !f.options.KeepLast {
			return f.errorAt(r.place, fmt.Errorf("%s has the key %q too: choose a --key that is unique, or give --keep-last to import only the last row with each key", f.describe(earlier), r.key))
		}
		f.last[string(r.key)] = r.place
		return nil
	})
}
