package lean

import (
	"context"
	"errors"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/rangefeed/rangefeed/internal/pdconn"
)

const (
	maxMessageBytes   = 1 << 20
	maxUnsentMessages = 8 // Beyond this, calls wait in the link's queue.
	// Large calls go a few at a time, and the others pass them. Or a huge
	// transaction's heartbeats would wait behind its own prewrites.
	minBulkBytes   = 16 << 10
	maxBulkBytes   = 2 << 20
	callTimeout    = 3 * time.Second
	connectTimeout = 2 * time.Second
	reconnectPause = 50 * time.Millisecond
)

// A link is the one stream to a store.
type link struct {
	store uint64
	// outbox is nil while the store is down or silent.
	outbox   chan *tikvpb.BatchCommandsRequest
	hangUp   context.CancelFunc
	check    func() // Asks for a sign of life, and waits for it.
	checking bool

	queue     []*call
	bulk      []*call // Large calls that wait for room.
	bulkBytes int     // Of those that have it.
	inFlight  map[uint64]*call
	lastID    uint64
	flushedAt time.Time
	heardAt   time.Time // Or when the store came to owe an answer, if later.
}

func (l *link) up() bool { return l.outbox != nil }

func (c *Client) linkTo(store uint64) *link {
	l := c.links[store]
	if l == nil {
		l = &link{store: store, inFlight: map[uint64]*call{}}
		c.links[store] = l
		c.workers.Go(func() {
			for c.ctx.Err() == nil {
				_ = c.converse(l) // However the stream ended, its calls go elsewhere.
				c.locked(func() { c.linkBroke(l) })
				time.Sleep(reconnectPause)
			}
		})
	}
	return l
}

func (c *Client) allLinksUp() bool {
	for _, l := range c.links {
		if !l.up() {
			return false
		}
	}
	return true
}

func (c *Client) send(l *link, call *call) {
	if call.bulkBytes() > 0 && l.bulkBytes >= maxBulkBytes {
		l.bulk = append(l.bulk, call)
		return
	}
	if len(l.queue) == 0 {
		c.unsent = append(c.unsent, l)
	}
	l.queue = append(l.queue, call)
	c.owed, l.bulkBytes = c.owed+call.weight(), l.bulkBytes+call.bulkBytes()
}

// land takes a call out of flight, and lets large ones take its room.
func (c *Client) land(l *link, id uint64) {
	call := l.inFlight[id]
	delete(l.inFlight, id)
	c.owed, l.bulkBytes = c.owed-call.weight(), l.bulkBytes-call.bulkBytes()
	for len(l.bulk) > 0 && l.bulkBytes < maxBulkBytes {
		c.send(l, l.bulk[0])
		l.bulk = l.bulk[1:]
	}
}

func (c *Client) flushLinks() {
	waiting := c.unsent[:0]
	for _, l := range c.unsent {
		if c.now.Sub(l.flushedAt) >= c.cfg.Linger {
			for len(l.queue) > 0 && len(l.outbox) < cap(l.outbox) {
				l.outbox <- c.pack(l)
			}
		}
		if len(l.queue) > 0 {
			waiting = append(waiting, l)
		}
	}
	c.unsent = waiting
}

// pack takes one message's worth of calls from the queue.
func (c *Client) pack(l *link) *tikvpb.BatchCommandsRequest {
	if len(l.inFlight) == 0 {
		l.heardAt = c.now
	}
	l.flushedAt = c.now
	c.messages++
	m := &tikvpb.BatchCommandsRequest{
		Requests:   make([]*tikvpb.BatchCommandsRequest_Request, 0, len(l.queue)),
		RequestIds: make([]uint64, 0, len(l.queue)),
	}
	for size := 0; len(m.Requests) < len(l.queue) && size < maxMessageBytes; {
		call := l.queue[len(m.Requests)]
		size += call.bytes
		l.lastID++
		l.inFlight[l.lastID], call.sentAt = call, c.now
		m.Requests, m.RequestIds = append(m.Requests, call.request(c.now)), append(m.RequestIds, l.lastID)
	}
	left := copy(l.queue, l.queue[len(m.Requests):])
	clear(l.queue[left:])
	l.queue = l.queue[:left]
	return m
}

// converse connects to the store and carries its calls until the stream breaks.
func (c *Client) converse(l *link) error {
	ctx, hangUp := context.WithCancel(c.ctx)
	defer hangUp()
	var found pdpb.GetStoreResponse
	if err := c.control.Invoke(ctx, "/pdpb.PD/GetStore", &pdpb.GetStoreRequest{Header: c.control.Header(), StoreId: l.store}, &found); err != nil {
		return err
	}
	conn, err := pdconn.Dial(found.GetStore().GetAddress(), c.cfg.TLS)
	if err != nil {
		return err
	}
	defer conn.Close()
	// The kernel accepts connections for a frozen process, so only an answer shows life.
	connecting := time.AfterFunc(connectTimeout, hangUp)
	defer connecting.Stop()
	alive := func() error {
		_, err := grpc_health_v1.NewHealthClient(conn).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
		return err
	}
	if err := alive(); err != nil {
		return err
	}
	stream, err := tikvpb.NewTikvClient(conn).BatchCommands(ctx)
	if err != nil {
		return err
	}
	connecting.Stop()

	outbox := make(chan *tikvpb.BatchCommandsRequest, maxUnsentMessages)
	check := func() {
		err := alive()
		c.locked(func() {
			if l.checking = false; err == nil {
				l.heardAt = c.now
			}
		})
	}
	c.locked(func() { l.outbox, l.hangUp, l.check = outbox, hangUp, check })
	c.workers.Go(func() {
		for {
			select {
			case m := <-outbox:
				if stream.Send(m) != nil {
					return // Recv has the reason.
				}
			case <-ctx.Done():
				return
			}
		}
	})
	for {
		m, err := stream.Recv()
		if err != nil {
			return err
		}
		if len(m.GetResponses()) != len(m.GetRequestIds()) {
			return errors.New("a batch has not one id for each response")
		}
		c.locked(func() { c.received(l, m) })
	}
}

func (c *Client) received(l *link, m *tikvpb.BatchCommandsResponse) {
	l.heardAt = c.now
	c.messages++
	for i, id := range m.GetRequestIds() {
		call := l.inFlight[id]
		if call == nil {
			continue // It timed out, and has been sent again.
		}
		c.land(l, id)
		switch a, ok := parseAnswer(m.GetResponses()[i]); {
		case !ok:
			c.unanswered(call)
		case a.misrouted != nil:
			c.misrouted(call, a.misrouted)
		default:
			if call.scout {
				c.trust(call.route)
			}
			c.answered(call, a)
		}
	}
}

func (c *Client) linkBroke(l *link) {
	l.outbox = nil
	queue, bulk, inFlight := l.queue, l.bulk, l.inFlight
	l.queue, l.bulk, l.bulkBytes, l.inFlight = nil, nil, 0, map[uint64]*call{}
	for _, call := range inFlight {
		c.owed -= call.weight()
		c.unanswered(call)
	}
	for _, call := range queue {
		c.owed -= call.weight()
		c.doubt(call)
	}
	for _, call := range bulk {
		c.doubt(call)
	}
}

// sweepLinks hangs up on silent stores, and takes back calls that a store sits on.
func (c *Client) sweepLinks() {
	c.after(sweepInterval, c.sweepLinks)
	for _, l := range c.links {
		switch quiet := c.now.Sub(l.heardAt); {
		case len(l.inFlight) == 0:
		case quiet > c.cfg.Silence && l.checking:
			l.hangUp()
		case quiet > c.cfg.Silence/3 && !l.checking:
			l.checking = true
			c.workers.Go(l.check)
		}
		for id, call := range l.inFlight {
			if c.now.Sub(call.sentAt) > callTimeout {
				c.land(l, id)
				c.unanswered(call)
			}
		}
	}
}

func (c *Client) unanswered(call *call) {
	call.lost = true
	c.doubt(call)
}
