package kafka

import (
	"bytes"
	"errors"
	"sync"

	"github.com/pierrec/lz4/v4"
	"github.com/twmb/franz-go/pkg/kgo"
)

// LZ4 compresses batches with less CPU than the client's own LZ4 does. It uses the reference algorithm, and leaves
// out the frame's optional checksum, since each batch has one of its own. See journal/sink-rates.md.
func LZ4() kgo.Opt { return kgo.WithCompressor(&lz4Compressor{}) }

type lz4Compressor struct{ writers sync.Pool }

// Compress implements kgo.Compressor.
func (c *lz4Compressor) Compress(dst *bytes.Buffer, src []byte, _ ...kgo.CompressFlag) ([]byte, kgo.CompressionCodecType) {
	w, _ := c.writers.Get().(*lz4.Writer)
	if w == nil {
		w = lz4.NewWriter(nil)
		if w.Apply(lz4.BlockSizeOption(lz4.Block1Mb), lz4.CompressionLevelOption(lz4.CCompatFast), lz4.ChecksumOption(false)) != nil {
			return nil, kgo.CodecError
		}
	}
	defer c.writers.Put(w)
	w.Reset(dst)
	if _, err := w.Write(src); errors.Join(err, w.Close()) != nil {
		return nil, kgo.CodecError
	}
	return dst.Bytes(), kgo.CodecLz4
}
