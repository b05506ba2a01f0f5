package hedge

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A waiter is a call of Take, in the queues of one or more lanes.
type waiter struct {
	count   int
	answers chan Grant  // Has room for one from each lane. First is 0 after a failure.
	gone    atomic.Bool // Take has returned.
}

// A batch is the waiters that share one message.
type batch struct {
	waiters []*waiter
	count   int
}

// answer divides the timestamps from first among the waiters, or with 0 fails them all.
func (b batch) answer(lane int, first timestamp.TS) {
	for _, w := range b.waiters {
		w.answers <- Grant{first, lane}
		if first != 0 {
			first += timestamp.TS(w.count)
		}
	}
}

// A lane sends its queue down one stream, which it opens on first use and after a failure.
type lane struct {
	cfg   *Config
	index int
	queue chan *waiter

	// Only run touches these.
	next   *waiter // Taken from the queue, but in no batch yet.
	stream Stream
	cancel context.CancelFunc // Ends the stream.
}

func (l *lane) enqueue(w *waiter) bool {
	select {
	case l.queue <- w:
		return true
	default:
		return false
	}
}

// run keeps one batch in flight. Neither Take nor a Stream depends on that.
func (l *lane) run(ctx context.Context) {
	for {
		b, ok := l.nextBatch(ctx)
		if !ok {
			return
		}
		first, err := l.exchange(ctx, b.count)
		if err != nil {
			l.cancel()
			l.stream = nil
			if l.cfg.Failed != nil {
				l.cfg.Failed(l.index, err)
			}
		}
		b.answer(l.index, first)
	}
}

// nextBatch waits for one waiter, and adds as many queued ones as fit. It reports false if ctx ends first.
func (l *lane) nextBatch(ctx context.Context) (b batch, ok bool) {
	for b.count == 0 || len(l.queue) > 0 {
		if l.next == nil {
			select {
			case l.next = <-l.queue:
			case <-ctx.Done():
				return b, false
			}
		}
		if w := l.next; !w.gone.Load() {
			if b.count > 0 && b.count+w.count > MaxCount {
				break
			}
			b.waiters, b.count = append(b.waiters, w), b.count+w.count
		}
		l.next = nil
	}
	return b, true
}

// exchange returns the first of count timestamps, or 0 and an error.
func (l *lane) exchange(ctx context.Context, count int) (_ timestamp.TS, err error) {
	if l.stream == nil {
		ctx, l.cancel = context.WithCancel(ctx)
	}
	defer time.AfterFunc(l.cfg.Timeout, l.cancel).Stop()
	if l.stream == nil {
		if l.stream, err = l.cfg.Open(ctx, l.index); err != nil {
			return 0, err
		}
	}
	if err := l.stream.Send(count); err != nil {
		return 0, err
	}
	last, err := l.stream.Recv(count)
	if err != nil {
		return 0, err
	}
	if last < timestamp.TS(count) {
		return 0, fmt.Errorf("the oracle's answer %s is not the last of %d timestamps", last, count)
	}
	return last - timestamp.TS(count-1), nil
}
