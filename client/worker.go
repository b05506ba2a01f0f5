package client

import (
	"context"
	"errors"
	"iter"
	"sync/atomic"
	"time"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// maxAbsence is how long a program may take over one batch before it counts as hung, and loses its slots.
const maxAbsence = 5 * time.Minute

// A Worker reads its share of a consumer group's keys, in commit order. Its methods other than Close are for one goroutine at a time.
//
// Its first batch has only an [Assignment], and so has one whenever its slots change. The feed then begins again after the
// last [Worker.Ack] of each slot, whoever made that. So a program that acknowledges every checkpoint gets no change twice,
// unless a worker dies or is cut off.
type Worker struct {
	client  *Client
	member  *Member
	options Options
	open    context.Context
	close   context.CancelFunc
	leftAt  atomic.Pointer[time.Time] // When Next last returned. It is nil during Next.

	portion    portion
	assignment Assignment
	feed       *workerFeed
	waiting    *Batch    // Read, but not yet handed out.
	failure    error     // The feed's. It waits for the lease too, since that of a former epoch's feed means nothing.
	checkpoint Timestamp // The last handed out under this assignment, or 0.
	amid       bool      // Changes have been handed out since.
}

// A workerFeed is opened by a goroutine of its own. A program whose deadlines are shorter than that takes would otherwise never read.
type workerFeed struct {
	abandon context.CancelFunc
	opened  chan struct{} // Closed once the next two are set.
	reader  *Reader
	err     error
}

// WorkerOptions are those of [Options] that a Worker may choose for itself.
type WorkerOptions struct {
	Before   bool
	Interval time.Duration
}

// Join starts a worker of a group, which lasts until ctx ends or it is closed.
func (c *Client) Join(ctx context.Context, g Group, o WorkerOptions) (_ *Worker, err error) {
	w := &Worker{client: c, options: Options{Keys: g.Keys, Before: o.Before, Interval: o.Interval}}
	if _, err := w.options.encode(); err != nil {
		return nil, err
	}
	w.leftAt.Store(new(time.Now()))
	w.open, w.close = context.WithCancel(ctx)
	if w.member, err = c.joinAsMember(ctx, g, w.absent); err != nil {
		w.close()
		return nil, err
	}
	return w, nil
}

func (w *Worker) absent() bool {
	at := w.leftAt.Load()
	return w.open.Err() != nil || at != nil && time.Since(*at) > maxAbsence
}

// Next waits for the next batch, which has no more than the program has lately handled in a few seconds.
// Slots are handed over during this call, once the last batch has ended with a checkpoint.
// If ctx ends first, the Worker stays usable; any other error is final.
func (w *Worker) Next(ctx context.Context) (Batch, error) {
	w.portion.took(time.Since(*w.leftAt.Swap(nil)))
	defer func() { w.leftAt.Store(new(time.Now())) }()
	for {
		s, err := w.member.Standing()
		switch {
		case err != nil:
			return Batch{}, err
		case w.open.Err() != nil:
			return Batch{}, ErrClosed
		case errors.Is(w.failure, ErrUnavailable):
			return Batch{}, w.failure
		case s.Epoch != w.assignment.Epoch:
			w.stopReading()
			w.assignment, w.checkpoint, w.amid = s.Assignment, 0, false
			return Batch{Assignment: new(s.Assignment)}, nil
		case s.Yield && !w.amid && !s.Until.IsZero():
			w.stopReading()
			w.member.Yield(s.Epoch)
		case len(s.Slots) == 0 || !time.Now().Before(s.Until):
			awaitOrEnd(ctx, s.Changed, time.After(pb.GroupReportEvery))
		case w.failure != nil:
			return Batch{}, w.failure
		case w.waiting != nil:
			return w.handOut(), nil
		default:
			w.read(ctx)
		}
		if ctx.Err() != nil {
			return Batch{}, causeOf(ctx)
		}
	}
}

func (w *Worker) handOut() Batch {
	b, rest := w.portion.cut(*w.waiting)
	if w.waiting, w.amid = rest, (w.amid || len(b.Changes) > 0) && b.Checkpoint == nil; b.Checkpoint != nil {
		w.checkpoint = b.Checkpoint.TS
	}
	return b
}

// read waits for a batch, but only briefly, since the group may want something meanwhile.
func (w *Worker) read(ctx context.Context) {
	if w.feed == nil {
		w.feed = w.startReading()
	}
	brief, cancel := context.WithTimeout(ctx, pb.GroupReportEvery/5)
	defer cancel()
	if !awaitOrEnd(brief, w.feed.opened, nil) {
		return
	}
	if w.failure = w.feed.err; w.failure != nil {
		return
	}
	if b, err := w.feed.reader.Next(brief); err == nil {
		w.waiting = &b
	} else if brief.Err() == nil {
		w.failure = err
	}
}

func (w *Worker) startReading() *workerFeed {
	a, o := w.assignment.message, w.options
	o.From, o.Snapshot, o.slots = new(Timestamp(a.GetFrom())), a.GetSnapshot(), a.GetSlots()
	reading, abandon := context.WithCancel(w.open)
	f := &workerFeed{abandon: abandon, opened: make(chan struct{})}
	go func() {
		defer close(f.opened)
		f.reader, f.err = w.client.Read(reading, o)
	}()
	return f
}

func (w *Worker) stopReading() {
	if f := w.feed; f != nil {
		f.abandon()
		if <-f.opened; f.reader != nil {
			f.reader.Close()
		}
	}
	w.feed, w.waiting, w.failure = nil, nil, nil
}

// Batches yields the worker's batches. It yields the reason for ending as its last item.
func (w *Worker) Batches(ctx context.Context) iter.Seq2[Batch, error] {
	return func(yield func(Batch, error) bool) {
		for {
			if b, err := w.Next(ctx); !yield(b, err) || err != nil {
				return
			}
		}
	}
}

// Assignment returns the last that has been handed out.
func (w *Worker) Assignment() Assignment { return w.assignment }

// Ack says that the program is done with everything up to the last checkpoint that it has been given. It does not wait.
func (w *Worker) Ack() { w.member.Done(w.assignment.Epoch, w.checkpoint) }

// Close sends the last Ack, and hands the slots to the other workers. See [Member.Leave].
func (w *Worker) Close() error {
	w.close()
	return w.member.Leave()
}
