package engine

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"

	"github.com/rangefeed/rangefeed/internal/sleep"
)

// Check reads every block of the tables and the files of values from the disk itself, and rests for as long
// as it reads. If it finds damage, it marks the directory and returns ErrDamagedTable. No failure is fatal.
// It may be called from any goroutine.
//
// A file that is compacted meanwhile needs no check, since what is left of it has been written anew.
func (e *Pebble) Check(ctx context.Context) error {
	sizes, err := liveFiles(e.db)
	if err != nil {
		return err
	}
	var missing []string
	for name := range sizes {
		began := time.Now()
		switch err := e.checkFile(ctx, name); {
		case errors.Is(err, fs.ErrNotExist):
			missing = append(missing, name)
		case pebble.IsCorruptionError(err):
			return e.mark(fmt.Sprintf("%s: %v", name, err))
		case err != nil:
			return fmt.Errorf("%s: %w", name, err)
		}
		if !sleep.For(ctx, time.Since(began)) {
			return ctx.Err()
		}
	}
	sizes, err = liveFiles(e.db)
	for _, name := range missing {
		if _, needed := sizes[name]; needed {
			return e.mark(name + " is missing")
		}
	}
	return err
}

func (e *Pebble) checkFile(ctx context.Context, name string) error {
	f, err := e.unwatched.Open(e.cfg.FS.PathJoin(e.cfg.Dir, name))
	if err != nil {
		return err
	}
	defer f.Close()
	dropFromCache(f)
	readable, err := sstable.NewSimpleReadable(f)
	if err != nil {
		return err
	}
	if strings.HasSuffix(name, ".blob") {
		return checkValues(ctx, readable)
	}
	table, err := sstable.NewReader(ctx, readable, e.opts.MakeReaderOptions())
	if err != nil {
		return err
	}
	return table.ValidateBlockChecksums()
}

// checkValues decodes the file's index itself, since Pebble has no check for these files.
func checkValues(ctx context.Context, readable objstorage.Readable) error {
	const headerBytes, offsetsColumn = 4, 1
	values, err := blob.NewFileReader(ctx, readable, blob.FileReaderOptions{})
	if err != nil {
		return err
	}
	index, err := values.ReadIndexBlock(ctx, block.NoReadEnv, nil)
	if err != nil {
		return err
	}
	defer index.Release()
	var columns colblk.BlockDecoder
	columns.Init(index.BlockData(), headerBytes)
	offsets := colblk.DecodeColumn(&columns, offsetsColumn, columns.Rows()+1, colblk.DataTypeUint, colblk.DecodeUnsafeUints)
	for i := range columns.Rows() {
		start, end := offsets.At(i), offsets.At(i+1)
		read, err := values.ReadValueBlock(ctx, block.NoReadEnv, nil, block.Handle{Offset: start, Length: end - start - block.TrailerLen})
		if err != nil {
			return err
		}
		read.Release()
	}
	return nil
}
