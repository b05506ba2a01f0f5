package serve

import (
	"context"
	"slices"

	"github.com/rangefeed/rangefeed/internal/capture/cursor"
	"github.com/rangefeed/rangefeed/internal/change"
)

// maxLookaheads feeds at a time may have a second wide batch in hand, with its previous values.
const maxLookaheads = 4

// A lookahead keeps the stores at work for a feed that is far behind, and asks them for its previous values.
// While one batch is being sent, it has already gathered the next and asked for that one's values.
type lookahead struct {
	*gatherer
	ctx           context.Context // The feed's.
	current, next *lookup
	admitted      bool
}

// A lookup is a batch, and the previous values of its first changes.
type lookup struct {
	batch  cursor.Batch
	stop   func()
	done   chan struct{}
	values [][]byte // Nil if it has failed, and the feed must ask for itself.
}

func (l *lookahead) Next(ctx context.Context) (cursor.Batch, error) {
	l.current.end()
	if l.current, l.next = l.next, nil; l.current == nil {
		l.leave()
		b, err := l.gatherer.Next(ctx)
		if l.admitted = err == nil && l.wide && l.feed.askedStores && l.feed.lookaheads.TryAcquire(1); !l.admitted {
			return b, err
		}
		l.current = l.begin(b)
	}
	if l.wide && l.feed.askedStores {
		// With a context that has ended, a cursor returns only what it has ready. It repeats an error that is final.
		ready, cancel := context.WithCancel(ctx)
		cancel()
		if b, err := l.gatherer.Next(ready); err == nil {
			l.next = l.begin(b)
		}
	}
	return l.current.batch, nil
}

func (l *lookahead) begin(b cursor.Batch) *lookup {
	if !l.owns {
		b.Changes = slices.Clone(b.Changes)
	}
	f, changes := l.feed, slices.Collect(b.Changes.Records())
	changes = changes[:min(len(changes), f.previousAtOnce)]
	ctx, cancel := context.WithCancel(l.ctx)
	release := f.hold(len(b.Changes))
	u := &lookup{batch: b, done: make(chan struct{}), stop: cancel}
	go func() {
		defer close(u.done)
		defer release()
		if len(changes) == 0 {
			return
		}
		if values, err := f.askStores(ctx, nil, func(turn context.Context) ([][]byte, error) { return f.cfg.History.Previous(turn, changes) }); err == nil {
			u.values = values
		}
	}()
	return u
}

// valuesFrom returns the previous values from first on, if that is the first change of the batch that is being sent.
func (l *lookahead) valuesFrom(first change.Record) [][]byte {
	if l == nil || l.current == nil || len(l.current.batch.Changes) == 0 || change.Compare(first, l.current.batch.Changes.First()) != 0 {
		return nil
	}
	<-l.current.done
	return l.current.values
}

func (u *lookup) end() {
	if u != nil {
		u.stop()
		<-u.done
	}
}

func (l *lookahead) leave() {
	if l.admitted {
		l.feed.lookaheads.Release(1)
		l.admitted = false
	}
}

func (l *lookahead) Close() {
	l.current.end()
	l.next.end()
	l.current, l.next = nil, nil
	l.leave()
	l.gatherer.Close()
}
