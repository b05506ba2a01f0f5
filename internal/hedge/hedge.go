// Package hedge takes timestamps from whichever control node grants them first.
//
// A request goes to the node that is thought to be the oracle. If no timestamp
// comes within a delay, it is hedged: the other nodes are asked too. A failover
// thus costs a caller the election, and no timeout.
//
// Each way of asking is a lane, which has a queue and one stream. The caller
// supplies the protocol of the streams, and chooses the lanes of each request.
//
// # Invariants
//
//   - A request's timestamps were asked for after Take began, and are its own.
//   - A lane has a request at most once at a time. A lane that has failed it gets
//     it again only when the next delay has passed.
package hedge

import (
	"context"
	"sync"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// MaxCount is the most timestamps that a lane gathers into one message.
const MaxCount = 10_000

// A Stream is one protocol's stream to one control node, which answers in order.
type Stream interface {
	// Send asks for count consecutive timestamps.
	Send(count int) error
	// Recv returns the last timestamp granted to the oldest unanswered Send, which asked for count.
	Recv(count int) (last timestamp.TS, err error)
}

// Config describes a Client's lanes, which are numbered from 0.
type Config struct {
	Lanes int
	// MaxQueued bounds each lane's queue. A request that finds it full is offered again after Delay.
	MaxQueued int
	// Open opens a lane's stream, which must end when ctx does.
	Open func(ctx context.Context, lane int) (Stream, error)
	// Failed, if set, is told why a lane's stream failed.
	Failed func(lane int, err error)
	// Delay is how long a request waits before it is hedged, and between hedges.
	Delay time.Duration
	// HedgeOnFailure makes the first hedge follow a failure at once.
	HedgeOnFailure bool
	// Timeout is how long a stream may be silent before it is replaced.
	Timeout time.Duration
}

// A Client is safe for concurrent use, and works while Run does.
type Client struct {
	cfg   Config
	lanes []*lane
}

// New returns a Client that has opened no stream yet.
func New(cfg Config) *Client {
	c := &Client{cfg: cfg}
	for i := range cfg.Lanes {
		c.lanes = append(c.lanes, &lane{cfg: &c.cfg, index: i, queue: make(chan *waiter, cfg.MaxQueued)})
	}
	return c
}

// Run serves the lanes until ctx ends.
func (c *Client) Run(ctx context.Context) {
	var lanes sync.WaitGroup
	for _, l := range c.lanes {
		lanes.Go(func() { l.run(ctx) })
	}
	lanes.Wait()
}

// A Request asks for Count consecutive timestamps.
type Request struct {
	Count int
	// A grant that is not wholly above Floor counts as a failure.
	Floor timestamp.TS
	// Use reports whether to ask a lane: at first, and then at each hedge.
	Use func(lane int, hedging bool) bool
}

// A Grant is the first of a request's timestamps, and the lane that they came by.
type Grant struct {
	First timestamp.TS
	Lane  int
}

// Take returns the first grant that any lane brings. It fails only when ctx ends.
func (c *Client) Take(ctx context.Context, req Request) (Grant, error) {
	w := &waiter{count: req.Count, answers: make(chan Grant, len(c.lanes))}
	defer w.gone.Store(true)
	asked, hedging := make([]bool, len(c.lanes)), false
	offer := func() {
		for i, l := range c.lanes {
			asked[i] = asked[i] || req.Use(i, hedging) && l.enqueue(w)
		}
	}
	offer()
	late := time.NewTicker(c.cfg.Delay)
	defer late.Stop()
	for {
		select {
		case g := <-w.answers:
			if g.First > req.Floor {
				return g, nil
			}
			if c.cfg.HedgeOnFailure && !hedging {
				hedging = true
				offer()
			}
			asked[g.Lane] = false
		case <-late.C:
			hedging = true
			offer()
		case <-ctx.Done():
			return Grant{}, context.Cause(ctx)
		}
	}
}
