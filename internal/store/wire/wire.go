// Package wire reads and writes the varints and byte strings that the store's
// hot formats are made of. Protobuf would allocate for every field of them.
package wire

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed is returned for bytes that end early or make no sense.
var ErrMalformed = errors.New("malformed encoding")

// AppendUints appends each number as a varint.
func AppendUints(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

// AppendBytes appends s after its length.
func AppendBytes(b, s []byte) []byte { return append(binary.AppendUvarint(b, uint64(len(s))), s...) }

// Flag encodes a truth value as a number.
func Flag(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

// A Reader takes values off the front of some bytes. After the first failure it
// returns zeros, so callers check Err once at the end.
type Reader struct {
	rest []byte
	err  error
}

// NewReader reads b.
func NewReader(b []byte) Reader { return Reader{rest: b} }

// More reports whether bytes remain.
func (r *Reader) More() bool { return len(r.rest) > 0 }

// Rest returns the bytes that remain.
func (r *Reader) Rest() []byte { return r.rest }

// Err returns ErrMalformed if any read failed.
func (r *Reader) Err() error { return r.err }

// Fail marks the bytes as malformed.
func (r *Reader) Fail() { r.rest, r.err = nil, ErrMalformed }

// Uint reads a varint.
func (r *Reader) Uint() uint64 {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 {
		r.Fail()
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

// Flag reads a truth value.
func (r *Reader) Flag() bool { return r.Uint() != 0 }

// Count reads how many things follow, each of at least a byte, so that a bad
// count cannot make the caller allocate without bound.
func (r *Reader) Count() int {
	n := r.Uint()
	if n > uint64(len(r.rest)) {
		r.Fail()
		return 0
	}
	return int(n)
}

// Bytes reads a byte string, which shares the reader's memory.
func (r *Reader) Bytes() []byte {
	n := r.Count()
	s := r.rest[:n:n]
	r.rest = r.rest[n:]
	return s
}

// MaxKeptBufferBytes is the largest buffer worth using again. Otherwise one huge turn would pin its memory for ever.
const MaxKeptBufferBytes = 4 << 20
