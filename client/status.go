package client

import (
	"context"
	"net/http"
	"sync"
	"time"
)

// statusHedge is how long a control node gets before the next is asked too. A sound one may spend a second on its roll calls.
const statusHedge = 2 * time.Second

// Status returns the state of the cluster. If a control node is late, as with a slow disk, or is
// cut off from some stores, it asks the next one too, and returns the first answer that is whole.
func (a *Admin) Status(ctx context.Context) (*ClusterStatus, error) {
	type answer struct {
		status *ClusterStatus
		err    error
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, first, asked, waiting := make(chan answer, len(a.urls)), int(a.last.Load()), 0, 0
	askNext := func() bool {
		if asked == len(a.urls) {
			return false
		}
		from := first + asked
		asked, waiting = asked+1, waiting+1
		calls.Go(func() {
			status := &ClusterStatus{}
			err := a.callFrom(ctx, from, http.MethodGet, "/v1/status", nil, status)
			answers <- answer{status, err}
		})
		return true
	}
	var partial *ClusterStatus
	for askNext(); waiting > 0; {
		select {
		case got := <-answers:
			waiting--
			switch {
			case got.err != nil && partial == nil:
				return nil, got.err // That call has tried every node.
			case got.err != nil:
				return partial, nil
			case len(got.status.CutOff()) == 0:
				return got.status, nil
			case partial == nil || len(got.status.CutOff()) < len(partial.CutOff()):
				partial = got.status
			}
			askNext()
		case <-time.After(statusHedge):
			if !askNext() && partial != nil {
				return partial, nil
			}
		}
	}
	return partial, nil
}
