package store

import (
	"sync"

	"github.com/rangefeed/rangefeed/internal/store/replica"
)

// An intake carries clients' requests to the loop, where admission decides what becomes of
// them. Adding never blocks, and each connection bounds what it has in the store.
type intake struct {
	bell chan struct{}

	mu              sync.Mutex
	requests, spare []*replica.Request
}

func (in *intake) add(requests []*replica.Request) {
	in.mu.Lock()
	in.requests = append(in.requests, requests...)
	in.mu.Unlock()
	in.ring()
}

// ring makes the loop take another turn.
func (in *intake) ring() {
	select {
	case in.bell <- struct{}{}:
	default:
	}
}

// drain may be called only by the loop.
func (in *intake) drain(submit func(*replica.Request)) {
	in.mu.Lock()
	taken := in.requests
	in.requests = in.spare
	in.mu.Unlock()
	for _, req := range taken {
		submit(req)
	}
	clear(taken)
	in.spare = taken[:0]
}
