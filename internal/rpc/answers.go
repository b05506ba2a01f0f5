package rpc

import "encoding/binary"

const (
	tlsHeaderBytes, http2HeaderBytes = 5, 9
	// tlsHandshake is the first byte that a TLS server sends.
	tlsHandshake                 = 0x16
	http2Ping, http2WindowUpdate = 6, 8
	// A TLS record with nothing but pings and window updates has at most maxIdleRecordBytes.
	maxIdleRecordBytes = 128
	// A short record may be an answer too. Pings need minutes to bring maxIdleBytes, so that many always count as one.
	maxIdleBytes = 512
)

// An answerDetector follows the HTTP/2 frames or TLS records that a server sends, to tell its answers
// from its pings. It knows an answer by its header, so each later byte counts however slowly it comes.
type answerDetector struct {
	begun, tls bool
	header     []byte // What has come of the next one.
	left       int    // Bytes of the current frame or record.
	inAnswer   bool
	idleBytes  int // Since the last answer.
}

// found takes the connection's next bytes, and reports whether any may be an answer's.
func (d *answerDetector) found(received []byte) (answer bool) {
	if !d.begun {
		d.begun, d.tls = true, received[0] == tlsHandshake
	}
	for d.idleBytes += len(received); len(received) > 0; answer = answer || d.inAnswer {
		n := min(d.left, len(received))
		if d.left -= n; n == 0 {
			d.addToHeader(received[0])
		}
		received = received[max(n, 1):]
	}
	if answer = answer || d.idleBytes >= maxIdleBytes; answer {
		d.idleBytes = 0
	}
	return answer
}

func (d *answerDetector) addToHeader(b byte) {
	d.header, d.inAnswer = append(d.header, b), false
	switch h := d.header; {
	case d.tls && len(h) == tlsHeaderBytes:
		d.header, d.left = h[:0], int(binary.BigEndian.Uint16(h[3:]))
		d.inAnswer = d.left > maxIdleRecordBytes
	case len(h) == http2HeaderBytes:
		d.header, d.left = h[:0], int(binary.BigEndian.Uint32(h)>>8)
		d.inAnswer = h[3] != http2Ping && h[3] != http2WindowUpdate
	}
}
