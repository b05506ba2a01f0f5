package uplink

import (
	"context"
	"sync"
)

// A reign has the streams that are of use only while one control node is the oracle. It ends them as soon as another
// node says that it has taken over. So they can wait long for a slow oracle, and lose no time over a dead one.
type reign struct {
	mu      sync.Mutex
	streams map[*context.CancelFunc]bool
}

// add takes a stream's context, and the function that ends it.
func (r *reign) add(ctx context.Context, end context.CancelFunc) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.streams == nil {
		r.streams = map[*context.CancelFunc]bool{}
	}
	r.streams[&end] = true
	context.AfterFunc(ctx, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.streams, &end)
	})
}

func (r *reign) end() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for end := range r.streams {
		(*end)()
	}
}

// hearOffice takes a control node's word on whether it is the oracle.
func (l *Link) hearOffice(c *control, oracle bool) {
	was := c.oracle.Swap(oracle)
	if !oracle {
		return
	}
	l.preferred.Store(c)
	for _, other := range l.controls {
		if !was && other != c {
			other.reign.end()
		}
	}
}
