// Package mover carries out placement: it runs the planner's tasks and the
// operator's requests as steps on the stores.
//
// A task is a goal, not a script. Each step is chosen from the range as it now is,
// and the store refuses it if the range has changed. So a lost answer, a change
// of leader or a second Mover on a deposed control node can cost time, but cannot
// leave a range with fewer than three voters.
package mover

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"github.com/rangefeed/rangefeed/internal/control/directory"
	"github.com/rangefeed/rangefeed/internal/control/live"
	"github.com/rangefeed/rangefeed/internal/control/placement"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	planInterval = 100 * time.Millisecond
	// balanceQuiet is how long after a scatter, or a call of PauseBalance, the balancer stays out of the way.
	balanceQuiet = 2 * time.Second
	// Every task waits during a pass of the balancer, which takes long among a thousand stores.
	// So passes get one part in balanceShare of the time, unless that leaves them over maxBalancePause apart.
	balanceShare, maxBalancePause = 20, 500 * time.Millisecond
)

// Config connects a Mover to its control node.
type Config struct {
	Placement placement.Config
	Live      *live.State
	Roster    func() *pb.RosterRecord
	// Stores is like live.State.Stores, and adds the permits.
	Stores func() []placement.Store
	// Orders, if set, returns the operators' standing orders.
	Orders func() *pb.PlacementOrders
	// Overloaded, if set, reports whether the oracle sheds transactions.
	Overloaded func() bool
	// Permitted reports whether a store has a permit to stop.
	Permitted func(store uint64) bool
	// Dial returns a shared connection.
	Dial func(address string) (*grpc.ClientConn, error)
	// RangeIDs reserves n ids that were never used, and returns the first.
	RangeIDs func(ctx context.Context, n int) (uint64, error)
	// Record durably does roster.Record.
	Record func(ctx context.Context, counts []*pb.Count) error
	// Inherit reports whether an operator has placed a range, and if so durably records the same of its half.
	Inherit func(ctx context.Context, parent, half uint64) (placed bool, err error)
	// Tasks counts finished tasks by reason and outcome.
	Tasks *prometheus.CounterVec
	Log   *slog.Logger
}

// A Mover is safe for concurrent use.
type Mover struct {
	cfg        Config
	unanswered atomic.Bool
	yielding   *rate.Limiter // See yield.go.

	mu         sync.Mutex           // Comes before the directory's lock.
	dir        *directory.Directory // A mirror of the live one, so that no pass holds up a report or a look-up.
	planner    *placement.Planner
	observed   time.Time // When the planner was last told of the stores.
	background map[*placement.Task]context.CancelFunc
	scatters   int       // Under way.
	paused     time.Time // When balance last was.
}

// New returns a Mover. It serves requests at once, and the planner while Run does.
func New(cfg Config) *Mover {
	dir := directory.New()
	return &Mover{cfg: cfg, yielding: rate.NewLimiter(leastMoves, leastMoves), dir: dir, planner: placement.New(cfg.Placement, dir), background: map[*placement.Task]context.CancelFunc{}}
}

// TakeUnanswered reports whether a call to a store has failed since it was last asked.
func (m *Mover) TakeUnanswered() bool { return m.unanswered.Swap(false) }

// plan calls f with the planner, and the directory as it was just now. Outside Run, and before its
// first turn, what the planner knows of the stores may be from an earlier term, and is renewed.
func (m *Mover) plan(f func(*placement.Planner, *directory.Directory)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	var changes directory.Changes
	m.cfg.Live.Directory(func(d *directory.Directory) { changes = d.TakeChanges() })
	m.dir.Mirror(changes)
	if time.Since(m.observed) > 2*planInterval {
		m.observeLocked()
	}
	f(m.planner, m.dir)
}

func (m *Mover) observeLocked() {
	m.observed = time.Now()
	if m.cfg.Orders != nil {
		m.planner.Obey(m.cfg.Orders())
	}
	m.planner.Observe(m.observed, m.cfg.Stores())
}

// planAfresh is plan, with the planner told of the stores as they are now.
func (m *Mover) planAfresh(f func(*placement.Planner, *directory.Directory)) {
	m.plan(func(p *placement.Planner, d *directory.Directory) {
		m.observeLocked()
		f(p, d)
	})
}

// Rest does [placement.Planner.Rest] for each range.
func (m *Mover) Rest(left map[uint64]time.Duration) {
	m.plan(func(p *placement.Planner, _ *directory.Directory) {
		for id, d := range left {
			p.Rest(id, d)
		}
	})
}

// WhyNoRepair does [placement.Planner.WhyNoRepair].
func (m *Mover) WhyNoRepair() (why string) {
	m.plan(func(p *placement.Planner, _ *directory.Directory) { why = p.WhyNoRepair() })
	return why
}

// PauseBalance keeps the balancer from starting anything for balanceQuiet.
func (m *Mover) PauseBalance() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.paused = time.Now()
}

// Run does the planner's tasks until ctx ends. Only the oracle's node runs it.
func (m *Mover) Run(ctx context.Context) {
	var wg sync.WaitGroup
	var balanceAt time.Time
	for m.awaitTurn(ctx) {
		m.planAfresh(func(p *placement.Planner, _ *directory.Directory) {
			for t, cancel := range m.background {
				if p.Outdated(t) {
					cancel()
				}
			}
			for _, store := range p.Evacuations() {
				m.cfg.Log.Warn("a store is much slower than its peers, and is told to hand over its leaders", "store", store)
				m.cfg.Live.Evacuate(store)
			}
			tasks := p.Upkeep()
			if began := time.Now(); m.scatters == 0 && time.Since(m.paused) >= balanceQuiet && began.After(balanceAt) {
				tasks = append(tasks, p.Balance()...)
				balanceAt = began.Add(min(balanceShare*time.Since(began), maxBalancePause))
			}
			for _, t := range tasks {
				ctx, cancel := context.WithCancel(ctx)
				m.background[t] = cancel
				wg.Go(func() {
					defer cancel()
					err := m.yield(ctx, t)
					if err == nil {
						err = m.do(ctx, t, t.Ranges[0].Start)
					}
					m.end(t, err)
				})
			}
		})
	}
	wg.Wait()
}

// awaitTurn returns when it is time to plan again, or false once ctx has ended.
func (m *Mover) awaitTurn(ctx context.Context) bool {
	select {
	case <-time.After(planInterval):
	case <-m.cfg.Live.Alarms():
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// do carries out a task that has begun. It follows key if the range splits.
func (m *Mover) do(ctx context.Context, t *placement.Task, key []byte) error {
	switch {
	case t.Reason == placement.SplitBySize || t.Reason == placement.SplitByLoad:
		return m.halve(ctx, t.Ranges[0], t.Reason == placement.SplitByLoad)
	case len(t.Ranges) == 2:
		return m.merge(ctx, t)
	}
	return m.reach(ctx, t, key)
}

func (m *Mover) end(t *placement.Task, err error) {
	m.plan(func(p *placement.Planner, _ *directory.Directory) {
		p.End(t, err)
		delete(m.background, t)
	})
	outcome := "done"
	switch {
	case errors.Is(err, context.Canceled):
		outcome = "cancelled"
	case err != nil:
		outcome = "failed"
		m.cfg.Log.Debug("a placement task failed", "reason", t.Reason, "range", t.Ranges[0].Id, "error", err)
	}
	m.cfg.Tasks.WithLabelValues(string(t.Reason), outcome).Inc()
}
