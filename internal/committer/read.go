package committer

import (
	"bytes"
	"context"
	"slices"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rangefeed/rangefeed/internal/commitcall"
)

// All of TiKV's reads have their context in this field, and all of their responses the region error.
const routingField protowire.Number = 1

// A Message is one of TiKV's.
type Message interface {
	Size() int
	MarshalToSizedBuffer([]byte) (int, error)
}

func encode(b []byte, m Message) []byte {
	n := m.Size()
	b = slices.Grow(b, n)[:len(b)+n]
	if _, err := m.MarshalToSizedBuffer(b[len(b)-n:]); err != nil {
		panic(err) // Generated code fails only for custom types, and these have none.
	}
	return b
}

// appendContext begins a read. The request that follows must have no context of its own.
func appendContext(b, context []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(b, routingField, protowire.BytesType), context)
}

// regionErrorOf returns the region error of a read's reply, or nil if it has none. It reports false if the reply is no response.
func regionErrorOf(reply Reply) (e *errorpb.Error, ok bool) {
	field, _, n := protowire.ConsumeTag(reply.Body)
	if reply.Outcome != commitcall.Answered || field != routingField {
		return nil, reply.Outcome == commitcall.Answered
	}
	encoded, n := protowire.ConsumeBytes(reply.Body[n:])
	e = &errorpb.Error{}
	return e, n >= 0 && e.Unmarshal(encoded) == nil
}

// A Read is one of TiKV's, for some keys.
type Read struct {
	Kind commitcall.Kind
	Keys [][]byte // In order.
	// Request returns the request for those keys that one range has, with no context.
	Request func(keys [][]byte) Message
}

// A reading is some reads that were sent together.
type reading struct {
	responses [][]byte
	open      int
	failed    bool
	done      chan struct{}
}

// A share is the errand of one read in one range.
type share struct {
	call
	reading *reading
	index   int
	kind    commitcall.Kind
	encoded []byte
}

// TryReads sends each read once to each of its ranges, and returns the encoded responses in order. It reports false as soon as one meets any obstacle
// on its way. It is only a short cut for the usual case, and the caller then reads by a way that can deal with those.
func (c *Client) TryReads(ctx context.Context, reads ...Read) (responses [][]byte, ok bool) {
	all := &reading{done: make(chan struct{})}
	c.do(func() {
		var shares []*share
		for _, read := range reads {
			for keys := read.Keys; len(keys) > 0; {
				r := c.routes.find(keys[0])
				if !c.usable(r, keys[0]) || c.linkTo(r.peer.GetStoreId()).fallsBack() {
					all.fail()
					return
				}
				n, _ := slices.BinarySearchFunc(keys, r.End, bytes.Compare)
				if len(r.End) == 0 {
					n = len(keys)
				}
				s := &share{reading: all, index: len(shares), kind: read.Kind, encoded: encode(nil, read.Request(keys[:n]))}
				if s.errand, s.key, s.route = s, bytes.Clone(keys[0]), r; len(s.encoded) > commitcall.MaxRequestBytes/2 {
					all.fail()
					return
				}
				shares, keys = append(shares, s), keys[n:]
			}
		}
		if all.responses, all.open = make([][]byte, len(shares)), len(shares); all.open == 0 {
			close(all.done)
		}
		for _, s := range shares {
			c.send(&s.call)
		}
	})
	if c.wait(ctx, all.done) != nil {
		c.await(func() {}) // The first step is the last to use what the caller has given.
		return nil, false
	}
	if all.failed {
		return nil, false
	}
	return all.responses, true
}

func (r *reading) fail() {
	if !r.failed {
		r.failed = true
		close(r.done)
	}
}

func (s *share) request(b, context []byte) (commitcall.Kind, []byte) {
	return s.kind, append(appendContext(b, context), s.encoded...)
}

func (s *share) hindered(*Client) {
	s.ended = true
	s.reading.fail()
}

func (s *share) answered(c *Client, reply Reply) {
	all := s.reading
	switch e, ok := regionErrorOf(reply); {
	case e != nil && e.GetServerIsBusy() == nil:
		c.misrouted(&s.call, e)
	case !ok || e != nil:
		all.fail()
	case !all.failed:
		all.responses[s.index] = reply.Body
		if all.open--; all.open == 0 {
			close(all.done)
		}
	}
}
