package gateway

import (
	"sync"
	"time"
)

// standingTime is how long all requests must have been late before any is refused for that. A burst is over sooner.
const standingTime = time.Second

// A backlog watches the line in which a node that is short of CPU keeps requests, before any window sees them.
// That line serves the oldest first, so only refusing its late requests keeps it short.
type backlog struct {
	mu               sync.Mutex
	lateSince, heard time.Time
}

// refuses takes how long a request has waited in that line.
func (b *backlog) refuses(waited time.Duration, now time.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if waited < overloadPatience/8 || now.Sub(b.heard) > standingTime {
		b.lateSince = now
	}
	b.heard = now
	return waited > overloadPatience/2 && now.Sub(b.lateSince) > standingTime
}
