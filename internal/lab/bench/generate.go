package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/lab/bench/result"
	"github.com/rangefeed/rangefeed/internal/lab/lean"
	"github.com/rangefeed/rangefeed/internal/lab/workload"
	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	// These bound a generator's memory. With so much open it sheds new transactions,
	// and counts them. It is room for all that one generator offers in three seconds, which
	// is longer than client/kv lets a transaction wait in an overload.
	maxOpenWrites = 2_000_000
	maxOpenTxns   = 100_000
	// The stock client has several goroutines for each transaction, and client/kv one.
	maxOpenStockTxns = 50_000

	submitInterval = time.Millisecond // What is due is submitted at most this often.
	lateStart      = 100 * time.Millisecond
	// So long after the end, what a slow generator has still not started is shed.
	lastCall = 2 * time.Second
	// An application goes on starting a transaction over for this long.
	retryPatience = 10 * time.Second
)

// Writing says how a generator talks to the cluster.
type Writing struct {
	// Stock is TiKV's Go client with its default settings, in place of client/kv.
	Stock bool
	// Commit, if set, is client/kv's protocol, in place of the one that the cluster asks for.
	Commit sequence.Protocol
	// Linger and BusyPause are those of package lean.
	Linger, BusyPause time.Duration
}

// A driver runs transactions as a lean.Client does.
type driver interface {
	Submit(...*lean.Txn)
	Drain(context.Context) error
	Stats() lean.Stats
	Close()
}

// A writer runs transactions and keeps the account of those that commit.
type writer struct {
	session *Session
	how     Writing
	db      driver
	maxOpen int // Transactions.

	mu         sync.Mutex
	record     result.Writer
	openTxns   int
	openWrites int
	openSince  map[timestamp.TS]int // Open transactions, by a timestamp from before they began.
	reason     string               // What a store said when it refused a request.
	reasonless int                  // Transactions that were refused without one.
}

func (s *Session) newWriter(ctx context.Context, generator int, how Writing) (*writer, error) {
	if how.Stock {
		db, err := s.stockClient()
		if err != nil {
			return nil, err
		}
		return s.writerOn(newStock(db), generator, how), nil
	}
	db, err := s.target.openLean(ctx, how)
	if err != nil {
		return nil, err
	}
	return s.writerOn(db, generator, how), nil
}

func (t Target) openLean(ctx context.Context, how Writing) (*lean.Client, error) {
	cfg := lean.Config{Config: kv.Config{Control: t.Control, Linger: how.Linger, Commit: how.Commit}, Patience: retryPatience}
	dir, err := certs.Open(t.Certs)
	if err != nil {
		return nil, err
	}
	if dir != nil {
		cfg.CA, cfg.Cert, cfg.Key = dir.Files()
	}
	return lean.Open(ctx, cfg)
}

func (s *Session) writerOn(db driver, generator int, how Writing) *writer {
	maxOpen := maxOpenTxns
	if how.Stock {
		maxOpen = maxOpenStockTxns
	}
	w := &writer{
		session: s, maxOpen: maxOpen, how: how, db: db, openSince: map[timestamp.TS]int{},
		record: result.Writer{Generator: generator, Ledger: result.NewLedger(s.plan)},
	}
	s.record(func(*result.Part) { s.writers = append(s.writers, w) })
	return w
}

// trackLocked counts t as open, and sets its Done to enter its outcome in the
// account and then to call then, with w.mu held.
func (w *writer) trackLocked(t *lean.Txn, then func(lean.Result)) {
	since := timestamp.TS(w.session.probed.Load())
	w.openTxns++
	w.openWrites += len(t.Writes)
	w.openSince[since]++
	t.Done = func(r lean.Result) {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.openTxns--
		w.openWrites -= len(t.Writes)
		w.openSince[since]--
		if w.openSince[since] == 0 {
			delete(w.openSince, since)
		}
		if r.Outcome == lean.Committed {
			for _, write := range t.Writes {
				w.record.Ledger.Enter(r.CommitTS, write.Key, write.Value, write.Delete)
			}
			if w.session.plan.Old.Count() > 0 {
				w.session.rows.committed(r.CommitTS, t.Writes)
			}
		}
		then(r)
	}
}

// finish waits for what is still open, for as long as the session's patience
// lasts, and hands the account to the session.
func (w *writer) finish(ctx context.Context) {
	ctx, cancel := w.session.untilGivingUp(ctx)
	defer cancel()
	err := w.db.Drain(ctx)
	stats := w.db.Stats()
	w.db.Close()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.record.Messages, w.record.Sequenced = stats.Messages, stats.Sequenced
	if err != nil && !errors.Is(err, ctx.Err()) { // One that is stopped early still knows how far its record holds.
		w.record.Problem = err.Error()
	}
	if w.openTxns > 0 {
		w.record.Unfinished, w.record.CertainUpTo = w.openTxns, slices.Min(slices.Collect(maps.Keys(w.openSince)))
	}
	if stats.SaturatedSeconds > 0 {
		w.session.note(factSaturated, float64(stats.SaturatedSeconds))
	}
	if w.reason != "" {
		w.session.note(fmt.Sprintf("%s %.100q", factRefusalSaid, w.reason), 1)
	}
	if w.reasonless > 0 {
		w.session.note(factNoReason, float64(w.reasonless))
	}
	w.session.record(func(p *result.Part) { p.Writers = append(p.Writers, &w.record) })
}

// Generate offers one generator's share of the plan's traffic. The loop is
// open: a transaction is due when its schedule says, however slow the earlier
// ones are, and its latency counts from then.
func (s *Session) Generate(ctx context.Context, index int, how Writing) error {
	w, err := s.newWriter(ctx, index, how)
	if err != nil {
		return err
	}
	return w.generateAll(ctx)
}

// generateAll offers the writer's share of the whole run, and finishes.
func (w *writer) generateAll(ctx context.Context) error {
	s := w.session
	defer w.finish(ctx)
	w.generate(ctx, workload.NewSource(s.plan.Traffic, s.seed(), w.record.Generator, s.plan.Generators), result.Window{To: s.plan.Seconds})
	return ctx.Err()
}

func (s *Session) seed() uint64 { return uint64(s.plan.Start.Unix()) }

// generate offers all that the source has for a window.
func (w *writer) generate(ctx context.Context, source *workload.Source, window result.Window) {
	s, end := w.session, seconds(window.To)
	source.SkipTo(seconds(window.From))
	s.sleepUntil(ctx, window.From)
	var batch []*lean.Txn
	for due, next := source.Next(); due < end && ctx.Err() == nil; {
		time.Sleep(max(due-time.Since(s.zero), submitInterval))
		for now := time.Since(s.zero); due <= now && due < end; due, next = source.Next() {
			if w.offer(next, due, now-due, now > end+lastCall) {
				batch = append(batch, next)
			}
		}
		w.db.Submit(batch...)
		clear(batch)
		batch = batch[:0]
	}
}

// offer counts a transaction, and reports whether it is to be started.
func (w *writer) offer(t *lean.Txn, due, delay time.Duration, over bool) bool {
	t.BusyPause = w.how.BusyPause
	w.session.joinSurge(t, due)
	cool := w.session.plan.Hottest > 0 && !workload.WritesHotLoad(t.Writes)
	w.mu.Lock()
	defer w.mu.Unlock()
	start := !over && w.openTxns < w.maxOpen && w.openWrites < maxOpenWrites
	if start {
		w.trackLocked(t, func(r lean.Result) { w.endedLocked(t, micros(due), cool, r) })
	}
	if t.Intent != lean.Commit {
		return start
	}
	tally := w.record.At(micros(due))
	tally.Offered++
	if cool {
		tally.Cool++
	}
	if !start {
		tally.Shed++
		return false
	}
	tally.Unfinished++
	if delay > lateStart {
		tally.Late++
	}
	return true
}

func (w *writer) endedLocked(t *lean.Txn, due result.Micros, cool bool, r lean.Result) {
	now := w.session.now()
	tally := w.record.At(due)
	tally.Refusals += r.Busy
	if r.Reason != "" {
		w.reason = r.Reason
	} else if r.Busy > 0 {
		w.reasonless++
	}
	if t.Intent != lean.Commit {
		tally.Aborted++
		return
	}
	tally.Unfinished--
	tally.Retried += min(r.Retries, 1)
	tally.Evicted += min(r.Evicted, 1)
	if r.Unknown {
		tally.Unknown++
	}
	switch {
	case r.Outcome == lean.Conflicted:
		tally.Conflicted++
		return
	case r.Outcome == lean.TimedOut:
		tally.TimedOut++
		return
	case cool:
		tally.CoolCommitted++
	}
	tally = w.record.At(now)
	tally.Committed++
	tally.Changes += len(t.Writes)
	w.session.committed.Add(1)
	if result.Sampled(r.CommitTS, w.session.plan.AckStride()) {
		w.record.Acks = append(w.record.Acks, result.Ack{At: now, Latency: now - due, TS: r.CommitTS})
	}
}
