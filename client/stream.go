package client

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/rangefeed/rangefeed/proto/pb"
)

var (
	errSilent     = errors.New("the node is silent")
	errBehind     = errors.New("the node's checkpoint is stuck while another's advances")
	errEndedEarly = errors.New("the stream closed before the feed's end")
)

// A source yields batches, and io.EOF after the last of a complete feed.
type source interface {
	next() (Batch, error)
}

// A stream is one call of Read on one node.
type stream struct {
	conn    *connection
	address string
	from    Timestamp
	history string // Of from.
	// newConsumer says that the request's consumer has acknowledged nothing.
	newConsumer bool
	grpc        grpc.ClientStream
	ctx         context.Context
	fail        context.CancelCauseFunc
	// watchdog runs only while waiting for the node, never for a slow caller.
	watchdog *time.Timer
	ended    bool
	hadRows  bool          // Since the last heartbeat.
	probing  chan struct{} // Holds a token while other nodes are being asked.
}

// openStream returns once the node has accepted req.
func (conn *connection) openStream(address string, req *pb.FeedRequest) (*stream, error) {
	cc, err := conn.client.conn(address)
	if err != nil {
		return nil, err
	}
	s := &stream{conn: conn, address: address, probing: make(chan struct{}, 1)}
	s.ctx, s.fail = context.WithCancelCause(conn.ctx)
	s.watchdog = time.AfterFunc(conn.silence, func() { s.fail(errSilent) })
	defer s.watchdog.Stop()
	s.grpc, err = pb.NewFeedClient(cc).Read(conn.client.forCluster(s.ctx), req)
	if err != nil {
		return nil, s.explain(err)
	}
	first, err := s.receive()
	switch {
	case err != nil:
		return nil, err
	case first.From == nil || req.From != nil && first.GetFrom() != req.GetFrom():
		return nil, broken("%s did not start where it was asked to", address)
	}
	s.from, s.history = Timestamp(first.GetFrom()), first.GetHistory()
	s.newConsumer = first.GetNewConsumer()
	return s, nil
}

func (s *stream) receive() (*message, error) {
	s.watchdog.Reset(s.conn.silence)
	defer s.watchdog.Stop()
	m := new(message)
	if err := s.grpc.RecvMsg(m); err != nil {
		return nil, s.explain(err)
	}
	return m, nil
}

func (s *stream) explain(err error) error {
	switch {
	case s.ctx.Err() != nil:
		return &nodeError{s.address, causeOf(s.ctx)}
	case errors.Is(err, io.EOF):
		return &nodeError{s.address, errEndedEarly}
	}
	return classify(s.address, err)
}

func (s *stream) next() (Batch, error) {
	for !s.ended {
		m, err := s.receive()
		if err != nil {
			return Batch{}, err
		}
		s.ended = m.GetEnd()
		s.hadRows = s.hadRows || len(m.GetRows()) > 0
		if h := m.GetHeartbeat(); h != nil {
			// A snapshot that brings rows needs nothing of the node's checkpoint.
			if !s.hadRows {
				s.leaveIfBehind(Timestamp(h.GetNodeCheckpoint()))
			}
			s.hadRows = false
		}
		if b, err := decodeBatch(m); err != nil || !b.empty() {
			s.conn.relay.charge(b.bytes())
			return b, err
		}
	}
	return Batch{}, io.EOF
}

// leaveIfBehind fails the stream if the same keys can be had from nodes that
// are further on. A node cut off from the stores is then left, while a
// checkpoint that is stuck everywhere causes no reconnects.
func (s *stream) leaveIfBehind(checkpoint Timestamp) {
	select {
	case s.probing <- struct{}{}:
	default:
		return
	}
	better := func(nodes []captureNode) bool {
		ahead := slices.DeleteFunc(slices.Clone(nodes), func(n captureNode) bool {
			return n.address == s.address || n.checkpoint <= checkpoint.Add(behindBy)
		})
		return cover(ahead, s.conn.keys.GetPartition().Decode()) != nil
	}
	s.conn.tasks.Go(func() {
		if nodes, _ := s.conn.client.survey(s.ctx, s.conn.keys, s.conn.silence, better); better(nodes) {
			s.fail(errBehind)
		}
		<-s.probing
	})
}
