package rpc

import (
	"slices"
	"testing"
)

func TestEveryByteOfAnAnswerIsHeardButNoPing(t *testing.T) {
	frame := func(kind, size byte) []byte {
		return append([]byte{0, 0, size, kind, 0, 0, 0, 0, 0}, make([]byte, size)...)
	}
	record := func(kind, size byte) []byte { return append([]byte{kind, 3, 3, 0, size}, make([]byte, size)...) }
	const answerBytes = 200
	for name, c := range map[string]struct{ greeting, idle, answer []byte }{
		"plain": {frame(4, 6), slices.Concat(frame(http2WindowUpdate, 4), frame(http2Ping, 8)), frame(0, answerBytes)},
		"TLS":   {record(tlsHandshake, 122), record(0x17, 47), record(0x17, answerBytes)},
	} {
		var d answerDetector
		d.found(c.greeting)
		for range 10 {
			if d.found(slices.Repeat(c.idle, 5)) {
				t.Fatalf("%s: pings were taken for an answer", name)
			}
			for i := range c.answer {
				if !d.found(c.answer[i:i+1]) && i >= len(c.answer)-answerBytes {
					t.Fatalf("%s: byte %d of an answer was not heard", name, i)
				}
			}
		}
	}
}

func FuzzManyBytesAreAlwaysAnAnswer(f *testing.F) {
	f.Add([]byte{tlsHandshake, 3, 3, 0, 0, 1})
	f.Fuzz(func(t *testing.T, received []byte) {
		var d answerDetector
		for piece := range slices.Chunk(received, 7) {
			d.found(piece)
		}
		if !d.found(make([]byte, maxIdleBytes)) {
			t.Error("the connection counts as silent")
		}
	})
}
