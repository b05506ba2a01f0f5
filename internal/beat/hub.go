package beat

import (
	"context"
	"sync"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// Config is what a Hub needs.
type Config struct {
	// Take returns a new timestamp. It must fail at once unless this node is the oracle.
	Take func(context.Context) (*pb.TimestampsResponse, error)
	// Stores returns the size of the cluster.
	Stores func() int
}

// A Hub makes beats by a [Schedule], and gives each to all who wait for it. It is safe for
// concurrent use, and works while Run does.
type Hub struct {
	cfg    Config
	began  time.Time
	sooner chan struct{} // The next beat has been brought forward.

	mu       sync.Mutex
	schedule Schedule
	next     *Ticket
	latest   timestamp.TS
	// needed is the latest beat that followed a client's timestamp, and demanded says that the next will.
	needed   timestamp.TS
	demanded bool
}

// A Ticket is for one beat.
type Ticket struct {
	// Done is closed once Beat or Err is set.
	Done chan struct{}
	Beat *pb.Beat
	Err  error

	oldest timestamp.TS // Among the latest fences of those who wait.
}

func newTicket() *Ticket { return &Ticket{Done: make(chan struct{}), oldest: timestamp.Max} }

// NewHub returns a Hub that is at rest.
func NewHub(cfg Config) *Hub {
	return &Hub{cfg: cfg, began: time.Now(), sooner: make(chan struct{}, 1), next: newTicket()}
}

// Demand is [Schedule.Demand]. Call it once the timestamps have been taken.
func (h *Hub) Demand(count int) {
	h.change(func() {
		h.schedule.Demand(count)
		h.demanded = true
	})
}

// Stamped is [Schedule.Stamped].
func (h *Hub) Stamped(count int) {
	h.change(func() {
		h.schedule.Stamped(count)
		h.demanded = true
	})
}

// Hurry is [Schedule.Hurry]. It takes the store's latest fence, and does nothing if a later beat is on its way there.
// Otherwise each beat that came late to one store would bring all stores another, just when they have least time for it.
func (h *Hub) Hurry(pace pb.Pace, latest timestamp.TS) {
	h.change(func() {
		if latest >= h.latest {
			h.schedule.Hurry(pace)
		}
	})
}

// Next returns a ticket for a beat whose timestamp has yet to be taken. It takes the store's latest fence.
func (h *Hub) Next(latest timestamp.TS) (t *Ticket) {
	h.change(func() {
		t, h.next.oldest = h.next, min(h.next.oldest, latest)
		h.serveLatecomersLocked()
	})
	return t
}

// serveLatecomersLocked repeats a needed beat for a store that asked too late for it, and so holds the checkpoint.
func (h *Hub) serveLatecomersLocked() {
	if h.next.oldest < h.needed && h.schedule.demand == 0 {
		h.schedule.Demand(1)
	}
}

// change runs f under the lock, and wakes Run if that brings the next beat forward.
func (h *Hub) change(f func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	due := h.schedule.Due()
	if f(); h.schedule.Due() < due {
		select {
		case h.sooner <- struct{}{}:
		default:
		}
	}
}

// Run makes beats until ctx ends.
func (h *Hub) Run(ctx context.Context) {
	for {
		h.mu.Lock()
		due := h.schedule.Due()
		h.mu.Unlock()
		select {
		case <-time.After(due - time.Since(h.began)):
			h.beat(ctx)
		case <-h.sooner:
		case <-ctx.Done():
			return
		}
	}
}

func (h *Hub) beat(ctx context.Context) {
	stores := h.cfg.Stores()
	h.mu.Lock()
	t, demanded := h.next, h.demanded
	h.next, h.demanded, h.schedule.Stores = newTicket(), false, stores
	pace, next := h.schedule.Beat(time.Since(h.began))
	h.mu.Unlock()
	defer close(t.Done)

	var taken *pb.TimestampsResponse
	if taken, t.Err = h.cfg.Take(ctx); t.Err != nil {
		return
	}
	t.Beat = &pb.Beat{Timestamp: taken, Pace: pace, NextMicros: uint32(next.Microseconds())}
	h.change(func() {
		if h.latest = timestamp.TS(taken.Last); demanded {
			h.needed = h.latest
			h.serveLatecomersLocked()
		}
	})
}
