package store

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangefeed/rangefeed/internal/store/replica"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// An intake carries clients' requests to the loop, where admission decides what becomes of
// them. Adding never blocks, and each connection bounds what it has in the store.
//
// Fences come this way too. In a long inbox the requests would overtake them, and the host
// would judge an honest timestamp by fences that were taken before it, and refuse it.
type intake struct {
	bell      chan struct{}
	lastFence atomic.Uint64 // Whether or not the loop has taken it.

	mu              sync.Mutex
	requests, spare []*replica.Request
	fence           timestamp.TS  // The latest, or zero if the loop has taken it.
	fenceGap        time.Duration // The longest until the next.
}

func (in *intake) setFence(fence timestamp.TS, next time.Duration) {
	in.lastFence.Store(uint64(fence))
	in.mu.Lock()
	in.fence, in.fenceGap = fence, next
	in.mu.Unlock()
	in.ring()
}

func (in *intake) add(requests []*replica.Request) {
	in.mu.Lock()
	in.requests = append(in.requests, requests...)
	in.mu.Unlock()
	in.ring()
}

// ring makes the loop take another turn.
func (in *intake) ring() { ring(in.bell) }

// drain may be called only by the loop.
func (in *intake) drain(host *replica.Host) {
	in.mu.Lock()
	taken, fence, gap := in.requests, in.fence, in.fenceGap
	in.requests, in.fence = in.spare, 0
	in.mu.Unlock()
	if fence != 0 {
		host.Fence(fence)
		host.SetFenceGap(gap)
	}
	for _, req := range taken {
		host.Submit(req)
	}
	clear(taken)
	in.spare = taken[:0]
}
