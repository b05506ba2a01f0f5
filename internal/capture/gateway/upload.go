package gateway

import (
	"errors"
	"io"
	"net"
	"net/http"
)

// readAhead takes in a request's body before that is given room, so an upload that stalls holds only what it has sent.
// It never waits for memory: if there is none, the rest is read once the request has its room. It returns the bytes that it holds.
func (g *Gateway) readAhead(r *http.Request) (held int64) {
	body := &aheadBody{ReadCloser: r.Body}
	var length int64
	for r.Body = body; body.err == nil && max(length, r.ContentLength) <= maxBodyBytes; {
		size := int64(minRequestBytes)
		if r.ContentLength >= 0 {
			size = min(size, r.ContentLength-length)
		}
		if size == 0 || !g.aheadRoom.TryAcquire(size) {
			break
		}
		chunk := make([]byte, 0, size)
		for len(chunk) < cap(chunk) && body.err == nil {
			var n int
			n, body.err = body.ReadCloser.Read(chunk[len(chunk):cap(chunk)])
			chunk = chunk[:len(chunk)+n]
		}
		body.chunks, held, length = append(body.chunks, chunk), held+size, length+int64(len(chunk))
	}
	if r.ContentLength < 0 && errors.Is(body.err, io.EOF) {
		r.ContentLength = length
	}
	return held
}

// An aheadBody gives what has been read ahead, and then the error that ended that, or the rest.
type aheadBody struct {
	io.ReadCloser
	chunks net.Buffers
	err    error
}

func (b *aheadBody) Read(p []byte) (int, error) {
	if n, _ := b.chunks.Read(p); n > 0 || len(p) == 0 { // Its only error is that it has no more.
		return n, nil
	}
	if b.err != nil {
		return 0, b.err
	}
	return b.ReadCloser.Read(p)
}

// A timelyBody is read only until its call has ended. The node itself ends a read that gets nothing at all.
type timelyBody struct {
	io.ReadCloser
	ended       func() error
	whole, late bool
}

func (b *timelyBody) Read(p []byte) (int, error) {
	if err := b.ended(); err != nil && !b.whole {
		b.late = true
		return 0, err
	}
	n, err := b.ReadCloser.Read(p)
	b.whole = errors.Is(err, io.EOF)
	return n, err
}
