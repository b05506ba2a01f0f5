package pdconn

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// MaxTimestamps is the most that one request may ask for.
const MaxTimestamps = 10_000

// Other nodes are asked to forward a request that no oracle has granted for forwardAfter, since only the link to it may be broken.
// That outlasts a failover, and a busy oracle's queue. While they forward, the oracle itself is tried once in returnEvery.
const forwardAfter, returnEvery = 2 * time.Second, 250 * time.Millisecond

type request struct {
	count   int
	deliver func(first timestamp.TS)
}

// Timestamps calls deliver, on the Conn's goroutine, with the first of count
// consecutive timestamps that the oracle handed out after this call began. It
// tries for as long as the Conn is open.
func (c *Conn) Timestamps(count int, deliver func(first timestamp.TS)) {
	c.mu.Lock()
	c.waiting = append(c.waiting, request{count, deliver})
	c.mu.Unlock()
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// Timestamp returns a timestamp that the oracle handed out after this call began.
func (c *Conn) Timestamp(ctx context.Context) (timestamp.TS, error) {
	answer := make(chan timestamp.TS, 1)
	c.Timestamps(1, func(ts timestamp.TS) { answer <- ts })
	select {
	case ts := <-answer:
		return ts, nil
	case <-ctx.Done():
		if failure := c.failure.Load(); failure != nil {
			return 0, fmt.Errorf("wait for the oracle: %w; the last try gave: %s", ctx.Err(), (*failure).Error())
		}
		return 0, fmt.Errorf("wait for the oracle: %w", ctx.Err())
	case <-c.closed:
		return 0, errors.New("the connection to control is closed")
	}
}

// nextBatch takes as many waiting requests as fit one message.
func (c *Conn) nextBatch() (batch []request, count int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := 0
	for ; n < len(c.waiting) && (n == 0 || count+c.waiting[n].count <= MaxTimestamps); n++ {
		count += c.waiting[n].count
	}
	batch, c.waiting = c.waiting[:n], c.waiting[n:]
	return batch, count
}

// A question is one batch, put to one or more nodes.
type question struct {
	count   int
	answers chan grant
}

type grant struct {
	asker int
	first timestamp.TS
}

// An asker puts questions to one node, one at a time.
type asker struct {
	busy      atomic.Bool
	questions chan question
}

func (a *asker) offer(q question) {
	if a.busy.CompareAndSwap(false, true) {
		a.questions <- q
	}
}

func (c *Conn) serveTimestamps(ctx context.Context) {
	// Each node has one asker that only an oracle answers, and one whose requests it may forward.
	askers := make([]asker, 2*len(c.nodes))
	direct := askers[:len(c.nodes)]
	offerTo := func(some []asker, q question) {
		for i := range some {
			some[i].offer(q)
		}
	}
	for i := range askers {
		askers[i].questions = make(chan question, 1)
		c.workers.Go(func() { c.ask(ctx, i, &askers[i]) })
	}
	oracle, triedDirectly := 0, time.Now()
	late := time.NewTimer(hedgeDelay)
	defer late.Stop()
	for {
		batch, count := c.nextBatch()
		if count == 0 {
			select {
			case <-c.wake:
				continue
			case <-ctx.Done():
				return
			}
		}
		q := question{count, make(chan grant, 1)}
		askers[oracle].offer(q)
		began, forwarded := time.Now(), oracle >= len(direct)
		if forwarded && began.Sub(triedDirectly) > returnEvery {
			offerTo(direct, q)
			triedDirectly = began
		}
		late.Reset(hedgeDelay)
		var g grant
		for g.first == 0 {
			select {
			case g = <-q.answers:
			case <-late.C:
				if forwarded || time.Since(began) > forwardAfter {
					offerTo(askers, q)
				} else {
					offerTo(direct, q)
				}
				late.Reset(hedgeDelay)
			case <-ctx.Done():
				return
			}
		}
		// A node that is cut off goes on answering look-ups from old news. The oracle has just shown that it is not.
		oracle = g.asker
		c.favourite.Store(int32(oracle % len(c.nodes)))
		c.failure.Store(nil)
		for _, r := range batch {
			r.deliver(g.first)
			g.first += timestamp.TS(r.count)
		}
	}
}

func (c *Conn) ask(ctx context.Context, index int, a *asker) {
	node := index % len(c.nodes)
	s := tsoStream{conn: c.nodes[node], header: c.header, direct: index == node}
	defer s.close()
	for {
		select {
		case <-ctx.Done():
			return
		case q := <-a.questions:
			first, err := s.take(ctx, q.count)
			a.busy.Store(false)
			if err != nil {
				s.close() // Most often this node is just not the oracle.
				if int(c.favourite.Load()) == node {
					c.failure.Store(new(err))
				}
				continue
			}
			select {
			case q.answers <- grant{index, first}:
			default:
			}
		}
	}
}

// A tsoStream opens on first use, and again after close.
type tsoStream struct {
	conn   *grpc.ClientConn
	header *pdpb.RequestHeader
	direct bool
	stream pdpb.PD_TsoClient
	cancel context.CancelFunc
}

func (s *tsoStream) take(ctx context.Context, count int) (_ timestamp.TS, err error) {
	if s.stream == nil {
		ctx, s.cancel = context.WithCancel(ctx)
	}
	defer time.AfterFunc(callTimeout, s.cancel).Stop()
	if s.stream == nil {
		if s.direct {
			ctx = metadata.AppendToOutgoingContext(ctx, pb.OracleOnlyHeader, "1")
		}
		if s.stream, err = pdpb.NewPDClient(s.conn).Tso(ctx); err != nil {
			return 0, err
		}
	}
	if err := s.stream.Send(&pdpb.TsoRequest{Header: s.header, Count: uint32(count)}); err != nil {
		return 0, err
	}
	reply, err := s.stream.Recv()
	if err := refusal(reply, err); err != nil {
		return 0, err
	}
	if int(reply.GetCount()) != count {
		return 0, fmt.Errorf("asked the oracle for %d timestamps and got %d", count, reply.GetCount())
	}
	physical, logical := reply.GetTimestamp().GetPhysical(), reply.GetTimestamp().GetLogical()
	last := timestamp.TS(physical<<timestamp.LogicalBits + logical)
	if last < timestamp.TS(count) || last.Time().UnixMilli() != physical || int64(last.Logical()) != logical {
		return 0, fmt.Errorf("the oracle's answer %v is not the last of %d timestamps", reply.GetTimestamp(), count)
	}
	return last - timestamp.TS(count-1), nil
}

func (s *tsoStream) close() {
	if s.cancel != nil {
		s.cancel()
	}
	s.stream = nil
}
