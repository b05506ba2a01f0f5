package commitcall

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// maxContextBytes leaves room for an owner with a long name.
const maxContextBytes = 1 << 10

// ErrMalformed says that the body of a frame is not a part.
var ErrMalformed = errors.New("the frame is not a well-formed part")

// AppendPart appends the body of the part whose anchor is anchors[index]. With no mutations it is a cancel.
// context is an encoded kvrpcpb.Context, and read is the timestamp of the transaction's reads or sequence.Blind.
func AppendPart(b, context []byte, start timestamp.TS, read uint64, anchors [][]byte, index int, mutations []*kvrpcpb.Mutation) []byte {
	b = appendShort(b, context)
	b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, uint64(start)), read)
	b = append(b, byte(index), byte(len(anchors)))
	for _, anchor := range anchors {
		b = appendShort(b, anchor)
	}
	for _, m := range mutations {
		b = appendShort(append(b, byte(m.Op)), m.Key)
		b = append(binary.BigEndian.AppendUint32(b, uint32(len(m.Value))), m.Value...)
	}
	return b
}

func appendShort(b, s []byte) []byte {
	return append(binary.BigEndian.AppendUint16(b, uint16(len(s))), s...)
}

// A cursor reads a body. Past its end it gives zeros.
type cursor struct {
	rest  []byte
	short bool
}

func (c *cursor) take(n uint64) (taken []byte) {
	if n > uint64(len(c.rest)) {
		c.rest, c.short = nil, true
		return nil
	}
	taken, c.rest = c.rest[:n], c.rest[n:]
	return taken
}

func (c *cursor) number(bytes uint64) (n uint64) {
	for _, b := range c.take(bytes) {
		n = n<<8 | uint64(b)
	}
	return n
}

// field reads some bytes that follow their length.
func (c *cursor) field(lengthBytes uint64) []byte { return c.take(c.number(lengthBytes)) }

// MeasurePart returns the size of a part's context, and how many anchors and mutations it has, without allocating.
func MeasurePart(body []byte) (contextBytes, anchors, mutations int, err error) {
	c := cursor{rest: body}
	contextBytes = len(c.field(2))
	c.take(8 + 8)
	index := int(c.number(1))
	anchors = int(c.number(1))
	for range anchors {
		c.field(2)
	}
	for ; len(c.rest) > 0; mutations++ {
		_, _, _ = c.take(1), c.field(2), c.field(4)
	}
	if c.short || index >= anchors || contextBytes > maxContextBytes {
		return 0, 0, 0, ErrMalformed
	}
	return contextBytes, anchors, mutations, nil
}

// DecodePart returns a part in the form that it has in TiKV's protocol. That shares no memory with body.
func DecodePart(body []byte) (*kvrpcpb.PrewriteRequest, error) {
	_, anchorCount, mutationCount, err := MeasurePart(body)
	if err != nil {
		return nil, err
	}
	c, context := cursor{rest: body}, &kvrpcpb.Context{}
	if context.Unmarshal(c.field(2)) != nil {
		return nil, ErrMalformed
	}
	start, read, index := c.number(8), c.number(8), c.number(1)
	c.take(1)
	anchors := make([][]byte, anchorCount)
	for i := range anchors {
		anchors[i] = bytes.Clone(c.field(2))
	}
	mutations, all := make([]*kvrpcpb.Mutation, mutationCount), make([]kvrpcpb.Mutation, mutationCount)
	for i := range all {
		all[i].Op, all[i].Key, all[i].Value = kvrpcpb.Op(c.number(1)), bytes.Clone(c.field(2)), bytes.Clone(c.field(4))
		mutations[i] = &all[i]
	}
	req := sequence.Request(timestamp.TS(start), read, anchors, anchors[index], mutations)
	req.Context = context
	return req, nil
}
