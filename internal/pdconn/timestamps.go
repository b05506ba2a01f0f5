package pdconn

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc/metadata"

	"github.com/rangefeed/rangefeed/internal/hedge"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// MaxTimestamps is the most that one request may ask for.
const MaxTimestamps = hedge.MaxCount

// maxQueuedBatches bounds one lane's queue. All but its last batch have been granted by other lanes.
const maxQueuedBatches = 64

// Other nodes are asked to forward a request that no oracle has granted for forwardAfter, since only the link to it may be broken.
// That outlasts a failover, and a busy oracle's queue. While they forward, the oracle itself is tried once in returnEvery.
const forwardAfter, returnEvery = 2 * time.Second, 250 * time.Millisecond

type request struct {
	count   int
	deliver func(first timestamp.TS)
}

// Timestamps calls deliver, on the Conn's goroutine, with the first of count
// consecutive timestamps that the oracle handed out after this call began. It
// tries for as long as the Conn is open. Calls are answered in order, but of two
// that overlap, either may get the lower timestamps.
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
func (c *Conn) Timestamp(ctx context.Context) (timestamp.TS, error) { return c.Consecutive(ctx, 1) }

// Consecutive is Timestamp for the first of count consecutive timestamps.
func (c *Conn) Consecutive(ctx context.Context, count int) (timestamp.TS, error) {
	if c.Demoted() {
		return 0, pb.ErrDemoted
	}
	answer := make(chan timestamp.TS, 1)
	c.Timestamps(count, func(ts timestamp.TS) { answer <- ts })
	select {
	case <-c.demotion.heard():
		return 0, pb.ErrDemoted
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

// newTimestampClient returns a client with two lanes for each node. Only the oracle answers
// on the first len(c.nodes) lanes, which are direct. On the others a node may forward the request.
func (c *Conn) newTimestampClient() *hedge.Client {
	return hedge.New(hedge.Config{
		Lanes: 2 * len(c.nodes), MaxQueued: maxQueuedBatches, Delay: hedgeDelay, Timeout: callTimeout,
		Open: func(ctx context.Context, lane int) (hedge.Stream, error) {
			if c.isDirect(lane) {
				ctx = metadata.AppendToOutgoingContext(ctx, pb.OracleOnlyHeader, "1")
			}
			stream, err := pdpb.NewPDClient(c.nodes[c.nodeOf(lane)]).Tso(ctx)
			return tsoStream{c.header, stream}, err
		},
		Failed: func(lane int, err error) {
			c.hearOfDemotion(err)
			if c.favourite.Load() == c.nodeOf(lane) { // The others mostly say that they are not the oracle.
				c.failure.Store(&err)
			}
		},
	})
}

func (c *Conn) isDirect(lane int) bool { return lane < len(c.nodes) }
func (c *Conn) nodeOf(lane int) int32  { return int32(lane % len(c.nodes)) }

// A flight is a batch of requests that has been sent.
type flight struct {
	requests []request
	client   *hedge.Client
	landed   chan struct{} // Closed once the fields below are set. It stays open if the Conn closes first.
	grant    hedge.Grant
	took     time.Duration
}

// A dispatcher hedges whole batches of requests, so that callers need no timers, and answers them in order.
//
// A control node serves one request of a stream at a time. So each batch in flight has a hedge.Client,
// and thus streams, to itself.
type dispatcher struct {
	*Conn
	flights []*flight       // The oldest first.
	idle    []*hedge.Client // No flight uses these.
	overlap Overlap
	oracle  int // The lane that granted last.

	sentAt, triedDirectly time.Time
}

func (c *Conn) serveTimestamps(ctx context.Context) {
	d := dispatcher{Conn: c, triedDirectly: time.Now()}
	for {
		var wake, landed <-chan struct{}
		var due <-chan time.Time
		if gap, ok := d.overlap.Gap(len(d.flights)); ok {
			if wait := gap - time.Since(d.sentAt); wait > 0 {
				due = time.After(wait)
			} else if batch, count := c.nextBatch(); count > 0 {
				d.send(ctx, batch, count)
				continue
			} else {
				wake = c.wake
			}
		}
		if len(d.flights) > 0 {
			landed = d.flights[0].landed
		}
		select {
		case <-wake:
		case <-due:
		case <-landed:
			d.deliverOldest()
		case <-ctx.Done():
			return
		}
	}
}

func (d *dispatcher) idleClient(ctx context.Context) (client *hedge.Client) {
	if last := len(d.idle) - 1; last >= 0 {
		client, d.idle = d.idle[last], d.idle[:last]
		return client
	}
	client = d.newTimestampClient()
	d.workers.Go(func() { client.Run(ctx) })
	return client
}

func (d *dispatcher) send(ctx context.Context, batch []request, count int) {
	began, oracle, forwarded := time.Now(), d.oracle, !d.isDirect(d.oracle)
	tryDirectly := forwarded && began.Sub(d.triedDirectly) > returnEvery
	if tryDirectly {
		d.triedDirectly = began
	}
	f := &flight{requests: batch, client: d.idleClient(ctx), landed: make(chan struct{})}
	d.flights, d.sentAt = append(d.flights, f), began
	d.workers.Go(func() {
		grant, err := f.client.Take(ctx, hedge.Request{Count: count, Use: func(lane int, hedging bool) bool {
			if hedging {
				return d.isDirect(lane) || forwarded || time.Since(began) > forwardAfter
			}
			return lane == oracle || tryDirectly && d.isDirect(lane)
		}})
		if err == nil {
			f.grant, f.took = grant, time.Since(began)
			close(f.landed)
		}
	})
}

func (d *dispatcher) deliverOldest() {
	f := d.flights[0]
	d.flights, d.idle = slices.Delete(d.flights, 0, 1), append(d.idle, f.client)
	d.overlap.Observe(f.took)
	// A node that is cut off answers look-ups from stale data. The node that has just granted is not cut off.
	d.oracle = f.grant.Lane
	d.favourite.Store(d.nodeOf(d.oracle))
	d.failure.Store(nil)
	d.demotion.end()
	first := f.grant.First
	for _, r := range f.requests {
		r.deliver(first)
		first += timestamp.TS(r.count)
	}
}

// A tsoStream is a hedge.Stream in PD's protocol.
type tsoStream struct {
	header *pdpb.RequestHeader
	stream pdpb.PD_TsoClient
}

func (s tsoStream) Send(count int) error {
	return s.stream.Send(&pdpb.TsoRequest{Header: s.header, Count: uint32(count)})
}

func (s tsoStream) Recv(count int) (timestamp.TS, error) {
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
	return last, nil
}
