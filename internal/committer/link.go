package committer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/commitcall"
)

const (
	// maxMessageBytes is about the most that is written at once. What waits behind that can still be withdrawn.
	maxMessageBytes = 256 << 10
	// A ping follows so many bytes, so that a narrow link shows progress.
	pingBytes = 16 << 10

	sweepInterval = 50 * time.Millisecond
	// A store that owes answers and sends nothing is pinged after pingSweeps, and counts as silent after silentSweeps. Its connection is
	// ended after hangUpSweeps. The last two grow with its distance, and by one for each bytesPerSweep of the largest call that it has yet to answer.
	// The sum of its calls does not count, since that grows fastest when the store is frozen.
	pingSweeps, silentSweeps, hangUpSweeps, bytesPerSweep = 4, 11, 40, 3 << 10
	// A store that answers pings may be cut off from its peers. So after each suspectSweeps for which it has had a call, its lead is
	// checked. After resendSweeps the call is sent again all the same.
	suspectSweeps, resendSweeps = 40, 600

	maxRedialPause = 400 * time.Millisecond
	// fallBackFor is how long a store that lacked the commit call is taken to lack it.
	fallBackFor = 10 * time.Second
)

// A link is the way to one store.
type link struct {
	client *Client
	store  uint64
	// conn is nil unless it is connected. oldAddress is set in its place if the store lacks the commit call.
	conn       *conn
	oldAddress string
	dialling   bool
	dialAt     time.Time // The earliest for the next.
	failures   int
	// silent says that calls should go elsewhere, until the store is heard.
	silent   bool
	obstacle string

	queue     []*call
	inFlight  map[uint64]*call
	lastID    uint64
	flushedAt time.Time
	quiet     int // Sweeps since it was last heard, while it owed answers.
	farSweeps int
	sweeps    int
}

func (c *Client) linkTo(store uint64) *link {
	l := c.links[store]
	if l == nil {
		l = &link{client: c, store: store, inFlight: map[uint64]*call{}}
		c.links[store] = l
	}
	return l
}

// usable reports whether calls should be queued on l, and connects it if that is due. Its first connection is waited for.
func (l *link) usable() bool {
	if c := l.client; l.conn == nil && !l.dialling && !c.now.Before(l.dialAt) {
		l.dialling = true
		detour := c.detour
		c.spawn(func() { c.converse(l, detour) })
	}
	return !l.silent
}

func (l *link) fallsBack() bool { return l.oldAddress != "" }

func (l *link) hangUp() {
	if l.conn != nil {
		l.conn.close()
	}
	l.forgetAddress()
}

func (l *link) forgetAddress() {
	if l.fallsBack() {
		l.dialAt = time.Time{}
	}
}

// send queues a call for the presumed leader of its route.
func (c *Client) send(call *call) {
	l := c.linkTo(call.route.peer.GetStoreId())
	if len(l.queue) == 0 {
		c.unsent = append(c.unsent, l)
	}
	call.link, call.peer, l.queue = l, call.route.peer, append(l.queue, call)
	if !c.sweeping {
		c.sweeping = true
		c.after(sweepInterval, c.sweep)
	}
}

// land takes a call out of flight.
func (l *link) land(call *call) {
	delete(l.inFlight, call.id)
	call.link, call.id = nil, 0
}

func (c *Client) flushLinks() {
	lingers := false
	c.unsent = slices.DeleteFunc(c.unsent, func(l *link) bool {
		if len(l.inFlight) > 0 && c.now.Sub(l.flushedAt) < c.cfg.Linger {
			lingers = true
			return len(l.queue) == 0
		}
		for len(l.queue) > 0 && (l.fallsBack() || l.conn != nil && l.conn.hasRoom()) {
			c.post(l)
		}
		return len(l.queue) == 0
	})
	if lingers && !c.lingers {
		c.lingers = true
		c.lingering.Reset(c.cfg.Linger)
	}
}

// post sends one message's worth of l's queue.
func (c *Client) post(l *link) {
	b, taken, sincePing := c.frames[:0], 0, 0
	for ; taken < len(l.queue) && len(b) < maxMessageBytes; taken++ {
		call := l.queue[taken]
		if call.ended {
			call.link = nil
			continue
		}
		l.lastID++
		at, kind := len(b), commitcall.Part
		kind, b = call.errand.request(commitcall.BeginFrame(b, l.lastID, kind), c.contextOf(call))
		const bodyAt = commitcall.LengthBytes + commitcall.HeadBytes
		b[at+bodyAt-1] = byte(kind)
		commitcall.EndFrame(b[at:])
		l.inFlight[l.lastID], call.id, call.bytes, call.sweeps = call, l.lastID, len(b)-at, 0
		sincePing += call.bytes
		if l.fallsBack() {
			c.fallBack(l, call.id, kind, bytes.Clone(b[at+bodyAt:]))
			b = b[:at]
		} else if sincePing >= pingBytes {
			b, sincePing = appendPing(b), 0
		}
	}
	l.queue = slices.Delete(l.queue, 0, taken)
	if c.frames = b; len(b) > 0 {
		l.flushedAt = c.now
		c.write(l.conn, b)
	}
}

// appendPing gives it an id that no call has.
func appendPing(b []byte) []byte {
	at := len(b)
	b = commitcall.BeginFrame(b, 0, commitcall.Ping)
	commitcall.EndFrame(b[at:])
	return b
}

func (c *Client) fallBack(l *link, id uint64, kind commitcall.Kind, body []byte) {
	address := l.oldAddress
	c.spawn(func() {
		reply, err := c.cfg.Fallback(c.ctx, address, kind, body)
		c.do(func() {
			if err == nil {
				c.received(l, id, reply)
			} else if call := l.inFlight[id]; call != nil {
				l.forgetAddress()
				c.watch(call, err.Error())
				c.unanswered(call)
			}
		})
	})
}

func (c *Client) received(l *link, id uint64, reply Reply) {
	if call := l.inFlight[id]; call != nil { // Or else another copy has been sent.
		l.land(call)
		call.parked = nil
		call.errand.answered(c, reply)
	}
}

// converse connects to l's store, and reads its replies until the connection ends.
func (c *Client) converse(l *link, detour func(string) string) {
	began := time.Now()
	var connected *conn
	store, err := c.cfg.Control.Store(c.ctx, l.store)
	if err == nil {
		began = time.Now()
		connected, err = c.dial(detour(store.GetAddress()))
	}
	took := time.Since(began)
	switch {
	case errors.Is(err, errNoCall):
		c.do(func() {
			l.dialling, l.silent, l.oldAddress, l.dialAt = false, false, store.GetAddress(), c.now.Add(fallBackFor)
		})
		return
	case err == nil:
		defer context.AfterFunc(c.ctx, connected.close)()
		c.do(func() {
			l.dialling, l.silent, l.oldAddress, l.conn, l.obstacle = false, false, "", connected, ""
			l.quiet, l.failures, l.farSweeps = 0, 0, int(took/sweepInterval)
		})
		err = c.readReplies(l, connected)
		connected.close()
	}
	c.do(func() { c.broke(l, fmt.Sprintf("store %d at %s: %v", l.store, store.GetAddress(), err)) })
}

// broke sends the calls of a link elsewhere, whose connection has ended or could not be made.
func (c *Client) broke(l *link, obstacle string) {
	wasConnected := l.conn != nil
	l.conn, l.dialling, l.oldAddress, l.dialAt = nil, false, "", c.now.Add(backOff(l.failures+3, maxRedialPause))
	l.failures++
	c.fellSilent(l, obstacle)
	for _, call := range l.inFlight {
		if wasConnected { // Calls that have fallen back get answers of their own.
			c.unanswered(call)
		}
	}
}

func (c *Client) fellSilent(l *link, obstacle string) {
	queue := l.queue
	l.silent, l.obstacle, l.queue = true, obstacle, nil
	c.unsent = slices.DeleteFunc(c.unsent, func(other *link) bool { return other == l })
	for _, call := range queue {
		call.link, call.obstacle = nil, obstacle
		c.dispatch(call)
	}
	for _, call := range l.inFlight {
		c.watch(call, obstacle)
	}
}

// sweep looks for stores that have fallen silent, and for calls that a store sits on. It runs while any call is under way.
func (c *Client) sweep() {
	var active []*link
	for _, l := range c.links {
		if len(l.inFlight)+len(l.queue) > 0 || l.conn != nil && l.silent {
			active = append(active, l)
		} else {
			l.quiet = 0
		}
	}
	if c.sweeping = len(active) > 0; c.sweeping {
		c.after(sweepInterval, c.sweep)
	}
	for _, l := range active {
		if !l.fallsBack() {
			c.checkSilence(l)
		}
		c.checkCalls(l)
	}
}

func (c *Client) checkSilence(l *link) {
	if l.quiet++; l.conn != nil && l.conn.heard.Swap(false) {
		l.quiet, l.silent, l.obstacle = 0, false, ""
	}
	allowance := l.farSweeps
	if l.quiet > silentSweeps {
		for _, call := range l.inFlight {
			allowance = max(allowance, l.farSweeps+call.bytes/bytesPerSweep)
		}
	}
	switch {
	case l.quiet == pingSweeps && l.conn != nil:
		c.write(l.conn, appendPing(nil))
	case l.quiet > silentSweeps+allowance && !l.silent:
		c.fellSilent(l, fmt.Sprintf("store %d has fallen silent", l.store))
	case l.quiet > hangUpSweeps+2*allowance:
		l.hangUp()
	}
}

// checkCalls goes through all calls in only a few of the sweeps, so that its cost is small however many there are.
func (c *Client) checkCalls(l *link) {
	const every = 10
	if l.sweeps++; l.sweeps%every != 0 {
		return
	}
	for _, call := range l.inFlight {
		switch call.sweeps += every; {
		case call.sweeps > resendSweeps:
			c.unanswered(call)
		case call.sweeps%suspectSweeps == 0:
			c.watch(call, fmt.Sprintf("store %d has not answered in time", l.store))
		}
	}
}
