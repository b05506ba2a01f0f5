package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/proto/pb"
)

var (
	errSilent     = errors.New("the node is silent")
	errSlow       = fmt.Errorf("%w, or a message is long for the link", errSilent)
	errBehind     = errors.New("the node's checkpoint is stuck while another's advances")
	errEndedEarly = errors.New("the stream closed before the feed's end")
)

// redialEvery is how many heartbeats pass between new connections in search of another node, once that many have had one each.
const redialEvery = 5

// maxSharedWaitFactor is for how many silences the bytes of a shared connection count, since they may be other calls' replies.
const maxSharedWaitFactor = 128

// A source yields batches, and io.EOF after the last of a complete feed.
type source interface {
	next() (Batch, error)
}

// A stream is one call of Read on one node.
type stream struct {
	conn    *connection
	address string
	// advertised is the node's own address. Any other that leads to it may lead to more nodes.
	advertised string
	from       Timestamp
	history    string // Of from.
	// newConsumer says that the request's consumer has acknowledged nothing.
	newConsumer bool
	// withRows says that a snapshot follows.
	withRows bool
	// lostRanges says that from lies before a loss of ranges, which the request has accepted.
	lostRanges bool
	warning    string
	grpc       grpc.ClientStream
	ctx        context.Context
	fail       context.CancelCauseFunc
	// watchdog runs only while waiting for the node, never for a slow caller.
	watchdog       *time.Timer
	waitingSince   atomic.Pointer[time.Time] // Nil unless it runs.
	shared         *traffic
	own            atomic.Bool // It does not use the shared connection.
	raced          bool        // It is a leg of a race.
	outpaced       atomic.Bool // A twin would do better, and the race has yet to hear of that.
	rivalled       atomic.Bool // Another stream is in a race with it.
	gainedAt       time.Time   // When it last brought more than a sign of life, or was opened.
	stuckFor       int         // Heartbeats since the last checkpoint or row.
	nodeCheckpoint Timestamp   // In the last heartbeat.
	ended          bool
	lateness       lateness
	delivery       delivery
	hadRows        bool          // Since the last heartbeat.
	probing        chan struct{} // Holds a token while other nodes are being asked.
}

// openStream returns once the node has accepted req.
func (conn *connection) openStream(node captureNode, req *pb.FeedRequest) (_ *stream, err error) {
	address := node.address
	s := &stream{conn: conn, address: address, advertised: node.advertised, probing: make(chan struct{}, 1)}
	s.ctx, s.fail = context.WithCancelCause(conn.ctx)
	defer func() {
		if err != nil {
			s.fail(err)
		}
	}()
	s.shared = conn.client.trafficOf(address)
	s.watchdog = time.AfterFunc(time.Hour, s.judgeSilence)
	s.await()
	defer s.watchdog.Stop()
	cc, err := s.connect()
	if err != nil {
		return nil, err
	}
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
	s.from, s.history, s.warning = Timestamp(first.GetFrom()), first.GetHistory(), first.GetWarning()
	s.gainedAt = time.Now()
	s.newConsumer, s.withRows, s.lostRanges = first.GetNewConsumer(), first.GetSnapshot(), first.GetLostRanges()
	return s, nil
}

func (s *stream) await() {
	s.waitingSince.Store(new(time.Now()))
	s.watchdog.Reset(s.conn.silence)
}

// quietFor returns how long the stream has been waiting for a message.
func (s *stream) quietFor(now time.Time) time.Duration {
	if since := s.waitingSince.Load(); since != nil {
		return now.Sub(*since)
	}
	return 0
}

// judgeSilence runs when no message has come for a while. If bytes keep coming and
// there is no other stream, they are most likely of a message that is long for the link.
func (s *stream) judgeSilence() {
	switch since, silence := s.waitingSince.Load(), s.conn.silence; {
	case since == nil || time.Since(*since) < silence:
	case s.own.Load() || !s.shared.heardWithin(silence/2):
		s.fail(errSilent)
	case s.shared.streams.Load() == 1 && time.Since(*since) < maxSharedWaitFactor*silence:
		s.watchdog.Reset(silence)
	default:
		s.fail(errSlow)
	}
}

// connect returns the client's connection, unless the last stream seemed silent while bytes came. Those may have been another
// call's, or part of a long message. So this stream gets a connection of its own, on which any byte shows that it is alive.
func (s *stream) connect() (*grpc.ClientConn, error) {
	c := s.conn.client
	if !s.conn.slowLink || !c.ownConns.TryAcquire(1) {
		s.shared.streams.Add(1)
		context.AfterFunc(s.ctx, func() { s.shared.streams.Add(-1) })
		return c.conn(s.address)
	}
	s.own.Store(true)
	context.AfterFunc(s.ctx, func() { c.ownConns.Release(1) })
	own, err := c.dial(s.address, rpc.WhenHeard(func() { s.watchdog.Reset(s.conn.silence) }))
	if err != nil {
		return nil, err
	}
	s.conn.tasks.Go(func() {
		select {
		case <-s.ctx.Done():
		case <-c.open.Done():
		}
		_ = own.Close()
	})
	return own, nil
}

func (s *stream) receive() (*message, error) {
	s.await()
	defer s.watchdog.Stop()
	defer s.waitingSince.Store(nil)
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
		began := time.Now()
		m, err := s.receive()
		if s.delivery.noteWait(time.Since(began)); err != nil {
			return Batch{}, err
		}
		s.ended = m.GetEnd()
		s.hadRows = s.hadRows || len(m.GetRows()) > 0 || m.GetProgress() != nil
		if s.hadRows || m.GetCheckpoint() != nil {
			s.stuckFor = 0
		}
		if s.hadRows || m.GetCheckpoint() != nil || len(m.GetChanges()) > 0 {
			s.gainedAt = time.Now()
		}
		if c := m.GetCheckpoint(); c != nil && !s.conn.snapshot {
			s.noteCheckpoint(Timestamp(c.GetTs()))
		}
		if h := m.GetHeartbeat(); h != nil {
			// A snapshot that brings rows needs nothing of the node's checkpoint.
			if !s.hadRows {
				s.leaveIfStalled(Timestamp(h.GetNodeCheckpoint()))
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
// checkpoint that is stuck everywhere causes no reconnects. Nor does a node that is at work on a long backlog.
func (s *stream) leaveIfBehind(checkpoint Timestamp) {
	advanced := checkpoint > s.nodeCheckpoint
	if s.nodeCheckpoint = checkpoint; len(s.probing) > 0 || advanced && s.catchingUp(checkpoint) && !s.delivery.linkIsSlow() {
		return
	}
	better := func(nodes []captureNode) bool {
		ahead := slices.DeleteFunc(slices.Clone(nodes), func(n captureNode) bool {
			return n.address == s.address || n.checkpoint <= checkpoint.Add(behindBy)
		})
		return cover(ahead, s.conn.keys.GetPartition().Decode()) != nil
	}
	s.stuckFor++
	mayBeProxy := s.advertised != s.address || s.conn.client.cfg.Route == RouteListed
	redial := mayBeProxy && (s.stuckFor < redialEvery || s.stuckFor%redialEvery == 0)
	s.probe(errBehind, func() bool {
		nodes, _ := s.conn.client.survey(s.ctx, s.conn.keys, s.conn.silence, better)
		return better(nodes) || redial && s.findAnother(checkpoint)
	})
}

// probe asks other nodes in the background, unless that is under way already, and fails the stream if they are better.
func (s *stream) probe(why error, better func() bool) {
	select {
	case s.probing <- struct{}{}:
	default:
		return
	}
	s.conn.tasks.Go(func() {
		if better() {
			s.fail(why)
		}
		<-s.probing
	})
}

// findAnother dials the stream's address again, since a proxy or a name may lead to other nodes too.
// If the one that answers is further on than checkpoint, the client takes it for that address.
func (s *stream) findAnother(checkpoint Timestamp) (found bool) {
	return s.conn.client.adoptAnother(s.ctx, s.address, s.conn.keys, s.conn.silence, func(node captureNode) bool {
		return node.advertised != s.advertised && node.checkpoint > checkpoint.Add(behindBy)
	})
}
