package clients

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"github.com/tikv/client-go/v2/txnkv"

	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/lab/history"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

const (
	pulsePause, pulseTimeout = 40 * time.Millisecond, time.Second
	// A pulse writes a key in so many places, so that it is as slow as the slowest store.
	pulseKeys = 8
	// It comes back to the same keys only when any locks that it left have long expired.
	pulseKeySets = 256
	// Once every attack has begun, a siege lasts twice as long as a writer may hold the
	// checkpoint. On a slow machine it lasts for enough pulses instead.
	siegeTime, siegePulses = 4 * time.Second, 40
	// Between two glances lies a nap. The machine's own delays are measured by how far
	// naps overrun, beyond what they do on an idle one.
	napTime, napSlack = 10 * time.Millisecond, 2 * time.Millisecond
	calmPoll          = 250 * time.Millisecond
)

// A Trial is a steady load of honest writers, with a control client among them
// whose pulses are recorded. It measures calm, and then is disturbed.
type Trial struct {
	crowd
	stop context.CancelFunc
	db   *txnkv.Client // The control client's own, so that it queues behind nobody.
	calm func(*history.History, history.Interval) bool

	mu        sync.Mutex
	glances   []history.Glance // Since the last pulse.
	glancedAt time.Duration
}

// BeginTrial starts the load, records a baseline of so many pulses, and then adds
// the writers of the hot key. calm tells whether the pulses in an interval were calm.
// No fault may be in force, and Load must have ended.
func (w *Workload) BeginTrial(baseline int, calm func(*history.History, history.Interval) bool) (*Trial, error) {
	opening, cancel := context.WithTimeout(w.life, w.cfg.Patience)
	defer cancel()
	db, err := kv.Open(opening, kv.Config{Control: w.cfg.Control})
	if err != nil {
		return nil, fmt.Errorf("open the control client: %w", err)
	}
	w.catchUp("checkpoints advance before the trial")
	t := &Trial{crowd: crowd{w: w}, db: db, calm: calm}
	t.ctx, t.stop = context.WithCancel(w.life)
	began, dice := w.Now(), w.dice()
	t.glancedAt = began
	t.Go(func() {
		for sleep.For(t.ctx, napTime) {
			runtime.Gosched() // A timer jumps the queue in which the other clients wait.
			t.mu.Lock()
			t.glances = append(t.glances, t.glance())
			t.mu.Unlock()
		}
	})
	t.Go(func() {
		for n := 0; sleep.For(t.ctx, pulsePause); n++ {
			t.pulse(dice, n%pulseKeySets)
		}
	})
	t.writeOrdinarily()
	t.every(transferers, 40*time.Millisecond, w.transfer)
	t.every(1, 500*time.Millisecond, w.holdHistory)
	t.awaitPulses(baseline)
	t.record(history.Phase{Kind: history.Baseline}, began)
	t.heatKey()
	return t, nil
}

// End stops the load, and waits for its last transactions.
func (t *Trial) End() {
	t.stop()
	t.Wait()
	_ = t.db.Close()
}

func (t *Trial) pulse(dice *rand.Rand, keySet int) {
	w := t.w
	ctx, cancel := context.WithTimeout(w.life, pulseTimeout)
	defer cancel()
	var pulse history.Pulse
	call := w.Now()
	err := w.commitThrough(ctx, t.db, "pulse", func(start history.TS) (ms []mutation, _ error) {
		pulse.TS = start
		for i := range pulseKeys {
			ms = append(ms, mutation{fmt.Sprintf("%s/pulse/%d", w.keys.plain(i*plainKeys/pulseKeys), keySet), w.value(dice, 0)})
		}
		return ms, nil
	})
	t.mu.Lock()
	last := t.glance()
	pulse.Glances, t.glances = t.glances, nil
	t.mu.Unlock()
	pulse.Call, pulse.Return, pulse.Committed = call, last.At, err == nil
	pulse.Starved, pulse.Checkpoint, pulse.Highest = last.Starved, last.Checkpoint, w.checkpoint()
	w.Update(func(h *history.History) { h.Pulses = append(h.Pulses, pulse) })
}

// glance is due at least once a nap. Any more time than that was lost to the machine. It needs t.mu.
func (t *Trial) glance() history.Glance {
	g := history.Glance{Newest: history.TS(t.w.newest.Load()), At: t.w.Now(), Checkpoint: math.MaxUint64}
	g.Starved, t.glancedAt = max(g.At-t.glancedAt-napTime-napSlack, 0), g.At
	for _, c := range t.w.standing {
		c.mu.Lock()
		g.Checkpoint = min(g.Checkpoint, c.arrived)
		c.mu.Unlock()
	}
	return g
}

// awaitPulses waits for n more. Each ends within pulseTimeout, however the cluster fares.
func (t *Trial) awaitPulses(n int) {
	count := func() (n int) {
		t.w.Update(func(h *history.History) { n = len(h.Pulses) })
		return n
	}
	for until := count() + n; count() < until && sleep.For(t.ctx, pulsePause); {
		continue
	}
}

// record waits for the pulse that has the phase's last glances.
func (t *Trial) record(phase history.Phase, began time.Duration) {
	phase.Interval = t.w.Since(began)
	t.awaitPulses(1)
	t.w.Update(func(h *history.History) { h.Phases = append(h.Phases, phase) })
}

// A siege is a phase in which every attack must happen.
type siege struct {
	w     *Workload
	mu    sync.Mutex
	phase history.Phase
}

// mount repeats an attack until it has happened, and notes it if patience runs out first.
func (s *siege) mount(writer string, attack func(context.Context) error) {
	if err := s.w.insist(attack); err != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.phase.Missed = append(s.phase.Missed, writer+": "+brief(err))
	}
}

// Besiege lets all the hostile writers loose at once. No fault may be in force.
// The siege ends when the checkpoint has passed whatever they left behind.
func (t *Trial) Besiege() {
	w, began, s := t.w, t.w.Now(), &siege{w: t.w, phase: history.Phase{Kind: history.Siege}}
	ctx, cancel := context.WithTimeout(w.life, 2*w.cfg.Patience) // The attacks have the first half to begin.
	defer cancel()
	busy, relent := context.WithCancel(ctx)
	hostile := &crowd{w: w, ctx: busy}
	hostile.breakProtocol()
	var beginning sync.WaitGroup
	for _, h := range w.holders() {
		beginning.Add(1)
		dice, begun := w.dice(), sync.OnceFunc(beginning.Done)
		hostile.Go(func() {
			defer begun()
			s.mount(h.kind, func(context.Context) error { return w.hold(ctx, busy, dice, h, begun) })
		})
	}
	if dice := w.dice(); w.plays(largeWriter) {
		hostile.Go(func() {
			s.mount(largeWriter, func(ctx context.Context) (err error) {
				s.phase.LockedBytes, err = w.interleave(ctx, dice, manyLocks)
				return err
			})
		})
	}
	if dice := w.dice(); w.plays(pileUpWriter) {
		hostile.Go(func() { s.mount(pileUpWriter, func(ctx context.Context) error { return w.pileUp(ctx, dice) }) })
	}
	if dice := w.dice(); w.plays(distantWriter) {
		hostile.Go(func() {
			w.Await("a distant client commits", func(ctx context.Context) error { return w.commitFromAfar(ctx, dice) })
		})
	}
	for _, writer := range []string{outOfTurnWriter, futureWriter, hotKeyWriter} {
		if w.plays(writer) {
			s.mount(writer, func(context.Context) error { return w.struckSince(writer, began) })
		}
	}
	beginning.Wait()
	until := w.Now() + siegeTime
	t.awaitPulses(siegePulses)
	sleep.For(busy, until-w.Now())
	relent()
	hostile.Wait()
	w.catchUp("checkpoints pass the hostile writers")
	t.record(s.phase, began)
}

// FillStores is a siege by the largest transactions that the stores allow, if the package clients plays
// those. It has a siege to itself, or the time that their size buys would cover for the others.
func (t *Trial) FillStores() {
	w, began, phase := t.w, t.w.Now(), history.Phase{Kind: history.Siege, Largest: true}
	if !w.plays(largestWriter) {
		return
	}
	ctx, cancel := context.WithTimeout(w.life, w.cfg.Patience)
	defer cancel()
	var err error
	// The run's retention is seconds, where a real one is hours. A starved machine needs longer to write and read so much.
	defer w.pin()()
	phase.LockedBytes, err = w.interleave(ctx, w.dice(), largestAllowed)
	w.Expect("transactions at the limit get their locks", err)
	w.catchUp("checkpoints pass the largest transactions")
	t.record(phase, began)
}

// AwaitCalm keeps up the load until the cluster is calm or patience runs out, and
// reports which. after says what has just ended.
func (t *Trial) AwaitCalm(after string) (calm bool) {
	w, began := t.w, t.w.Now()
	for !calm && w.Now() < began+w.cfg.Patience && sleep.For(t.ctx, calmPoll) {
		w.Update(func(h *history.History) { calm = t.calm(h, w.Since(began)) })
	}
	t.record(history.Phase{Kind: history.Aftermath, After: after}, began)
	return calm
}
