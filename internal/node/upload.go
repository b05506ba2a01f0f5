package node

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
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
	prefixBytes = 5 // Of a gRPC message: whether it is compressed, and its length (4).
	// frameOverheadBytes is about what gRPC takes to keep a frame, however short.
	frameOverheadBytes = 64
)

// An uploadMeter counts the bytes of one connection's requests that have yet to arrive in full. It is a pure core.
//
// gRPC itself shows a request only once it has buffered all of it, and has one limit on size
// for all callers, which must admit a store's report on thousands of ranges.
type uploadMeter struct {
	bytes   int64
	streams map[uint32]*partialRequest
	checks  int64 // See checkAge.
}

type partialRequest struct {
	prefix []byte
	left   int64 // Of the message, once the prefix is complete.
	bytes  int64
	began  int64 // In checks.
}

func newUploadMeter() *uploadMeter {
	return &uploadMeter{streams: map[uint32]*partialRequest{}}
}

// checkAge takes how many checks for stalls there have been, and fails if a request is older than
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

// chargeUpload charges c for the data that r has just read. After an error gRPC closes the connection.
func (c *conn) chargeUpload(r *frameReader, data []byte) error {
	before := c.uploads.bytes
	if err := cmp.Or(c.uploads.checkAge(c.limiter.checks.Load()), c.uploads.add(r, data)); err != nil {
		c.limiter.dropped(c, err.Error())
		return err
	}
	// It is charged as if decoded, or many requests could be finished and decoded at once, before any was charged.
	c.charge(decodedFactor * (c.uploads.bytes - before))
	return nil
}

// add takes the data, if any, that r has just read.
func (m *uploadMeter) add(r *frameReader, data []byte) error {
	if err := m.addData(r.frame.StreamID, data); err != nil {
		return err
	}
	if r.left == 0 && r.frame.endsRequests() {
		m.forget(r.frame.StreamID)
	}
	if m.bytes > maxUploadBytes {
		return errUploadTooLarge
	}
	return nil
}

func (m *uploadMeter) addData(stream uint32, p []byte) error {
	for len(p) > 0 {
		r := m.streams[stream]
		if r == nil {
			if p[0] != 0 {
				return errCompressed
			}
			r = &partialRequest{began: m.checks}
			m.streams[stream] = r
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
			m.forget(stream)
		}
		p = p[n:]
	}
	return nil
}

// forget ends the count for a stream's unfinished request.
func (m *uploadMeter) forget(stream uint32) {
	if r := m.streams[stream]; r != nil {
		m.bytes -= r.bytes
		delete(m.streams, stream)
	}
}
