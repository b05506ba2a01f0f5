package bench

import (
	"context"
	"sync"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/bench/result"
	"github.com/rangefeed/rangefeed/internal/lab/lean"
	"github.com/rangefeed/rangefeed/internal/lab/workload"
)

const (
	// A generator with so many writes open sheds new transactions, and counts them.
	maxOpenWrites  = 2_000_000
	submitInterval = time.Millisecond // What is due is submitted at most this often.
	// So long after the end, what an overload has kept from starting is shed.
	lastCall     = 2 * time.Second
	drainTimeout = 2 * time.Minute
)

// A writer runs transactions and keeps the account of those that commit.
type writer struct {
	session *Session
	db      *lean.Client

	mu         sync.Mutex
	record     result.Writer
	openWrites int
}

func (s *Session) newWriter(ctx context.Context, generator int, linger time.Duration) (*writer, error) {
	db, err := lean.Open(ctx, lean.Config{Control: s.target.Control, TLS: s.tls(), Linger: linger})
	if err != nil {
		return nil, err
	}
	return &writer{session: s, db: db, record: result.Writer{Generator: generator, Ledger: result.NewLedger(s.plan)}}, nil
}

// enter is called with w.mu held.
func (w *writer) enter(t *lean.Txn, r lean.Result) {
	if r.Outcome == lean.Committed {
		for _, write := range t.Writes {
			w.record.Ledger.Enter(r.CommitTS, write.Key, write.Value, write.Delete)
		}
	}
}

// finish settles what is still open and hands the account to the session.
func (w *writer) finish(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	err := w.db.Drain(ctx)
	w.record.Messages = w.db.Messages()
	w.db.Close()
	if err != nil {
		w.record.Problem = err.Error()
	}
	w.session.record(func(p *result.Part) { p.Writers = append(p.Writers, &w.record) })
}

// Generate offers one generator's share of the plan's traffic. The loop is
// open: a transaction is due when its schedule says, however slow the earlier
// ones are, and its latency counts from then.
func (s *Session) Generate(ctx context.Context, index int, linger time.Duration) error {
	w, err := s.newWriter(ctx, index, linger)
	if err != nil {
		return err
	}
	defer time.AfterFunc(time.Until(s.zero)+seconds(s.plan.Seconds)+lastCall, w.db.Withdraw).Stop()
	defer w.finish(ctx)
	source := workload.NewSource(s.plan.Traffic, uint64(s.plan.Start.Unix()), index, s.plan.Generators)
	s.sleepUntil(ctx, 0)
	var batch []*lean.Txn
	end := seconds(s.plan.Seconds)
	for due, next := source.Next(); due < end && ctx.Err() == nil; {
		time.Sleep(max(due-time.Since(s.zero), submitInterval))
		for now := time.Since(s.zero); due <= now && due < end; due, next = source.Next() {
			if w.offer(next, micros(due)) {
				batch = append(batch, next)
			}
		}
		w.db.Submit(batch...)
		batch = batch[:0]
	}
	return ctx.Err()
}

// offer counts a transaction, and reports whether there is room to start it.
func (w *writer) offer(t *lean.Txn, due result.Micros) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	tally, room := w.record.At(due), w.openWrites < maxOpenWrites
	if t.Intent == lean.Commit {
		if tally.Offered++; !room {
			tally.Shed++
		}
	}
	if room {
		w.openWrites += len(t.Writes)
		t.Done = func(r lean.Result) { w.ended(t, due, r) }
	}
	return room
}

func (w *writer) ended(t *lean.Txn, due result.Micros, r lean.Result) {
	now := w.session.now()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.openWrites -= len(t.Writes)
	w.enter(t, r)
	tally := w.record.At(due)
	if t.Intent != lean.Commit {
		tally.Aborted++
		return
	}
	if r.Outcome == lean.Withdrawn {
		tally.Shed++
		return
	}
	tally.Retried += min(r.Retries, 1)
	tally.Evicted += min(r.Evicted, 1)
	if r.Unknown {
		tally.Unknown++
	}
	if r.Outcome == lean.Conflicted {
		tally.Conflicted++
		return
	}
	tally = w.record.At(now)
	tally.Committed++
	tally.Changes += len(t.Writes)
	w.session.committed.Add(1)
	if result.Sampled(r.CommitTS, w.session.plan.AckStride()) {
		w.record.Acks = append(w.record.Acks, result.Ack{At: now, Latency: now - due, TS: r.CommitTS})
	}
}
