// Package committer takes the parts of sequenced transactions to the leaders of their ranges, as internal/commitcall/doc.go specifies.
// It is the engine beneath client/kv.
//
// Requests are state machines under one mutex, and have no goroutines or timers of their own. Each store has one connection.
//
// # Trouble makes no more traffic
//
//   - A transaction is not sent while one of its ranges has no known leader. One probe for each such range looks for it.
//   - A request is sent again only if its connection has broken, or another store has turned out to lead.
//   - Silence is counted in this process's own sweeps. So a writer that is starved of CPU does not take its stores for dead.
//   - Look-ups that teach nothing are paced.
package committer

import (
	"context"
	"crypto/tls"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/rangefeed/rangefeed/internal/commitcall"
	"github.com/rangefeed/rangefeed/internal/pdconn"
)

// Config says how to reach the cluster.
type Config struct {
	Control *pdconn.Conn
	// TLS is called for each new connection, and is nil for plain text.
	TLS func() (*tls.Config, error)
	// OwnerTag and OwnerSource go into each request's context. See package agent.
	OwnerTag    []byte
	OwnerSource string
	// Linger is the least time between two messages to a store that has yet to answer the first.
	Linger time.Duration
	// Fallback takes a request to a store that lacks the commit call. After an error the request may have had its effect.
	Fallback func(ctx context.Context, address string, kind commitcall.Kind, body []byte) (Reply, error)
}

// A Reply is a store's answer to one request.
type Reply struct {
	Outcome commitcall.Outcome
	Body    []byte
}

// A Client is safe for concurrent use.
type Client struct {
	cfg     Config
	ctx     context.Context //nolint:containedctx // Connections and look-ups are started from steps, and end with the client.
	stop    context.CancelFunc
	workers sync.WaitGroup

	lookUpTurns chan struct{}
	futile      *rate.Limiter // Of look-ups for ranges that are known.

	dueMu      sync.Mutex
	due, spent []func()

	mu          sync.Mutex
	now         time.Time // When the mutex was taken.
	routes      routeTable
	scanRanges  int       // How many the next look-up asks for.
	scanAgainAt time.Time // Until then they ask for one.
	links       map[uint64]*link
	unsent      []*link // Those with queued calls.
	lingering   *time.Timer
	lingers     bool
	sweeping    bool
	detour      func(address string) string
	stats       Stats
	frames      []byte
	written     []*conn // Those that the step has given something to send.
}

// Stats are what a client has counted.
type Stats struct {
	// Messages counts writes to stores, and reads from them.
	Messages uint64
	// Fault is set if stores have ever answered in a way that the protocol forbids.
	Fault error
}

// New returns a client, which connects to each store when it first needs it.
func New(cfg Config) *Client {
	c := &Client{
		cfg: cfg, routes: newRouteTable(), links: map[uint64]*link{}, scanRanges: firstScanRanges,
		detour:      func(address string) string { return address },
		lookUpTurns: make(chan struct{}, maxLookUps), futile: rate.NewLimiter(futilePerSecond, futilePerSecond),
	}
	c.ctx, c.stop = context.WithCancel(context.Background())
	c.lingering = time.AfterFunc(time.Hour, func() { c.do(func() { c.lingers = false }) })
	c.lingering.Stop()
	return c
}

// Close ends the connections. Attempts that are under way end as if their contexts had.
func (c *Client) Close() {
	c.await(c.stop)
	c.workers.Wait()
}

// Stats returns the counts so far.
func (c *Client) Stats() (s Stats) {
	c.await(func() { s = c.stats })
	return s
}

// Detour has the commit call reach each store at another address. It is for tests, and must come before any attempt.
func (c *Client) Detour(to func(address string) string) { c.await(func() { c.detour = to }) }

// do has f run as a step, and then sends what is due. One goroutine runs all the steps that come while it waits for the mutex.
// If each waited for itself, the mutex would pass from one sleeping goroutine to the next, and a busy process would spend its time on that.
func (c *Client) do(f func()) {
	c.dueMu.Lock()
	c.due = append(c.due, f)
	first := len(c.due) == 1
	c.dueMu.Unlock()
	if !first {
		return
	}
	for _, to := range c.runSteps() {
		c.drain(to, false)
	}
}

func (c *Client) runSteps() (written []*conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.dueMu.Lock()
	steps := c.due
	c.due = c.spent
	c.dueMu.Unlock()
	c.now = time.Now()
	for _, step := range steps {
		step()
	}
	clear(steps)
	c.spent = steps[:0]
	c.flushLinks()
	written, c.written = c.written, nil
	return written
}

// await is do, and returns once f has run.
func (c *Client) await(f func()) {
	done := make(chan struct{})
	c.do(func() {
		f()
		close(done)
	})
	<-done
}

// after runs a step later, unless the client is closed by then.
func (c *Client) after(d time.Duration, step func()) {
	time.AfterFunc(d, func() {
		if c.ctx.Err() == nil {
			c.do(step)
		}
	})
}

// spawn starts a goroutine from a step, unless the client is closed.
func (c *Client) spawn(f func()) {
	if c.ctx.Err() == nil {
		c.workers.Go(f)
	}
}

// backOff returns the pause after so many tries.
func backOff(tries int, limit time.Duration) time.Duration {
	const first = 2 * time.Millisecond
	return min(first<<min(tries, 16), limit)
}
