package sink

import (
	"context"
	"errors"
	"sync/atomic"
	"time"
)

const (
	// clusterTimeout is how long a commit first waits for a cluster that may be down. The commit holds the destination's
	// locks meanwhile.
	clusterTimeout = 10 * time.Second
	maxDoublings   = 4
)

// A patience limits a commit's wait for the cluster. It doubles while waits run out, since on a narrow link the answer
// comes behind all that the feed has under way, and the commit would otherwise fail every time.
type patience struct{ doublings atomic.Int32 }

// begin returns the context of one wait, and a function to call when that has ended.
func (p *patience) begin(ctx context.Context) (context.Context, func()) {
	doublings := p.doublings.Load()
	ctx, cancel := context.WithTimeout(ctx, clusterTimeout<<doublings)
	return ctx, func() {
		if errors.Is(ctx.Err(), context.DeadlineExceeded) {
			p.doublings.Store(min(doublings+1, maxDoublings))
		}
		cancel()
	}
}
