package clients

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/history"
	"github.com/rangefeed/rangefeed/internal/lab/rawtxn"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

// The hostile writers, as Config.Hostile names them.
const (
	outOfTurnWriter = "out-of-turn"
	futureWriter    = "future"
	largeWriter     = "large"
	largestWriter   = "largest"
	pileUpWriter    = "pile-up"
	hotKeyWriter    = "hot-key"
	floodWriter     = "flood"
	overtakenWriter = "overtaken"
	endlessWriter   = "endless-ttl"
	distantWriter   = "distant"
)

// HostileWriters lists what Config.Hostile may name.
func HostileWriters() []string {
	return []string{outOfTurnWriter, futureWriter, largeWriter, largestWriter, hotKeyWriter, floodWriter, pileUpWriter, overtakenWriter, endlessWriter, distantWriter}
}

const (
	endlessTTL       = time.Hour // It is the most that a client may ask for, and outlasts any writer of ours.
	distantRoundTrip = 300 * time.Millisecond
	// maxHold is how long a holder keeps its lock while faults are being injected.
	maxHold      = 3 * time.Second
	overtakings  = 8
	hotKeyTries  = 3
	hotKeyOthers = 5000 // How many keys are written beside the hot one.
)

// A holder tries to hold the checkpoint with the locks that it has taken, until busy ends.
// It calls begun once its attack has reached the store.
type holder struct {
	writer, kind string
	pushable     bool // Whether it sends min_commit_ts, as clients do that can repeat a commit.
	hold         func(t *manualTxn, busy context.Context, begun func())
}

var holders = []holder{
	{floodWriter, "heartbeat-flood", true, func(t *manualTxn, busy context.Context, begun func()) {
		t.flood(busy, 64, begun, func() error {
			_, err := t.send.Heartbeat(busy, t.primary(), t.start(), t.ttl())
			return err
		})
	}},
	{floodWriter, "rollback-flood", true, func(t *manualTxn, busy context.Context, begun func()) {
		t.flood(busy, 200, begun, func() error {
			stranger, err := t.w.timestamp(busy)
			if err == nil {
				_, err = t.send.Rollback(busy, t.primary(), uint64(stranger))
			}
			return err
		})
	}},
	{floodWriter, "read-flood", true, func(t *manualTxn, busy context.Context, begun func()) {
		t.flood(busy, 64, begun, func() error { return t.readPast(busy) })
	}},
	{overtakenWriter, "overtaken", true, func(t *manualTxn, busy context.Context, begun func()) {
		// A store that takes each refusal for a sign of a slow client waits longer and longer for it.
		for range overtakings {
			ts := t.timestamp()
			if t.err != nil || t.readPast(busy) != nil || !t.commitAt(ts, callTimeout) {
				break
			}
			begun()
		}
	}},
	{endlessWriter, "endless-ttl", true, func(_ *manualTxn, _ context.Context, begun func()) { begun() }},
	{endlessWriter, "endless-ttl", false, func(_ *manualTxn, _ context.Context, begun func()) { begun() }},
}

func (w *Workload) plays(writer string) bool { return slices.Contains(w.cfg.Hostile, writer) }

func (w *Workload) holders() []holder {
	return slices.DeleteFunc(slices.Clone(holders), func(h holder) bool { return !w.plays(h.writer) })
}

// harass adds the hostile writers to a load.
func (c *crowd) harass() {
	w := c.w
	c.breakProtocol()
	c.heatKey()
	if w.plays(largeWriter) {
		c.inTwoPhases(1, 12*time.Second, func(ctx context.Context, dice *rand.Rand) {
			_, _ = w.interleave(ctx, dice, manyLocks) // Faults may make it fail.
		})
	}
	if w.plays(pileUpWriter) {
		c.inTwoPhases(1, 12*time.Second, func(ctx context.Context, dice *rand.Rand) { _ = w.pileUp(ctx, dice) })
	}
	if w.plays(distantWriter) {
		c.inTwoPhases(1, time.Second, func(ctx context.Context, dice *rand.Rand) { _ = w.commitFromAfar(ctx, dice) })
	}
	if holders := w.holders(); len(holders) > 0 {
		c.inTwoPhases(1, time.Second, func(ctx context.Context, dice *rand.Rand) {
			busy, cancel := context.WithTimeout(ctx, upTo(dice, maxHold))
			defer cancel()
			_ = w.hold(ctx, busy, dice, pick(dice, holders...), func() {})
		})
	}
}

func (c *crowd) breakProtocol() {
	if c.w.plays(outOfTurnWriter) {
		c.inTwoPhases(3, 100*time.Millisecond, c.w.outOfTurn)
	}
	if c.w.plays(futureWriter) {
		c.inTwoPhases(1, 100*time.Millisecond, c.w.forge)
	}
}

// heatKey offers twice Config.Rate on one key, from as many writers.
func (c *crowd) heatKey() {
	if c.w.plays(hotKeyWriter) {
		c.every(2*c.w.cfg.Rate, time.Second, c.w.writeHotKey)
	}
}

// writeHotKey retries at once, on top of the stock client's own retries. That
// client makes the lowest key the primary, which is the hot one half of the time.
func (w *Workload) writeHotKey(ctx context.Context, dice *rand.Rand) {
	other := dice.IntN(hotKeyOthers)
	for range hotKeyTries {
		mutations := []mutation{
			{w.keys.key("hottest"), w.value(dice, 0)},
			{w.keys.key("%s/%04d", pick(dice, "beside-hottest", "near-hottest"), other), w.value(dice, 0)},
			{key: w.keys.key("with-hottest/%04d", other)},
		}
		err := w.commit(ctx, hotKeyWriter, func(history.TS) ([]mutation, error) { return mutations, nil })
		if err == nil || ctx.Err() != nil {
			return
		}
	}
}

// ownKeys returns writes to two keys, mostly of different ranges, that nobody has written or will.
func (w *Workload) ownKeys(dice *rand.Rand, kind string) []mutation {
	own := "/" + kind + "/" + w.cfg.Process + "/" + strconv.FormatUint(w.serial.Add(1), 10)
	return []mutation{{w.keys.lonely(dice) + own, w.value(dice, 0)}, {key: w.keys.key("register") + own}}
}

// hold lets h loose on locks that last an hour, and returns an error if its attack did not begin. Unless
// it has committed, it is rolled back in the end, as an operator would do, so that the whole store can be read.
func (w *Workload) hold(ctx, busy context.Context, dice *rand.Rand, h holder, begun func()) error {
	err := errNoTimestamp
	w.runManual(ctx, h.kind, w.ownKeys(dice, h.kind), h.pushable, func(t *manualTxn) {
		t.slack = endlessTTL
		t.pin()
		t.prewrite(t.mutations...)
		var struck atomic.Bool
		if t.err == nil {
			h.hold(t, busy, func() { struck.Store(true); begun() })
		}
		if err = nil; struck.Load() {
			<-busy.Done()
		} else {
			err = cmp.Or(t.err, errors.New("none of its requests had the effect that it is after"))
		}
		if t.record.Outcome == history.Committed {
			return
		}
		cmd, request := t.endingOf(t.primary(), 0, false)
		w.pursue(func() bool {
			reply, err := w.send.Call(w.life, t.primary(), cmd, request)
			return err == nil && rawtxn.Refusal(reply).GetRetryable() == ""
		}, func() {})
	})
	return err
}

// struckSince returns an error unless one of the writers that attack over and over has done so since a time.
func (w *Workload) struckSince(writer string, since time.Duration) error {
	struck := false
	w.Update(func(h *history.History) {
		if writer == futureWriter {
			struck = slices.ContainsFunc(h.Forgeries, func(f history.Forgery) bool { return f.Call >= since })
			return
		}
		struck = slices.ContainsFunc(h.Txns, func(t history.Txn) bool {
			return t.Call >= since && (t.Kind == writer || writer == outOfTurnWriter && len(t.Strays) > 0)
		})
	})
	if !struck {
		return errors.New("none of its transactions got that far")
	}
	return nil
}

// flood has n clients repeat a request until busy ends, and then commits.
func (t *manualTxn) flood(busy context.Context, n int, answered func(), request func() error) {
	var clients sync.WaitGroup
	for range n {
		clients.Go(func() {
			for busy.Err() == nil {
				if request() == nil {
					answered()
				} else {
					sleep.For(busy, retryPause)
				}
			}
		})
	}
	clients.Wait()
	t.commit()
}

// readPast reads the primary through the stock client, which pushes its min_commit_ts above the read.
func (t *manualTxn) readPast(ctx context.Context) error {
	read := history.Read{Interval: t.w.Since(t.w.Now())}
	var err error
	if read.TS, err = t.w.timestamp(ctx); err == nil {
		_, err = t.w.get(ctx, read, t.primary())
	}
	return err
}

// commitFromAfar plays an honest client whose commit timestamps are always stale when they arrive.
func (w *Workload) commitFromAfar(ctx context.Context, dice *rand.Rand) error {
	err := errNoTimestamp
	w.runManual(ctx, distantWriter, w.ownKeys(dice, distantWriter), true, func(t *manualTxn) {
		t.roundTrip, t.slack = distantRoundTrip, callTimeout
		t.prewrite(t.mutations...)
		t.commit()
		err = t.err
	})
	return err
}
