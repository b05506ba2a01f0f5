package pdconn

import (
	"sync"

	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A demotion lasts from when the oracle refuses timestamps because its cluster is demoted, until it grants some again.
// A request is repeated all that time. Callers need not wait for it.
type demotion struct {
	mu     sync.Mutex
	active bool
	news   chan struct{} // Closed while it is active. It is made when it is first needed.
}

// Demoted reports whether the oracle's last answer was that its cluster is demoted.
func (c *Conn) Demoted() bool {
	c.demotion.mu.Lock()
	defer c.demotion.mu.Unlock()
	return c.demotion.active
}

func (d *demotion) heard() <-chan struct{} {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.newsLocked()
}

func (d *demotion) newsLocked() chan struct{} {
	if d.news == nil {
		d.news = make(chan struct{})
	}
	return d.news
}

func (c *Conn) hearOfDemotion(failure error) {
	d := &c.demotion
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.active && status.Convert(failure).Message() == pb.ErrDemoted.Error() {
		d.active = true
		close(d.newsLocked())
		c.Timestamps(1, func(timestamp.TS) {}) // The refusal may be late, and its own request granted by another node.
	}
}

func (d *demotion) end() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.active {
		d.active, d.news = false, nil
	}
}
