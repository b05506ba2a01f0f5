package node

import (
	"encoding/binary"
	"errors"
	"fmt"

	"golang.org/x/net/http2"
)

// maxUploadBytes bounds the requests that are part of the way in on one client's connection,
// and so the size of each. The largest that a client needs is a feed of 64 prefixes of 4 KiB.
const maxUploadBytes = 1 << 20

var (
	errUploadTooLarge = fmt.Errorf("its unfinished requests passed %d bytes", maxUploadBytes)
	errUploadStalled  = errors.New("it has left a request unfinished for too long")
	errCompressed     = errors.New("it sent a compressed request, whose size cannot be known in advance")
)

const (
	frameHeaderBytes = 9 // Of HTTP/2: length (3 bytes), type, flags and stream (4).
	prefixBytes      = 5 // Of a gRPC message: whether it is compressed, and its length (4).
	// frameOverheadBytes is about what gRPC takes to keep a frame, however short.
	frameOverheadBytes = 64
)

// An uploadMeter follows the bytes that a client sends to the gRPC server, and counts those
// of the requests that have yet to arrive in full. It is a pure core.
//
// gRPC itself shows a request only once it has buffered all of it, and has one limit on size
// for all callers, which must admit a store's report on thousands of ranges. The meter does
// not check the stream: on malformed frames, gRPC closes the connection.
type uploadMeter struct {
	// framesOnly has it pass over the requests, and count only queued.
	framesOnly bool
	// queued is the most that gRPC can have queued for its writer because of the frames so far,
	// apart from the answers of handlers.
	queued int64

	bytes   int64
	streams map[uint32]*partialRequest
	checks  int64 // See checkAge.

	skip   int // Bytes to pass over before the next frame.
	header []byte
	// These describe the DATA frame that is being read.
	stream       uint32
	left         int // Of its payload, with any padding.
	padding      int
	padded, last bool // Its next byte is the length of its padding; it ends the stream.
}

type partialRequest struct {
	prefix []byte
	left   int64 // Of the message, once the prefix is complete.
	bytes  int64
	began  int64 // In checks.
}

func newUploadMeter() *uploadMeter {
	return &uploadMeter{skip: len(http2.ClientPreface), streams: map[uint32]*partialRequest{}}
}

// checkAge takes how many of the door's checks there have been, and fails if a request is older than
// stallChecks. To call it for each read is enough, since gRPC drops a client that answers no pings.
func (m *uploadMeter) checkAge(checks int64) error {
	if checks == m.checks {
		return nil
	}
	m.checks = checks
	for _, r := range m.streams {
		if checks-r.began > stallChecks {
			return errUploadStalled
		}
	}
	return nil
}

// read takes the connection's next bytes.
func (m *uploadMeter) read(p []byte) error {
	for len(p) > 0 {
		var n int
		switch {
		case m.skip > 0:
			n = min(len(p), m.skip)
			m.skip -= n
		case m.left > 0 && m.padded:
			n, m.padded = 1, false
			m.padding = min(int(p[0]), m.left-1)
			m.consume(1 + m.padding)
		case m.left > 0:
			n = min(len(p), m.left)
			if err := m.readData(p[:n]); err != nil {
				return err
			}
			m.consume(n)
		default:
			n = min(len(p), frameHeaderBytes-len(m.header))
			m.header = append(m.header, p[:n]...)
			if len(m.header) == frameHeaderBytes {
				m.beginFrame()
			}
		}
		p = p[n:]
	}
	if m.bytes > maxUploadBytes {
		return errUploadTooLarge
	}
	return nil
}

func (m *uploadMeter) beginFrame() {
	h := parseFrameHeader(m.header)
	m.header, m.stream = m.header[:0], h.StreamID
	length, kind, flags := int(h.Length), h.Type, h.Flags
	switch kind {
	case http2.FrameData:
	case http2.FrameHeaders:
		m.queued += refusalBytes
	case http2.FrameSettings:
		m.queued += queuedMessageBytes + 2*int64(length)
	default:
		m.queued += queuedMessageBytes
	}
	if kind == http2.FrameData && !m.framesOnly {
		m.left, m.padding = length, 0
		m.padded, m.last = flags.Has(http2.FlagDataPadded), flags.Has(http2.FlagDataEndStream)
		m.consume(0)
		return
	}
	m.skip = length
	if kind == http2.FrameRSTStream {
		m.forget()
	}
}

// consume passes over some of a DATA frame, and ends the frame if nothing is left of it.
func (m *uploadMeter) consume(n int) {
	m.left -= n
	if m.left > 0 {
		return
	}
	m.skip = m.padding
	if m.last {
		m.forget()
	}
}

func (m *uploadMeter) readData(p []byte) error {
	for len(p) > 0 {
		r := m.streams[m.stream]
		if r == nil {
			if p[0] != 0 {
				return errCompressed
			}
			r = &partialRequest{began: m.checks}
			m.streams[m.stream] = r
		}
		var n int
		if len(r.prefix) < prefixBytes {
			n = min(len(p), prefixBytes-len(r.prefix))
			r.prefix = append(r.prefix, p[:n]...)
			if len(r.prefix) == prefixBytes {
				r.left = int64(binary.BigEndian.Uint32(r.prefix[1:]))
			}
		} else {
			n = int(min(int64(len(p)), r.left))
			r.left -= int64(n)
		}
		r.bytes += int64(n) + frameOverheadBytes
		m.bytes += int64(n) + frameOverheadBytes
		if len(r.prefix) == prefixBytes && r.left == 0 {
			m.forget()
		}
		p = p[n:]
	}
	return nil
}

// forget ends the count for the present frame's stream.
func (m *uploadMeter) forget() {
	if r := m.streams[m.stream]; r != nil {
		m.bytes -= r.bytes
		delete(m.streams, m.stream)
	}
}
