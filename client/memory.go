package client

import (
	"sync"

	"google.golang.org/grpc/mem"

	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// minReusedBytes is the smallest batch whose memory is worth reusing.
const minReusedBytes = 16 << 10

// released holds *[]byte.
var released sync.Pool

// A memory is what a batch's blocks point into. Copies of the batch share it,
// so that it is released only once.
type memory struct{ buf []byte }

// Release lets later batches reuse this one's memory, after which nothing in it
// may be used. It is optional. In a replay it spares the garbage collector
// about a gigabyte a second.
func (b Batch) Release() {
	if m := b.memory; m != nil && cap(m.buf) >= minReusedBytes {
		released.Put(new(m.buf[:0]))
		m.buf = nil
	}
}

// reuse returns an empty buffer with room for size bytes, or nil.
func reuse(size int) []byte {
	if size < minReusedBytes {
		return nil
	}
	// One far too large would stay alive for as long as the batch is kept.
	if buf, ok := released.Get().(*[]byte); ok && size <= cap(*buf) && cap(*buf) <= 4*size {
		return *buf
	}
	return nil
}

// A message is a batch as received.
type message struct {
	pb.FeedBatch
	memory *memory
}

// UnmarshalFrames is what package rpc's codec calls.
func (m *message) UnmarshalFrames(data mem.BufferSlice) error {
	buf := reuse(data.Len())
	if buf != nil {
		buf = buf[:data.Len()]
		data.CopyTo(buf)
	} else {
		buf = rpc.Join(data)
	}
	m.memory = &memory{buf}
	return m.Unmarshal(buf)
}
