package node

import (
	"bufio"
	"encoding/binary"
	"io"

	"golang.org/x/net/http2"
)

const (
	frameHeaderBytes = 9 // Of HTTP/2: length (3 bytes), type, flags and stream (4).
	// frameBufferBytes takes the place of gRPC's own read buffer, which is of the same size.
	frameBufferBytes = 32 << 10
)

// A frame describes one frame of HTTP/2.
type frame struct {
	http2.FrameHeader
	// A DATA frame ends with so many bytes of requests, and then so many of padding. Other frames have neither.
	data, padding int
}

// endsRequests reports whether the client can send nothing more on the frame's stream.
func (f frame) endsRequests() bool {
	return f.Type == http2.FrameRSTStream || f.Type == http2.FrameData && f.Flags.Has(http2.FlagDataEndStream)
}

// A frameReader passes on the bytes of an HTTP/2 connection unchanged, and knows which frame each belongs to.
// It does not check the frames: gRPC closes the connection if one is malformed.
// http2.Framer would not do, since it buffers each whole frame and does not give back its bytes.
type frameReader struct {
	buffered *bufio.Reader
	frame    frame // The present one. The connection's preface counts as an empty frame.
	left     int   // Its bytes that have yet to be read.
}

func newFrameReader(conn io.Reader) frameReader {
	return frameReader{buffered: bufio.NewReaderSize(conn, frameBufferBytes), left: len(http2.ClientPreface)}
}

// next waits for the next frame's header, which stays unread. Nothing may be left of the present frame.
func (r *frameReader) next() error {
	h, err := r.buffered.Peek(frameHeaderBytes)
	if err != nil {
		return err
	}
	f := frame{FrameHeader: http2.FrameHeader{
		Length: binary.BigEndian.Uint32(h) >> 8, Type: http2.FrameType(h[3]), Flags: http2.Flags(h[4]),
		StreamID: binary.BigEndian.Uint32(h[5:]) &^ (1 << 31),
	}}
	if f.Type == http2.FrameData {
		f.data = int(f.Length)
	}
	if f.data > 0 && f.Flags.Has(http2.FlagDataPadded) { // The payload's first byte is the padding's length.
		if h, err = r.buffered.Peek(frameHeaderBytes + 1); err != nil {
			return err
		}
		f.padding = min(int(h[frameHeaderBytes]), f.data-1)
		f.data -= 1 + f.padding
	}
	r.frame, r.left = f, frameHeaderBytes+int(f.Length)
	return nil
}

// read reads some of the present frame into p. data is the part of p[:n] that belongs to requests.
func (r *frameReader) read(p []byte) (n int, data []byte, err error) {
	n, err = r.buffered.Read(p[:min(len(p), r.left)])
	end := r.left - r.frame.padding
	r.left -= n
	clamp := func(i int) int { return min(max(i, 0), n) }
	return n, p[clamp(end-r.frame.data):clamp(end)], err
}
