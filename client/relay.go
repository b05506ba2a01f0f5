package client

import "sync"

// A relay bounds the memory of a Reader with Options.Relay. It is nil for any other.
type relay struct {
	hold     func(bytes int) (release func())
	maxEarly int

	mu      sync.Mutex
	bytes   int // Received on the current connection, and not yet handed out.
	release func()
}

func (r *relay) readAhead() (batches int) {
	if r == nil {
		return readAheadBatches
	}
	return 0
}

// earlyChanges returns a tally's maxEarly.
func (r *relay) earlyChanges() int {
	if r == nil {
		return 0
	}
	return r.maxEarly
}

// charge adds bytes, which may be negative.
func (r *relay) charge(bytes int) {
	if r == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.release != nil {
		r.release()
	}
	r.bytes += bytes
	r.release = r.hold(r.bytes)
}

// clear ends the charge, once the connection's goroutines have.
func (r *relay) clear() {
	if r != nil && r.release != nil {
		r.release()
		r.bytes, r.release = 0, nil
	}
}
