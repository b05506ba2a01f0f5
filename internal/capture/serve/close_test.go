package serve

import (
	"context"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A stalled reader's handler may outlive the server. A task that it began while Close waits for the others could panic the node.

// unwantedControl fails the test if it is asked for a lease.
type unwantedControl struct {
	Control
	t *testing.T
}

func (c unwantedControl) Horizon(context.Context) (timestamp.TS, error) {
	c.t.Error("control was asked")
	return 0, nil
}

func TestAClosedLeaseIsNotRenewed(t *testing.T) {
	l := newLease(unwantedControl{t: t}, time.Second)
	l.close()
	if l.await(t.Context(), time.Now()) == nil {
		t.Error("the lease is held")
	}
}

func TestNoRecountBeginsAfterTheClose(t *testing.T) {
	r := newRecounts(time.Minute)
	r.close()
	var who caller
	if _, err := r.await(t.Context(), recountID{}, who, func(context.Context) (change.Sum, error) { return change.Sum{}, nil }); err == nil {
		t.Error("the stores were asked")
	}
}
