package node

import (
	"cmp"
	"container/list"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/rangefeed/rangefeed/internal/certs"
)

// The defaults of Limits.
const (
	DefaultMaxConns         = 16384
	DefaultMaxConsumerConns = 2048

	defaultClientBytes            = 256 << 20
	defaultMaxGreetings           = 4096
	defaultConsumerBytesPerSecond = 1 << 20
	defaultConsumerRequestTimeout = 10 * time.Second
)

// Limits keep one client from crowding out the others. Zero means the default.
// A consumer is known by its certificate, so its limits need TLS.
type Limits struct {
	// MaxConns bounds open connections; the next is turned away. With TLS, nodes
	// and admins are always let in, so that clients cannot cut the cluster apart.
	MaxConns int
	// MaxGreetings bounds connections that have not yet said who they are. The
	// oldest is dropped, so that silent strangers cannot hold the door.
	MaxGreetings int
	// MaxConsumerConns bounds one consumer's connections, and its gRPC calls.
	MaxConsumerConns int
	// A consumer may send ConsumerBytesPerSecond over all its connections, and
	// must finish a gRPC request within ConsumerRequestTimeout. Together these
	// bound what its requests make us hold, which gRPC's one limit on messages
	// cannot: that must admit a writer's largest batch.
	ConsumerBytesPerSecond int
	ConsumerRequestTimeout time.Duration
	// ClientBytes bounds the memory in all clients' calls, requests and unsent replies,
	// on a control or capture node. See memory.go.
	ClientBytes int64
}

// A door counts who is inside.
type door struct {
	Limits
	// chargesClients is false on a store. dropped is told of each connection that is
	// closed for what it made the node hold.
	chargesClients bool
	dropped        func(c *conn, why string)
	clientBytes    atomic.Int64

	mu        sync.Mutex
	greetings list.List // Of net.Conn, oldest first.
	conns     map[*conn]struct{}
	// accounts outlive their connections, or reconnecting would refill the
	// upload budget. There are no more of them than signed certificates.
	accounts map[string]*account
}

// An account is what one consumer is using.
type account struct {
	conns  int // Guarded by door.mu.
	calls  atomic.Int64
	upload *rate.Limiter
}

func newDoor(l Limits) *door {
	return &door{conns: map[*conn]struct{}{}, accounts: map[string]*account{}, Limits: Limits{
		MaxConns:               cmp.Or(l.MaxConns, DefaultMaxConns),
		ClientBytes:            cmp.Or(l.ClientBytes, defaultClientBytes),
		MaxGreetings:           cmp.Or(l.MaxGreetings, defaultMaxGreetings),
		MaxConsumerConns:       cmp.Or(l.MaxConsumerConns, DefaultMaxConsumerConns),
		ConsumerBytesPerSecond: cmp.Or(l.ConsumerBytesPerSecond, defaultConsumerBytesPerSecond),
		ConsumerRequestTimeout: cmp.Or(l.ConsumerRequestTimeout, defaultConsumerRequestTimeout),
	}}
}

// greeting counts raw as a stranger until done is called.
func (d *door) greeting(raw net.Conn) (done func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.greetings.Len() >= d.MaxGreetings {
		d.greetings.Remove(d.greetings.Front()).(net.Conn).Close()
	}
	e := d.greetings.PushBack(raw)
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.greetings.Remove(e)
	}
}

// admit counts c until it is closed, or says why there is no room.
func (d *door) admit(c *conn) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	role := c.caller.Role
	if len(d.conns) >= d.MaxConns && role != certs.Node && role != certs.Admin {
		return fmt.Errorf("this node has its limit of %d connections (--max-connections): try another", d.MaxConns)
	}
	if role == certs.Consumer {
		c.account = d.accounts[c.caller.Name]
		if c.account == nil {
			c.account = &account{upload: rate.NewLimiter(rate.Limit(d.ConsumerBytesPerSecond), d.ConsumerBytesPerSecond)}
			d.accounts[c.caller.Name] = c.account
		}
		if c.account.conns >= d.MaxConsumerConns {
			return fmt.Errorf("%s has its limit of %d connections (--max-consumer-connections): close some", c.caller, d.MaxConsumerConns)
		}
		c.account.conns++
	}
	d.conns[c] = struct{}{}
	if d.chargesClients && role != certs.Node && role != certs.Admin {
		c.tab.open.Store(true)
		if c.isGRPC() {
			c.uploads = newUploadMeter()
		}
	}

	// TLS checks a certificate once, and a feed may stay open for months.
	var expiry *time.Timer
	if !c.expires.IsZero() {
		expiry = time.AfterFunc(time.Until(c.expires), func() { c.Conn.Close() })
	}
	c.leave = sync.OnceFunc(func() {
		if expiry != nil {
			expiry.Stop()
		}
		c.closeTab()
		d.mu.Lock()
		defer d.mu.Unlock()
		if delete(d.conns, c); c.account != nil {
			c.account.conns--
		}
	})
	return nil
}

func (d *door) open() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.conns)
}

// hangUp breaks every connection. Their servers then close them.
func (d *door) hangUp() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for c := range d.conns {
		c.raw.Close()
	}
}
