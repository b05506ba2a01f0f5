package serve

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	// renewAfter is the age at which a lease that is in use is renewed, so that no feed has to wait for it.
	renewAfter = timeline.Lease / 5
	// maxQuestions may be under way, so that leases follow each other without a gap however long each answer takes.
	// Beyond eagerQuestions they are as far apart as that allows.
	eagerQuestions, maxQuestions = 4, 10
	// noteEvery is the grain of waitingChanges.
	noteEvery = renewAfter / 2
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

	mu         sync.Mutex
	askedAt    time.Time
	answeredAt time.Time // Of that question.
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
	return l.awaitFor(ctx, since, nil, nil)
}

// awaitFor is await for a feed's batch, whose highest timestamp reach returns. A batch that the feed could have
// had in hand earlier counts from then, for as long as control keeps answering.
func (l *lease) awaitFor(ctx context.Context, since time.Time, w *waitingChanges, reach func() timestamp.TS) error {
	began := time.Now()
	var had time.Time
	for {
		l.mu.Lock()
		if l.ctx.Err() != nil {
			l.mu.Unlock()
			return errControlUnreachable
		}
		covers := func(inHand time.Time) bool {
			return !l.askedAt.Before(since) && !l.askedAt.Before(inHand.Add(-timeline.Lease))
		}
		held := covers(began)
		heldLate := !had.IsZero() && covers(had) && time.Since(l.answeredAt) <= timeline.Lease
		spacing := renewAfter
		if l.questions >= eagerQuestions {
			spacing = timeline.Lease - renewAfter
		}
		if !held && l.questions == 0 || time.Since(l.questionAt) >= spacing && l.questions < maxQuestions {
			l.questions, l.questionAt = l.questions+1, time.Now()
			l.tasks.Go(l.renew)
		}
		ended := l.ended
		l.mu.Unlock()
		if held || heldLate {
			return nil
		}
		var again <-chan time.Time
		if w != nil {
			if w.note(l.timeout); had.IsZero() {
				had = w.since(reach(), began)
				continue
			}
			again = time.After(noteEvery)
		}
		select {
		case <-ended:
		case <-again:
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

// delay returns how long the latest question took to be answered.
func (l *lease) delay() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.answeredAt.Sub(l.askedAt)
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
		l.askedAt, l.answeredAt = askedAt, time.Now()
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
		case time.Since(u.began) > 2*(timeline.Lease+l.delay()): // Half of it still outlasts an answer.
			u.portion /= 2
		}
		u.lastBegan, u.began, u.bytes = u.began, time.Now(), 0
	}
	u.bytes += bytes
	return u.lastBegan
}

// waitingChanges is how far the node had a feed's keys at each moment at which the feed was without a lease.
// If control takes longer than a lease to answer, each batch would otherwise wait for an answer of its own.
// The feed could read ahead instead, and send all that it then holds once the answer comes. This has the same effect, and leaves the changes in the log.
// Any that have to be read from the stores after all are of the same timeline, since a store answers no caller of another.
type waitingChanges struct {
	checkpoint func() timestamp.TS
	notes      []waitingNote // Oldest first.
}

type waitingNote struct {
	at         time.Time
	checkpoint timestamp.TS
}

// note forgets the notes that are older than the slowest answer.
func (w *waitingChanges) note(slowest time.Duration) {
	if n := len(w.notes); n == 0 || time.Since(w.notes[n-1].at) >= noteEvery {
		checkpoint := w.checkpoint()
		w.notes = slices.DeleteFunc(w.notes, func(n waitingNote) bool { return time.Since(n.at) > slowest })
		w.notes = append(w.notes, waitingNote{time.Now(), checkpoint})
	}
}

// since returns when the node was first seen to have everything up to ts, if that was before inHand.
func (w *waitingChanges) since(ts timestamp.TS, inHand time.Time) time.Time {
	if i := slices.IndexFunc(w.notes, func(n waitingNote) bool { return n.checkpoint >= ts }); i >= 0 && w.notes[i].at.Before(inHand) {
		return w.notes[i].at
	}
	return inHand
}

// confirmBatch is confirm for one of the feed's batches.
func (f *feed) confirmBatch(ctx context.Context, b client.Batch, since time.Time) error {
	err := f.lease.awaitFor(ctx, since, &f.waiting, func() (highest timestamp.TS) {
		if b.Checkpoint != nil {
			highest = b.Checkpoint.TS
		}
		for _, block := range [...]change.Block{b.Rows, b.Changes} {
			for r := range block.Records() {
				highest = max(highest, r.TS())
			}
		}
		return highest
	})
	if err == nil {
		_, err = f.viewFor(&f.req)
	}
	return err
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
