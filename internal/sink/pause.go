package sink

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangefeed/rangefeed/client"
)

// attendInterval is the time between two looks at the sink's record in the cluster.
const attendInterval = 2 * time.Second

// errPaused ends a connection, and with it whatever was not committed.
var errPaused = errors.New("the sink has been paused")

// An attendant keeps the sink's record in the cluster up to date, and follows its order to pause.
// A paused instance goes on reporting, so that no standby takes over, and keeps its holds where they are.
type attendant struct {
	*job
	feed     Feed
	reporter *reporter
	stored   *lastStored
	adopted  *atomic.Bool // Whether the destination has this instance's tables file.

	defined bool
	paused  atomic.Bool
	changed chan struct{}

	givesWayUntil atomic.Pointer[time.Time] // See way.go.

	// Each job beside the runner holds busy for reading while it may use the destination, and is cancelled through working.
	busy    sync.RWMutex
	working context.Context
	stop    context.CancelFunc
}

// attend asks the cluster once. A failure leaves the sink as it is.
func (a *attendant) attend(ctx context.Context) {
	var definition *client.SinkDefinition
	if !a.defined && a.adopted.Load() && a.reporter.named.Load() {
		definition = &client.SinkDefinition{Settings: a.settings, Tables: a.needs.Schema.Tables, Columns: a.needs.Schema.Columns, OrdersFrom: a.stored.Load().OrdersFrom}
	}
	wanted, err := a.feed.AttendSink(ctx, a.reporter.current(), definition)
	if err != nil && !errors.Is(err, client.ErrNoSinkOrders) { // A cluster that keeps no records has paused nothing.
		return
	}
	a.givesWayUntil.Store(new(time.Now().Add(wanted.GiveWay)))
	if a.defined = a.defined || definition != nil && err == nil; a.paused.Swap(wanted.Paused) != wanted.Paused {
		select {
		case a.changed <- struct{}{}:
		default:
		}
	}
}

// keepAttending returns once the runner has finished, or ctx has ended.
func (a *attendant) keepAttending(ctx context.Context, finished <-chan struct{}) {
	for last := false; !last; {
		select {
		case <-time.After(attendInterval):
		case <-finished:
			if last = true; a.defined {
				return
			}
			if a.reporter.holdName(ctx) != nil { // The other jobs report that.
				return
			}
		case <-ctx.Done():
			return
		}
		limited, cancel := context.WithTimeout(ctx, attendInterval)
		a.attend(limited)
		cancel()
	}
}

// awaitResume comes before each connection. The sink says that it is paused only once none of its jobs uses the destination.
func (a *attendant) awaitResume(ctx context.Context) error {
	if !a.paused.Load() {
		return nil
	}
	a.stop()
	a.busy.Lock()
	defer a.busy.Unlock()
	a.cfg.Log.Info("paused, until `rangefeed sink resume " + a.cfg.Name + "`")
	a.reporter.setState(client.SinkPaused)
	for a.paused.Load() && ctx.Err() == nil {
		wait(ctx, attendInterval, a.changed)
	}
	a.reporter.setState(client.SinkStarting)
	a.working, a.stop = context.WithCancel(ctx)
	return ctx.Err()
}

// unlessPaused runs a job that uses the destination, once the tables file has been adopted. It waits out a pause, and is cut short by one.
func (a *attendant) unlessPaused(job func(context.Context, client.Timestamp) error) func(context.Context, client.Timestamp) error {
	return func(ctx context.Context, ts client.Timestamp) error {
		a.busy.RLock()
		defer a.busy.RUnlock()
		if !a.adopted.Load() {
			return nil
		}
		err := job(a.working, ts)
		if err != nil && a.working.Err() != nil && ctx.Err() == nil {
			return errPaused
		}
		return err
	}
}
