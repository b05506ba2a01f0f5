package client

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// ackRest follows each acknowledgement, since that is a durable write on control.
	ackRest = time.Second
	// closePatience is how long closing a Reader waits for its last acknowledgement.
	closePatience = 5 * time.Second
)

// An acker sends a Reader's acknowledgements in the background: one at a time, and only the latest.
type acker struct {
	wanted, hurried chan struct{}
	stop            context.CancelFunc
	stopped         chan struct{}

	mu      sync.Mutex
	waiting *pb.FeedAckRequest
	settled chan struct{} // Closed once none is waiting or under way. It is nil from then on.
	err     error         // A failure that the Reader has yet to be told of.
}

func (c *Client) startAcker() *acker {
	ctx, stop := context.WithCancel(c.open)
	a := &acker{wanted: make(chan struct{}, 1), hurried: make(chan struct{}, 1), stop: stop, stopped: make(chan struct{})}
	go func() {
		defer close(a.stopped)
		for awaitOrEnd(ctx, a.wanted, nil) {
			a.sendLatest(ctx, c)
			awaitOrEnd(ctx, a.hurried, time.After(ackRest))
		}
	}()
	return a
}

func awaitOrEnd(ctx context.Context, signal <-chan struct{}, timeout <-chan time.Time) bool {
	select {
	case <-signal:
	case <-timeout:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func raise(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

func (a *acker) sendLatest(ctx context.Context, c *Client) {
	a.mu.Lock()
	req := a.waiting
	a.waiting = nil
	a.mu.Unlock()
	if req == nil {
		return
	}
	err := c.sendAck(ctx, req)
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.err = cmp.Or(err, a.err); a.waiting == nil {
		close(a.settled)
		a.settled = nil
	}
}

// put replaces any acknowledgement that is still waiting. It returns the failure of an earlier one.
func (a *acker) put(req *pb.FeedAckRequest) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if err := a.err; err != nil || req == nil {
		a.err = nil
		return err
	}
	if a.waiting = req; a.settled == nil {
		a.settled = make(chan struct{})
	}
	raise(a.wanted)
	return nil
}

// flush returns once the cluster has the latest acknowledgement.
func (a *acker) flush(ctx context.Context) error {
	if err := a.settle(ctx); err != nil {
		return err
	}
	return a.put(nil)
}

// settle returns once the latest acknowledgement has been answered.
func (a *acker) settle(ctx context.Context) error {
	a.mu.Lock()
	settled := a.settled
	if a.waiting != nil {
		raise(a.hurried)
	}
	a.mu.Unlock()
	if settled == nil {
		return nil
	}
	select {
	case <-settled:
		return nil
	case <-a.stopped:
		return ErrClosed
	case <-ctx.Done():
		return causeOf(ctx)
	}
}

// close sends the last acknowledgement, unless that takes too long.
func (a *acker) close() error {
	ctx, cancel := context.WithTimeout(context.Background(), closePatience)
	defer cancel()
	err := a.flush(ctx)
	a.stop()
	<-a.stopped
	return err
}
