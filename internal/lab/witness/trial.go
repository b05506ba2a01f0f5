package witness

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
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
	// A siege lasts twice as long as a writer may hold the checkpoint. On a slow machine
	// it lasts for enough pulses instead, since those are the checker's clock.
	siegeTime, siegePulses = 4 * time.Second, 40
	// The machine's own delays are measured by how far naps of this length overrun.
	napTime  = 10 * time.Millisecond
	calmPoll = 250 * time.Millisecond
)

// A Trial is a steady load of honest writers, with a control client among them
// whose pulses are recorded. It measures calm, and then is disturbed.
type Trial struct {
	crowd
	stop context.CancelFunc
	db   *txnkv.Client // The control client's own, so that it queues behind nobody.
	calm func(*history.History, history.Interval) bool
	// awake is when the latest nap ended, and starved what naps have overrun by since the last pulse.
	awake, starved atomic.Int64
}

// BeginTrial starts the load, records a baseline of so many pulses, and then adds
// the writers of the hot key. calm tells whether the pulses in an interval were calm.
// No fault may be in force, and Load must have ended.
func (w *Witness) BeginTrial(baseline int, calm func(*history.History, history.Interval) bool) (*Trial, error) {
	opening, cancel := context.WithTimeout(w.life, w.cfg.Patience)
	defer cancel()
	db, err := kv.Open(opening, kv.Config{Control: w.cfg.Control})
	if err != nil {
		return nil, fmt.Errorf("open the control client: %w", err)
	}
	t := &Trial{crowd: crowd{w: w}, db: db, calm: calm}
	t.ctx, t.stop = context.WithCancel(w.life)
	began, dice := w.Now(), w.dice()
	t.awake.Store(int64(began))
	t.Go(func() {
		for sleep.For(t.ctx, napTime) {
			t.noteStarvation()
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
	pulse.Interval, pulse.Committed, pulse.Checkpoint = w.Since(call), err == nil, w.checkpoint()
	t.noteStarvation() // After a long delay, the pulse may wake before the nap does.
	pulse.Starved = time.Duration(t.starved.Swap(0))
	w.Update(func(h *history.History) { h.Pulses = append(h.Pulses, pulse) })
}

// noteStarvation is due at least once a nap. Any more time than that was lost to the machine.
func (t *Trial) noteStarvation() {
	now := t.w.Now()
	gap := now - time.Duration(t.awake.Swap(int64(now)))
	t.starved.Add(int64(max(gap-napTime, 0)))
}

// checkpoint returns the highest of those standing consumers that wait for every range.
func (w *Witness) checkpoint() (highest history.TS) {
	for _, c := range w.standing {
		if _, checkpoint := c.position(); c.Covers(w.keys.all()) {
			highest = max(highest, checkpoint)
		}
	}
	return highest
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

func (t *Trial) record(phase history.Phase, began time.Duration) {
	phase.Interval = t.w.Since(began)
	t.w.Update(func(h *history.History) { h.Phases = append(h.Phases, phase) })
}

// Besiege lets all the hostile writers loose at once. No fault may be in force.
// The siege ends when the checkpoint has passed whatever they left behind.
func (t *Trial) Besiege() {
	w, began, phase := t.w, t.w.Now(), history.Phase{Kind: history.Siege}
	ctx, cancel := context.WithTimeout(w.life, w.cfg.Patience)
	defer cancel()
	busy, relent := context.WithCancel(ctx)
	hostile := &crowd{w: w, ctx: busy}
	hostile.breakProtocol()
	for _, h := range w.holders() {
		dice := w.dice()
		hostile.Go(func() { w.hold(ctx, busy, dice, h) })
	}
	if dice := w.dice(); w.plays(largeWriter) {
		hostile.Go(func() { phase.LockedBytes, _ = w.interleave(ctx, dice, manyLocks) })
	}
	if dice := w.dice(); w.plays(pileUpWriter) {
		hostile.Go(func() { w.pileUp(ctx, dice) })
	}
	if dice := w.dice(); w.plays(distantWriter) {
		hostile.Go(func() {
			w.Await("a distant client commits", func(ctx context.Context) error { return w.commitFromAfar(ctx, dice) })
		})
	}
	t.awaitPulses(siegePulses)
	sleep.For(ctx, began+siegeTime-w.Now())
	relent()
	hostile.Wait()
	w.catchUp("checkpoints pass the hostile writers")
	t.record(phase, began)
}

// FillStores is a siege by the largest transactions that the stores allow, if the witness plays
// those. It has a siege to itself, or the time that their size buys would cover for the others.
func (t *Trial) FillStores() {
	w, began, phase := t.w, t.w.Now(), history.Phase{Kind: history.Siege}
	if !w.plays(largestWriter) {
		return
	}
	ctx, cancel := context.WithTimeout(w.life, w.cfg.Patience)
	defer cancel()
	var err error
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
