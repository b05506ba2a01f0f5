package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// FileBytes is the size before compression at which a data file is full.
	FileBytes    = 32 << 20
	maxFileBytes = 2 * FileBytes
	// A block is compressed once it has blockBytes. Its last change may take it beyond that.
	blockBytes    = 256 << 10
	maxBlockBytes = 2*blockBytes + change.MaxValueBytes
)

// Neither constructor can fail with these options. The envelope has a checksum already.
var (
	compressors = sync.Pool{New: func() any {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(blockBytes))
		return e
	}}
	decompressor = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxBlockBytes), zstd.WithDecoderConcurrency(dataFilesAtOnce))
		return d
	})
)

// A Builder gathers a data file in memory. The zero value is empty.
type Builder struct {
	data        pb.ArchiveData
	block       change.Block
	compressed  []byte
	sum         change.Sum
	rawBytes    int
	heldBytes   int
	first, last timestamp.TS
}

// Add appends a record, which it does not keep.
func (b *Builder) Add(r change.Record) {
	b.first, b.last = cmp.Or(b.first, r.TS()), r.TS()
	b.sum.Add(r)
	b.rawBytes += r.Size()
	if b.block = b.block.AppendRecord(r); len(b.block) >= blockBytes {
		b.compress()
	}
}

// RawBytes returns the size of what has been added.
func (b *Builder) RawBytes() int { return b.rawBytes }

// HeldBytes returns about how large the file is so far.
func (b *Builder) HeldBytes() int { return b.heldBytes }

func (b *Builder) compress() {
	compressor := compressors.Get().(*zstd.Encoder)
	defer compressors.Put(compressor)
	b.compressed, b.block = compressor.EncodeAll(b.block, b.compressed[:0]), b.block[:0]
	b.data.Blocks = append(b.data.Blocks, bytes.Clone(b.compressed))
	b.heldBytes += len(b.compressed)
}

// writeData writes no file for an empty builder.
func (a *Archive) writeData(ctx context.Context, prefix string, b *Builder) (ref *pb.ArchiveRef, sum *pb.ArchiveSum, err error) {
	if len(b.block) > 0 {
		b.compress()
	}
	if b.rawBytes > 0 {
		ref, err = a.writeNew(ctx, prefix, &b.data)
	}
	return ref, &pb.ArchiveSum{Count: b.sum.Count, Digest: b.sum.Digest, RawBytes: uint64(b.rawBytes)}, err
}

// readData returns a data file's records, once scanData has checked them.
func (a *Archive) readData(ctx context.Context, ref *pb.ArchiveRef, want *pb.ArchiveSum, fits func(previous, r change.Record) bool) (change.Block, error) {
	all := make(change.Block, 0, min(want.GetRawBytes(), maxFileBytes))
	if err := a.scanData(ctx, ref, want, fits, func(r change.Record) { all = all.AppendRecord(r) }); err != nil {
		return nil, err
	}
	return all, nil
}

// scanData visits a data file's records. It fails unless they have the right sum and each fits after the one before, which is nil at first.
func (a *Archive) scanData(ctx context.Context, ref *pb.ArchiveRef, want *pb.ArchiveSum, fits func(previous, r change.Record) bool, visit func(change.Record)) error {
	var data pb.ArchiveData
	if ref != nil {
		if err := a.follow(ctx, ref, &data); err != nil {
			return err
		}
	}
	if problem := expand(&data, want, fits, visit); problem != nil {
		return a.faultf(ref.GetPath(), "is damaged: %w", problem)
	}
	return nil
}

func expand(data *pb.ArchiveData, want *pb.ArchiveSum, fits func(previous, r change.Record) bool, visit func(change.Record)) (err error) {
	var block change.Block
	var sum change.Sum
	var previous change.Record
	var size uint64
	for _, compressed := range data.Blocks {
		previous = bytes.Clone(previous)
		if block, err = decompressor().DecodeAll(compressed, block[:0]); err != nil {
			return err
		}
		if size += uint64(len(block)); size > min(want.GetRawBytes(), maxFileBytes) {
			return errors.New("it holds more than is recorded")
		}
		if err := block.Check(); err != nil {
			return err
		}
		for r := range block.Records() {
			if !fits(previous, r) {
				return fmt.Errorf("key %q at %s is out of place", r.Key(), r.TS())
			}
			sum.Add(r)
			visit(r)
			previous = r
		}
	}
	if found := (&pb.ArchiveSum{Count: sum.Count, Digest: sum.Digest}); !found.Matches(want) {
		return fmt.Errorf("it holds %s, and should hold %s", found.Describe("records"), want.Describe("records"))
	}
	return nil
}
