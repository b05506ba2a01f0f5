package serve

import (
	"context"
	"sync"
	"time"

	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timeline"
)

const (
	// renewAfter is the age at which a lease that is in use is renewed, so that no feed has to wait for it.
	renewAfter = timeline.Lease / 5
	// maxLeaseBytes is how much a feed sends before it needs a new lease, about what its socket holds.
	maxLeaseBytes = 4 << 20
)

// A lease is the node's latest word from a quorum of control. The node's view has every timeline that had
// begun when that was asked for. All feeds share it, so control is asked one question at a time.
type lease struct {
	control Control
	timeout time.Duration
	ctx     context.Context
	stop    context.CancelFunc
	tasks   sync.WaitGroup

	mu      sync.Mutex
	askedAt time.Time
	renewal chan struct{} // Nil unless a question is under way, at whose end it is closed.
}

func newLease(control Control, timeout time.Duration) *lease {
	l := &lease{control: control, timeout: timeout}
	l.ctx, l.stop = context.WithCancel(context.Background())
	return l
}

// close may overlap a call of await, since a node does not wait for a stalled reader's handler.
func (l *lease) close() {
	l.mu.Lock()
	l.stop()
	l.mu.Unlock()
	l.tasks.Wait()
}

// await returns once control has answered a question that was asked at or after since.
func (l *lease) await(ctx context.Context, since time.Time) error {
	for {
		l.mu.Lock()
		if l.ctx.Err() != nil {
			l.mu.Unlock()
			return errControlUnreachable
		}
		held := !l.askedAt.Before(since)
		if l.renewal == nil && (!held || time.Since(l.askedAt) > renewAfter) {
			l.renewal = make(chan struct{})
			l.tasks.Go(l.renew)
		}
		renewal := l.renewal
		l.mu.Unlock()
		if held {
			return nil
		}
		select {
		case <-renewal:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (l *lease) renew() {
	ctx, cancel := context.WithTimeout(l.ctx, l.timeout)
	defer cancel()
	askedAt := time.Now()
	_, err := l.control.Horizon(ctx)
	if err != nil {
		sleep.For(l.ctx, timelinePoll)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if err == nil {
		l.askedAt = askedAt
	}
	close(l.renewal)
	l.renewal = nil
}

// confirm waits until r's timeline is known to have been current a moment ago, and no earlier than since.
// No store that was restored has served by then.
func (s *Server) confirm(ctx context.Context, r *request, since time.Time) error {
	if oldest := time.Now().Add(-timeline.Lease); since.Before(oldest) {
		since = oldest
	}
	if err := s.lease.await(ctx, since); err != nil {
		return err
	}
	_, err := s.viewFor(r)
	return err
}
