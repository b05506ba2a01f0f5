package demo

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangefeed/rangefeed/client"
)

const (
	changesShown = 6
	pulse        = 500 * time.Millisecond
)

// billing is an ordinary consumer that adds up one period, and shows how it fares.
type billing struct {
	from, until client.Timestamp
	reader      *client.Reader
	toShow      atomic.Int32  // Changes still to be put on the screen.
	begun       chan struct{} // Closed at the first change, or at the end if there is none.

	mu         sync.Mutex
	total      client.Sum
	checkpoint client.Timestamp
	oldest     time.Duration // The checkpoint's greatest age since the last pulse.
}

// openBilling reads a period that ends a second before the traffic does, so that its boundary cuts through live commits.
func openBilling(ctx context.Context, feeds *client.Client, start time.Time, seconds int) (b *billing, err error) {
	b = &billing{until: client.LastBefore(start.Add(time.Duration(seconds-1) * time.Second)), begun: make(chan struct{})}
	if b.reader, err = feeds.Read(ctx, client.Options{Until: &b.until}); err != nil {
		return nil, err
	}
	b.from, b.checkpoint = b.reader.From(), b.reader.From()
	return b, nil
}

func (b *billing) showChanges() { b.toShow.Store(changesShown) }

func (b *billing) read(ctx context.Context, s *screen) error {
	defer b.reader.Close()
	begin := sync.OnceFunc(func() { close(b.begun) })
	defer begin()
	pulsing, stop := context.WithCancel(ctx)
	var wg sync.WaitGroup
	defer wg.Wait()
	defer stop()
	wg.Go(func() { b.showPulses(pulsing, s) })

	for batch, err := range b.reader.Batches(ctx) {
		if err != nil {
			return err
		}
		b.mu.Lock()
		for c := range batch.All() {
			begin()
			b.total = b.total.Plus(c.Sum())
			if b.toShow.Add(-1) >= 0 {
				s.change(c)
			}
		}
		if batch.Checkpoint != nil {
			b.oldest = max(b.oldest, time.Since(b.checkpoint.Time()))
			b.checkpoint = batch.Checkpoint.TS
		}
		b.mu.Unlock()
	}
	return nil
}

func (b *billing) showPulses(ctx context.Context, s *screen) {
	ticker := time.NewTicker(pulse)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		b.showPulse(s)
	}
}

func (b *billing) showPulse(s *screen) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.total.Count > 0 {
		s.pulse(b.checkpoint, b.total.Count, max(b.oldest, time.Since(b.checkpoint.Time())))
	}
	b.oldest = 0
}
