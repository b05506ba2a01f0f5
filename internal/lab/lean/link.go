package lean

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/tikvpb"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/rangefeed/rangefeed/internal/pdconn"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

const (
	maxMessageBytes   = 1 << 20
	maxMessageCalls   = 4096
	maxUnsentMessages = 8 // Beyond this, calls wait in the link's queue.
	// Large calls go a few at a time, and the others pass them. Or a huge
	// transaction's heartbeats would wait behind its own prewrites.
	minBulkBytes = 16 << 10
	maxBulkBytes = 2 << 20
	// A call is sent again after callTimeout, not counting the time that it takes the
	// store to get to it. Copies of calls that merely stand in line would multiply an
	// overload in a way that the stock client, which waits maxCallTimeout, does not.
	callTimeout    = 3 * time.Second
	maxCallTimeout = 30 * time.Second
	connectTimeout = 2 * time.Second
	// A store is tried again after reconnectPause, and then ever less often. A lost zone is over a hundred stores.
	reconnectPause, maxReconnectPause = 50 * time.Millisecond, 500 * time.Millisecond
)

// A link is the one stream to a store.
type link struct {
	store uint64
	// outbox is nil while the store is down or silent.
	outbox   chan *tikvpb.BatchCommandsRequest
	hangUp   context.CancelFunc
	check    func() // Asks for a sign of life, and waits for it.
	checking bool

	queue []*call
	// refused holds the calls that are sent again after a refusal. They get the room that
	// the others leave. The generator stands for many clients, and in life one
	// client's commit does not wait in a queue behind another client's retries.
	refused   []*call
	bulk      []*call // Large calls that wait for room.
	bulkBytes int     // Of those that have it.
	inFlight  map[uint64]*call
	lastID    uint64
	oldestID  uint64        // No call with a lower id is in flight.
	reachedID uint64        // The highest that the store has answered.
	backlog   time.Duration // How long that answer took.
	flushedAt time.Time
	heardAt   time.Time // Or when the store came to owe an answer, if later.
}

func (l *link) up() bool { return l.outbox != nil }

func (l *link) queued() bool { return len(l.queue)+len(l.refused) > 0 }

func (c *Client) linkTo(store uint64) *link {
	l := c.links[store]
	if l == nil {
		l = &link{store: store, inFlight: map[uint64]*call{}}
		c.links[store] = l
		c.workers.Go(func() {
			for pause := reconnectPause; c.ctx.Err() == nil; pause = min(2*pause, maxReconnectPause) {
				_ = c.converse(l) // However the stream ended, its calls go elsewhere.
				c.locked(func() {
					if l.up() {
						pause = reconnectPause
					}
					c.linkBroke(l)
				})
				sleep.For(c.ctx, pause)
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
	if !l.queued() {
		c.unsent = append(c.unsent, l)
	}
	if call.busy > 0 && call.kind == prewrite {
		l.refused = append(l.refused, call)
	} else {
		l.queue = append(l.queue, call)
	}
	l.bulkBytes += call.bulkBytes()
}

// land takes a call out of flight, and lets large ones take its room.
func (c *Client) land(l *link, id uint64) {
	call := l.inFlight[id]
	delete(l.inFlight, id)
	l.bulkBytes -= call.bulkBytes()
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
				l.queue = c.post(l, l.queue)
			}
			if len(l.refused) > 0 && len(l.outbox) < cap(l.outbox)/2 {
				l.refused = c.post(l, l.refused)
			}
		}
		if l.queued() {
			waiting = append(waiting, l)
		}
	}
	c.unsent = waiting
}

// post sends one message's worth of calls from a queue, and returns what is left of it.
func (c *Client) post(l *link, queue []*call) []*call {
	if len(l.inFlight) == 0 {
		l.heardAt, l.backlog = c.now, 0
	}
	room := min(len(queue), maxMessageCalls)
	m := &tikvpb.BatchCommandsRequest{
		Requests:   make([]*tikvpb.BatchCommandsRequest_Request, 0, room),
		RequestIds: make([]uint64, 0, room),
	}
	taken := 0
	for size := 0; taken < room && size < maxMessageBytes; taken++ {
		call := queue[taken]
		// A scout or a large call goes even when overdue, since other calls wait for its answer.
		if call.kind == prewrite && !call.scout && call.bulkBytes() == 0 && call.txn.overdue(c.now) {
			c.after(0, func() { c.giveUp(call) })
			continue
		}
		size += call.bytes
		l.lastID++
		l.inFlight[l.lastID], call.sentAt = call, c.now
		m.Requests, m.RequestIds = append(m.Requests, call.request(c.now)), append(m.RequestIds, l.lastID)
	}
	if len(m.Requests) > 0 {
		l.flushedAt = c.now
		c.messages++
		l.outbox <- m
	}
	clear(queue[:taken])
	if taken == len(queue) {
		return queue[:0]
	}
	return queue[taken:]
}

// converse connects to the store and carries its calls until the stream breaks.
func (c *Client) converse(l *link) error {
	ctx, hangUp := context.WithCancel(c.ctx)
	defer hangUp()
	store, err := c.control.Store(ctx, l.store)
	if err != nil {
		return err
	}
	conn, err := pdconn.Dial(store.GetAddress(), c.cfg.TLS)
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
		c.arrive(arrival{l, m})
	}
}

// An arrival is a message from a store.
type arrival struct {
	link    *link
	message *tikvpb.BatchCommandsResponse
}

// arrive has one step handle all the messages that come while it waits for the mutex. If each
// link waited for itself, the mutex would pass from one sleeping goroutine to the next. With a
// hundred links on a busy machine, the client then spends its time waiting to be scheduled.
func (c *Client) arrive(a arrival) {
	c.arrivedMu.Lock()
	c.arrived = append(c.arrived, a)
	first := len(c.arrived) == 1
	c.arrivedMu.Unlock()
	if first {
		c.locked(func() {})
	}
}

func (c *Client) takeArrived() (arrived []arrival) {
	c.arrivedMu.Lock()
	defer c.arrivedMu.Unlock()
	arrived, c.arrived = c.arrived, nil
	return arrived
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
		if id > l.reachedID {
			l.reachedID, l.backlog = id, c.now.Sub(call.sentAt)
		}
		switch a, ok := parseAnswer(m.GetResponses()[i]); {
		case !ok:
			c.unanswered(call)
		case a.misrouted.GetServerIsBusy() != nil:
			c.backOff(call, a.misrouted.GetServerIsBusy())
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
	unsent, inFlight := slices.Concat(l.queue, l.refused, l.bulk), l.inFlight
	l.queue, l.refused, l.bulk, l.bulkBytes, l.inFlight = nil, nil, nil, 0, map[uint64]*call{}
	for _, call := range inFlight {
		c.unanswered(call)
	}
	for _, call := range unsent {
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
		c.takeBackOverdue(l)
	}
}

// takeBackOverdue goes by id, which is the order of sending, so that its cost does not grow with a backlog.
func (c *Client) takeBackOverdue(l *link) {
	for ; l.oldestID <= l.lastID; l.oldestID++ {
		call := l.inFlight[l.oldestID]
		if call == nil {
			continue
		}
		if c.now.Sub(call.sentAt) <= min(callTimeout+l.backlog, maxCallTimeout) {
			return
		}
		c.land(l, l.oldestID)
		c.unanswered(call)
	}
}

func (c *Client) unanswered(call *call) {
	call.lost = true
	c.doubt(call)
}
