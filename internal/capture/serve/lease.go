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
	// maxQuestions may be under way, so that a lease outlasts answers that take most of its time.
	maxQuestions = 4
	// A feed needs a new lease after two portions, which at first are about what its socket holds.
	minPortion, maxPortion = 2 << 20, 128 << 20
)

// A lease is the node's latest word from a quorum of control. The node's view has every timeline that had
// begun when that was asked for. All feeds share it, so control is asked only a few questions at a time.
type lease struct {
	control Control
	timeout time.Duration
	ctx     context.Context
	stop    context.CancelFunc
	tasks   sync.WaitGroup

	mu      sync.Mutex
	askedAt time.Time
	// questions are under way, the latest since questionAt. ended is closed, and replaced, when one ends.
	questions  int
	questionAt time.Time
	ended      chan struct{}
}

func newLease(control Control, timeout time.Duration) *lease {
	l := &lease{control: control, timeout: timeout, ended: make(chan struct{})}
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

// await returns once control has answered a question that was asked at or after since, and at most [timeline.Lease] before the call.
func (l *lease) await(ctx context.Context, since time.Time) error {
	if oldest := time.Now().Add(-timeline.Lease); since.Before(oldest) {
		since = oldest
	}
	for {
		l.mu.Lock()
		if l.ctx.Err() != nil {
			l.mu.Unlock()
			return errControlUnreachable
		}
		held := !l.askedAt.Before(since)
		if !held && l.questions == 0 || time.Since(l.questionAt) > renewAfter && l.questions < maxQuestions {
			l.questions, l.questionAt = l.questions+1, time.Now()
			l.tasks.Go(l.renew)
		}
		ended := l.ended
		l.mu.Unlock()
		if held {
			return nil
		}
		select {
		case <-ended:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// answered reports whether control has answered a question that was asked at or after since.
func (l *lease) answered(since time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !l.askedAt.Before(since)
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
	if err == nil && askedAt.After(l.askedAt) {
		l.askedAt = askedAt
	}
	close(l.ended)
	l.questions, l.ended = l.questions-1, make(chan struct{})
}

// A leaseUse counts what one feed has sent, in portions. A question that was asked during one portion serves for the next.
// The portion doubles when the feed has sent it before the answer came, so a slow control does not slow a feed for long.
// Only sending makes it grow, so a feed whose reader has stalled gains nothing from a slow answer.
type leaseUse struct {
	lastBegan, began time.Time
	bytes, portion   int
}

// spend counts bytes that are about to be sent, and returns the time after which their lease must have been asked for.
func (u *leaseUse) spend(bytes int, l *lease) time.Time {
	if u.portion = min(max(u.portion, minPortion), maxPortion); u.bytes >= u.portion {
		switch {
		case !l.answered(u.began):
			u.portion *= 2
		case time.Since(u.began) > 2*timeline.Lease:
			u.portion /= 2
		}
		u.lastBegan, u.began, u.bytes = u.began, time.Now(), 0
	}
	u.bytes += bytes
	return u.lastBegan
}

// confirm waits until r's timeline is known to have been current a moment ago, and no earlier than since.
// No store that was restored has served by then.
func (s *Server) confirm(ctx context.Context, r *request, since time.Time) error {
	if err := s.lease.await(ctx, since); err != nil {
		return err
	}
	_, err := s.viewFor(r)
	return err
}
