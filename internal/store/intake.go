package store

import (
	"sync"

	"github.com/rangefeed/rangefeed/internal/store/replica"
	"github.com/rangefeed/rangefeed/internal/store/tikv"
)

const (
	// turnWeight is how much of each kind of request one turn takes on.
	turnWeight = 256
	// behindWeight is how much it begins while it is behind with its peers' frames.
	behindWeight = 16
)

// An intake holds clients' requests until the loop has room. Each connection
// bounds what it has here.
//
// Under overload, requests that release locks pass those that take them. Locks
// then stay short-lived, and the checkpoint keeps moving while new work waits.
type intake struct {
	bell chan struct{}

	mu                sync.Mutex
	ending, beginning []tikv.Request
}

func (in *intake) add(requests []tikv.Request) {
	in.mu.Lock()
	for _, req := range requests {
		if req.Begins {
			in.beginning = append(in.beginning, req)
		} else {
			in.ending = append(in.ending, req)
		}
	}
	in.mu.Unlock()
	in.ring()
}

func (in *intake) ring() {
	select {
	case in.bell <- struct{}{}:
	default:
	}
}

// admit submits one turn's worth.
func (in *intake) admit(behind bool, submit func(*replica.Request)) {
	in.mu.Lock()
	ending, room := take(&in.ending, turnWeight), turnWeight
	if behind || len(in.ending) > 0 {
		room = behindWeight
	}
	beginning := take(&in.beginning, room)
	if len(in.ending)+len(in.beginning) > 0 {
		in.ring()
	}
	in.mu.Unlock()
	for _, taken := range [][]tikv.Request{ending, beginning} {
		for _, req := range taken {
			submit(req.Request)
		}
		clear(taken)
	}
}

func take(queue *[]tikv.Request, weight int) []tikv.Request {
	n := 0
	for ; n < len(*queue) && weight > 0; n++ {
		weight -= (*queue)[n].Weight
	}
	taken := (*queue)[:n:n]
	*queue = (*queue)[n:]
	return taken
}
