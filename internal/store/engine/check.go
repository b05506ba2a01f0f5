package engine

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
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
	list := blocksOfTable
	if strings.HasSuffix(name, ".blob") {
		list = blocksOfValues
	}
	blocks, err := list(ctx, readable, e.opts)
	if err != nil {
		return err
	}
	var data []byte
	for _, b := range blocks {
		if b.Length == 0 {
			continue
		}
		size := int(b.Length) + block.TrailerLen
		data = slices.Grow(data[:0], size)[:size]
		if err := readable.ReadAt(ctx, data, int64(b.Offset)); err != nil {
			return err
		}
		if err := checkBlock(data, int64(b.Offset)); err != nil {
			return err
		}
	}
	return nil
}

// checkBlock takes a block with its trailer. Pebble's own check would search a
// bad one for a flipped bit, which takes half a minute for each MiB.
func checkBlock(data []byte, offset int64) error {
	end, summer := len(data)-block.TrailerLen, block.Checksummer{Type: block.ChecksumTypeCRC32c}
	if summer.Checksum(data[:end], data[end]) != binary.LittleEndian.Uint32(data[end+1:]) {
		return fmt.Errorf("%w: the block at byte %d fails its checksum", pebble.ErrCorruption, offset)
	}
	return nil
}

// blocksOfTable returns the blocks that it did not have to read to find them.
func blocksOfTable(ctx context.Context, readable objstorage.Readable, opts *pebble.Options) ([]block.Handle, error) {
	table, err := sstable.NewReader(ctx, readable, opts.MakeReaderOptions())
	if err != nil {
		return nil, err
	}
	layout, err := table.Layout()
	if err != nil {
		return nil, err
	}
	var blocks []block.Handle
	for _, b := range layout.Data {
		blocks = append(blocks, b.Handle)
	}
	for _, b := range layout.Filter {
		blocks = append(blocks, b.Handle)
	}
	return slices.Concat(blocks, layout.ValueBlock, []block.Handle{layout.RangeDel, layout.RangeKey, layout.BlobReferenceIndex}), nil
}

// blocksOfValues decodes the file's index itself, since Pebble does not show it.
func blocksOfValues(ctx context.Context, readable objstorage.Readable, _ *pebble.Options) ([]block.Handle, error) {
	const headerBytes, offsetsColumn = 4, 1
	values, err := blob.NewFileReader(ctx, readable, blob.FileReaderOptions{})
	if err != nil {
		return nil, err
	}
	index, err := values.ReadIndexBlock(ctx, block.NoReadEnv, nil)
	if err != nil {
		return nil, err
	}
	defer index.Release()
	var columns colblk.BlockDecoder
	columns.Init(index.BlockData(), headerBytes)
	offsets := colblk.DecodeColumn(&columns, offsetsColumn, columns.Rows()+1, colblk.DataTypeUint, colblk.DecodeUnsafeUints)
	blocks := make([]block.Handle, columns.Rows())
	for i := range blocks {
		blocks[i] = block.Handle{Offset: offsets.At(i), Length: offsets.At(i+1) - offsets.At(i) - block.TrailerLen}
	}
	return blocks, nil
}
