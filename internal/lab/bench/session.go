// Package bench measures a cluster under open-loop load, and checks the history
// of the very run that it measures.
//
// A Session is one process's share of a run: any mix of generating load,
// consuming the feed, making mischief and watching the nodes. Run does all of
// that in one process, by a Scenario. On many machines, each process plays one
// part, and package result merges what they recorded.
//
// Nothing else may write to the cluster during a run, or the check will fail.
package bench

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tikv/client-go/v2/txnkv"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/lab/bench/result"
	"github.com/rangefeed/rangefeed/internal/pdconn"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	connectTimeout = 30 * time.Second
	leadTime       = time.Second // Between joining and a start that the caller leaves open.
	meanProbeGap   = 50 * time.Millisecond
	settingProbes  = 8 // The quickest of so many sets the session's clock.
)

// DefaultPatience is how long after the planned end a run waits for a frozen cluster.
const DefaultPatience = 2 * time.Minute

// A Target is a running cluster.
type Target struct {
	Control []string
	Capture []string // Default: those that control knows.
	Certs   string
}

func (t Target) admin() (*client.Admin, error) {
	return client.NewAdmin(client.AdminConfig{Control: t.Control, Certs: t.Certs})
}

// A Session is one process's share of a run. Its methods may run concurrently.
type Session struct {
	plan   result.Plan
	target Target
	certs  *certs.Dir
	admin  *client.Admin
	oracle *pdconn.Conn
	zero   time.Time    // The start, on this machine's monotonic clock.
	from   timestamp.TS // Below every commit of the run.

	// patience is how long after the planned end writers wait for their
	// transactions, and consumers for a new checkpoint.
	patience time.Duration
	surges   []surge
	joined   context.Context //nolint:containedctx // It ends the waits that outlast the context of their window.

	probed     atomic.Uint64 // A timestamp below all that the oracle has yet to hand out.
	until      atomic.Uint64 // Consumers stop at a checkpoint at or above it.
	committed  atomic.Int64
	checkpoint atomic.Uint64 // The latest that any consumer has reached.
	// Heartbeats that do and do not say what holds the checkpoint.
	explained, unexplained atomic.Int64

	rows rowLog // Only for traffic with old rows.

	stockOnce sync.Once
	stock     *txnkv.Client // Shared by all writers that use it, and nil until one does.
	stockErr  error

	stopProbes func()
	mu         sync.Mutex
	part       result.Part
	writers    []*writer // For drafts.
}

// Join connects to the cluster and sets the session's clock by the oracle's, so
// that this machine's time of day does not matter. A plan with no start begins
// in a moment. The caller must call Finish.
func Join(ctx context.Context, target Target, plan result.Plan) (_ *Session, err error) {
	s := &Session{target: target, patience: DefaultPatience, joined: ctx}
	s.until.Store(uint64(timestamp.Max))
	if s.certs, err = certs.Open(target.Certs); err != nil {
		return nil, err
	}
	if s.admin, err = target.admin(); err != nil {
		return nil, err
	}
	connecting, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	if s.oracle, err = pdconn.Open(connecting, target.Control, s.tls()); err != nil {
		return nil, err
	}
	if err := s.setClock(connecting, plan); err != nil {
		s.oracle.Close()
		return nil, err
	}
	probing, stop := context.WithCancel(ctx)
	var prober sync.WaitGroup
	prober.Go(func() {
		// Random gaps bring some probes of any two processes close together.
		for sleep.For(probing, rand.N(2*meanProbeGap)) {
			_, _ = s.probe(probing) // It fails only when the session ends.
		}
	})
	s.stopProbes = func() { stop(); prober.Wait() }
	return s, nil
}

// GiveUpAfter sets how long after the planned end the session waits for a frozen cluster.
// It must be called before the session is given any work.
func (s *Session) GiveUpAfter(patience time.Duration) { s.patience = patience }

// Start returns when the run starts, by the oracle's clock.
func (s *Session) Start() time.Time { return s.plan.Start }

func (s *Session) tls() *tls.Config {
	if s.certs == nil {
		return nil
	}
	return s.certs.ClientConfig()
}

func (s *Session) setClock(ctx context.Context, plan result.Plan) error {
	var local, oracle time.Time
	quickest := connectTimeout
	for range settingProbes {
		sent := time.Now()
		ts, err := s.oracle.Timestamp(ctx)
		if err != nil {
			return err
		}
		if took := time.Since(sent); took < quickest {
			quickest, local, oracle = took, sent.Add(took/2), ts.Time()
		}
		s.from = ts
	}
	if plan.Start.IsZero() {
		plan.Start = s.from.Time().Add(leadTime)
	}
	s.plan, s.part.Plan, s.zero = plan, plan, local.Add(plan.Start.Sub(oracle))
	if late := time.Since(s.zero); late > 0 {
		return fmt.Errorf("the start was %s ago by the oracle's clock; give every process a later --start", late.Round(time.Millisecond))
	}
	// Another process's idea of the start may be a little earlier than ours.
	s.from = min(s.from, timestamp.Before(plan.Start.Add(-leadTime/2)))
	_, err := s.probe(ctx)
	return err
}

func (s *Session) probe(ctx context.Context) (timestamp.TS, error) {
	sent := s.now()
	ts, err := s.oracle.Timestamp(ctx)
	if err == nil {
		s.probed.Store(uint64(ts))
		p := result.Probe{Sent: sent, Received: s.now(), TS: ts}
		s.record(func(part *result.Part) { part.Probes = append(part.Probes, p) })
	}
	return ts, err
}

// EndFeeds lets the consumers stop once they have every commit so far.
func (s *Session) EndFeeds(ctx context.Context) error {
	asking, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	ts, err := s.oracle.Timestamp(asking)
	if err != nil {
		ts = timestamp.TS(s.probed.Load()) // The check names any consumer that this stops short.
	}
	s.until.Store(uint64(ts))
	return ctx.Err()
}

// EndFeedsAfter lets the consumers stop at a checkpoint so long after the
// planned end. It is for a process that cannot see the generators finish.
func (s *Session) EndFeedsAfter(grace time.Duration) {
	s.until.Store(uint64(timestamp.At(s.plan.Start.Add(seconds(s.plan.Seconds) + grace))))
}

// Finish ends the session and returns its record.
func (s *Session) Finish() *result.Part {
	s.stopProbes()
	if s.stock != nil {
		s.stock.Close()
	}
	s.admin.Close()
	s.oracle.Close()
	if n := s.explained.Load() + s.unexplained.Load(); n > 0 {
		s.note("heartbeats", float64(n))
		s.note("heartbeats that named what held the checkpoint", float64(s.explained.Load()))
	}
	return &s.part
}

// During runs f from the window's start, with a context that ends with the window.
func (s *Session) During(ctx context.Context, w result.Window, f func(context.Context) error) error {
	s.record(func(p *result.Part) { p.Windows = append(p.Windows, w) })
	if !s.sleepUntil(ctx, w.From) {
		return ctx.Err()
	}
	window, cancel := context.WithDeadline(ctx, s.zero.Add(seconds(w.To)))
	defer cancel()
	if err := f(window); err != nil {
		return fmt.Errorf("%s: %w", w.Name, err)
	}
	<-window.Done()
	return ctx.Err()
}

func (s *Session) record(f func(*result.Part)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f(&s.part)
}

func (s *Session) note(name string, value float64) {
	s.record(func(p *result.Part) { p.Facts = append(p.Facts, result.Fact{Name: name, Value: value}) })
}

// untilGivingUp returns a context that ends once the session's patience, counted
// from the planned end, has run out. It outlasts the window that ctx may belong to.
func (s *Session) untilGivingUp(ctx context.Context) (context.Context, context.CancelFunc) {
	left := max(time.Until(s.zero)+seconds(s.plan.Seconds), 0) + s.patience
	lasting, cancel := context.WithTimeout(s.joined, left)
	stop := context.AfterFunc(ctx, func() {
		if ctx.Err() == context.Canceled {
			cancel()
		}
	})
	return lasting, func() { stop(); cancel() }
}

func (s *Session) now() result.Micros { return micros(time.Since(s.zero)) }

func (s *Session) sleepUntil(ctx context.Context, second int) bool {
	return sleep.For(ctx, time.Until(s.zero.Add(seconds(second))))
}

func seconds(n int) time.Duration          { return time.Duration(n) * time.Second }
func micros(d time.Duration) result.Micros { return result.Micros(d.Microseconds()) }
