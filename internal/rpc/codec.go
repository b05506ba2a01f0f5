package rpc

import (
	"bytes"
	"slices"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
)

// codec lets a message with its own Marshal and Unmarshal methods, as TiKV's
// have, bypass protobuf's reflection. The slice that Marshal returns must not
// change afterwards. Unmarshal owns the slice that it is given, and may keep it.
// A message sent in bulk may have MarshalFrames and UnmarshalFrames instead, to
// reuse or share its buffers. A mem.BufferSlice is a message that is encoded already.
type codec struct{}

var standard = encoding.GetCodecV2(proto.Name)

func (codec) Name() string { return proto.Name }

// Tracked may be sent in place of its Message, to learn how long gRPC keeps that.
type Tracked struct {
	Message any
	// Queued is told the encoded size. Its result is called once the message has been
	// written or its stream has been reset, but perhaps never if the connection closes.
	Queued func(bytes int) (written func())
	// Progress is called about once for each ProgressBytes that are written before then.
	Progress func()
}

// ProgressBytes is how much of a tracked message counts as progress.
const ProgressBytes = 256 << 10

// A tracker is the pool of a piece of a tracked message, or of one empty buffer at its end.
// gRPC gives each buffer back when it is done with it.
type tracker func()

func (tracker) Get(int) *[]byte { panic("rpc: gRPC took a buffer from a tracker") }
func (t tracker) Put(*[]byte)   { t() }

// noBytes has a capacity, since gRPC does not give small buffers back to their pools.
var noBytes = make([]byte, 0, 4<<10)

func (t Tracked) track(data mem.BufferSlice) (pieces mem.BufferSlice) {
	written := t.Queued(data.Len())
	if data.Len() <= ProgressBytes {
		return append(data, mem.NewBuffer(&noBytes, tracker(written)))
	}
	for _, b := range data {
		for piece := range slices.Chunk(b.ReadOnlyData(), ProgressBytes) {
			pieces = append(pieces, mem.NewBuffer(&piece, tracker(t.Progress)))
		}
	}
	return append(pieces, mem.NewBuffer(&noBytes, tracker(func() {
		data.Free()
		written()
	})))
}

func (c codec) Marshal(v any) (mem.BufferSlice, error) {
	if t, ok := v.(Tracked); ok {
		data, err := c.Marshal(t.Message)
		if err != nil {
			return nil, err
		}
		return t.track(data), nil
	}
	if frames, ok := v.(mem.BufferSlice); ok {
		return frames, nil
	}
	if m, ok := v.(interface {
		MarshalFrames() (mem.BufferSlice, error)
	}); ok {
		return m.MarshalFrames()
	}
	if m, ok := v.(interface{ Marshal() ([]byte, error) }); ok {
		b, err := m.Marshal()
		return mem.BufferSlice{mem.SliceBuffer(b)}, err
	}
	return standard.Marshal(v)
}

func (codec) Unmarshal(data mem.BufferSlice, v any) error {
	if m, ok := v.(interface{ UnmarshalFrames(mem.BufferSlice) error }); ok {
		return m.UnmarshalFrames(data)
	}
	m, ok := v.(interface{ Unmarshal([]byte) error })
	if !ok {
		return standard.Unmarshal(data, v)
	}
	// Generated Unmarshal methods merge, but gRPC promises to replace.
	if r, ok := v.(interface{ Reset() }); ok {
		r.Reset()
	}
	return m.Unmarshal(Join(data))
}

// Join is data.Materialize, but does not clear the memory before filling it.
func Join(data mem.BufferSlice) []byte {
	frames := make([][]byte, 0, 16)
	for _, frame := range data {
		frames = append(frames, frame.ReadOnlyData())
	}
	return bytes.Join(frames, nil)
}
