package tikv

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"runtime"
	"slices"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

func liveHeap() int64 {
	runtime.GC()
	runtime.GC() // Pools are emptied by the second.
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestARequestTakesNoMoreMemoryForComingInTinyFrames(t *testing.T) {
	const calls, sentBytes, mostBytesEach = 32, bufferBytes - 1, 160 << 10
	s := newStore()
	socket, err := net.Dial("tcp", serve(t, s.limits, func() *store { return s }).Addr().String())
	check(t, err)
	defer socket.Close()
	before, out := liveHeap(), bufio.NewWriter(socket)
	framer := http2.NewFramer(out, socket)
	// The writer keeps its first error for Flush.
	_, _ = io.WriteString(out, http2.ClientPreface)
	_ = framer.WriteSettings()
	for call := range uint32(calls) {
		var headers bytes.Buffer
		encoder := hpack.NewEncoder(&headers)
		for f := range slices.Chunk([]string{":method", "POST", ":path", "/tikvpb.Tikv/KvGet", ":authority", "store", "content-type", "application/grpc"}, 2) {
			check(t, encoder.WriteField(hpack.HeaderField{Name: f[0], Value: f[1]}))
		}
		_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*call + 1, BlockFragment: headers.Bytes(), EndHeaders: true})
		_ = framer.WriteData(2*call+1, false, binary.BigEndian.AppendUint32([]byte{0}, sentBytes+1))
	}
	for range sentBytes {
		for call := range uint32(calls) {
			_ = framer.WriteData(2*call+1, false, []byte{0})
		}
	}
	_ = framer.WritePing(false, [8]byte{})
	check(t, out.Flush())
	for answered := false; !answered; {
		frame, err := framer.ReadFrame()
		check(t, err)
		_, answered = frame.(*http2.PingFrame)
	}
	if held := (liveHeap() - before) / calls; held > mostBytesEach {
		t.Errorf("each call holds %d KiB, and has sent %d", held>>10, sentBytes>>10)
	}
}
