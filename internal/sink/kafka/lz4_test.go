package kafka

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
)

func TestClientReadsWhatLZ4Compresses(t *testing.T) {
	noise := make([]byte, 1<<20+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	schemas := bytes.Repeat([]byte(`{"type":"string","optional":true,"field":"key"},`), 50_000)
	var compressor lz4Compressor
	for _, c := range []struct {
		batch    []byte
		maxBytes int
	}{
		{schemas, len(schemas) / 100},
		{noise[:1], 20},
		{slices.Concat(noise, schemas), len(noise) + len(schemas)/100},
		{schemas[:2000], 100},
	} {
		compressed, codec := compressor.Compress(&bytes.Buffer{}, c.batch)
		got, err := kgo.DefaultDecompressor().Decompress(compressed, codec)
		if err != nil || codec != kgo.CodecLz4 || !bytes.Equal(got, c.batch) || len(compressed) > c.maxBytes {
			t.Errorf("%d bytes became %d with codec %d, and then %d: %v", len(c.batch), len(compressed), codec, len(got), err)
		}
	}
}
