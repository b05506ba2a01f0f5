package clients

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/txnkv/txnlock"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/history"
	"github.com/rangefeed/rangefeed/internal/lab/rawtxn"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

const (
	scanRows = 500
	// orphansLeft is how many transactions of each kind vanish just before the end.
	orphansLeft = 3
)

// Recover demands all that is due once the faults have healed and Load has
// ended, and reports whether it got it. It stops at the first goal that is
// missed, which the history records.
func (w *Workload) Recover() bool {
	w.calm.Store(true)
	dice := w.dice()
	if !w.cfg.BankOnly {
		ctx, cancel := context.WithTimeout(w.life, callTimeout)
		for range orphansLeft {
			for _, s := range quickScripts {
				w.play(ctx, dice, s, false)
			}
		}
		cancel()
	}
	// Nothing reads or writes until the consumers have twice caught up, since
	// a client that met a lock would clear it for the stores.
	return w.catchUp("checkpoints pass orphaned locks") &&
		w.Await("every range has a leader and three replicas", w.allReady) &&
		w.catchUp("checkpoints advance with no writes") &&
		w.Await("every unknown outcome is settled", w.allSettled) &&
		w.Await("the bank and the hot keys take writes", w.writeEverywhere) &&
		w.Await("the whole store can be read", w.readEverything) &&
		w.catchUp("every commit is covered") &&
		w.replay() &&
		w.outliveCheckpoints()
}

// outliveCheckpoints holds locks until every consumer has passed them, and then
// commits: a live transaction neither stops the feed nor is aborted for it.
func (w *Workload) outliveCheckpoints() bool {
	if w.cfg.BankOnly {
		return true
	}
	dice, passed := w.dice(), false
	return w.Await("a long transaction commits", func(ctx context.Context) error {
		// An earlier attempt's locks may still be there, so each has keys of its own.
		own := fmt.Sprintf("/long/%s/%d", w.cfg.Process, w.serial.Add(1))
		mutations := []mutation{{w.keys.hot(0) + own, w.value(dice, 0)}, {w.keys.plain(plainKeys-1) + own, w.value(dice, 0)}}
		err := errNoTimestamp
		w.runManual(ctx, "outlive", mutations, true, func(t *manualTxn) {
			t.slack = 2 * w.cfg.Patience
			t.prewrite(t.mutations...)
			passed = t.err == nil && w.catchUp("checkpoints pass a live transaction")
			t.commit()
			err = t.err
		})
		return err
	}) && passed && w.catchUp("the long transaction is covered")
}

// Await repeats an attempt until it succeeds or patience runs out, and records and reports which.
func (w *Workload) Await(what string, attempt func(context.Context) error) bool {
	return w.Expect(what, w.insist(attempt))
}

// AwaitTimestamp is Await for a fresh timestamp.
func (w *Workload) AwaitTimestamp() (ts history.TS, ok bool) {
	ok = w.Await("the oracle answers", func(ctx context.Context) (err error) { ts, err = w.timestamp(ctx); return err })
	return ts, ok
}

// catchUp waits for every standing consumer to pass a fresh timestamp.
func (w *Workload) catchUp(what string) bool {
	target, ok := w.AwaitTimestamp()
	if !ok {
		return false
	}
	met, deadline := true, w.Now()+w.cfg.Patience
	for _, c := range w.standing {
		lineage, checkpoint := c.position()
		for checkpoint < target && w.Now() < deadline && sleep.For(w.life, retryPause/10) {
			lineage, checkpoint = c.position()
		}
		goal := history.Goal{What: what, Lineage: lineage, Checkpoint: target}
		if checkpoint < target {
			met, goal.Missed = false, fmt.Sprintf("after %s, %s is at %d, short of %d", w.cfg.Patience, lineage, checkpoint, target)
		}
		w.Update(func(h *history.History) { h.Goals = append(h.Goals, goal) })
	}
	return met
}

func (w *Workload) allReady(ctx context.Context) (err error) {
	for _, node := range w.cfg.Control {
		err = errors.Join(err, w.status(ctx, node))
	}
	return err
}

func (w *Workload) allSettled(context.Context) error {
	w.ledger.forceful.Store(true)
	if n := w.ledger.unsettled.Load(); n > 0 {
		return fmt.Errorf("%d are not", n)
	}
	return nil
}

// writeEverywhere writes each key on its own, since another workload may still be busy.
func (w *Workload) writeEverywhere(ctx context.Context) error {
	dice := w.dice()
	for i := range hotKeys {
		err := w.insist(func(ctx context.Context) error {
			return w.commit(ctx, "last", func(history.TS) ([]mutation, error) { return []mutation{{w.keys.hot(i), w.value(dice, 0)}}, nil })
		})
		if err != nil {
			return err
		}
	}
	return w.commit(ctx, "last", func(start history.TS) (ms []mutation, err error) {
		for i := 0; i < accounts && err == nil; i++ {
			var rows []history.Write
			if rows, err = w.get(ctx, history.Read{Interval: w.Since(w.Now()), TS: start}, w.keys.account(i)); err == nil {
				ms = append(ms, w.balance(w.keys.account(i), balanceOf(rows[0])))
			}
		}
		return ms, err
	})
}

func (w *Workload) readEverything(ctx context.Context) error { return w.scanEverything(ctx, 0, 0) }

// scanEverything reads at a timestamp, or at a fresh one if that is zero. Unless asOf is zero, the result must be the state
// as of then instead. It scans by hand, because client-go passes over empty values.
func (w *Workload) scanEverything(ctx context.Context, at, asOf history.TS) (err error) {
	span := w.keys.all()
	read := history.Read{Interval: w.Since(w.Now()), Scan: &span, Final: asOf == 0}
	if at == 0 {
		if at, err = w.timestamp(ctx); err != nil {
			return err
		}
	}
	read.TS = cmp.Or(asOf, at)
	for from, done := string(span.Start), false; !done; {
		var end string
		reply, err := w.send(ctx, from, func(rangeEnd string) *tikvrpc.Request {
			if end = rangeEnd; end == "" || span.End != "" && end > string(span.End) {
				end = string(span.End)
			}
			return tikvrpc.NewRequest(tikvrpc.CmdScan,
				&kvrpcpb.ScanRequest{StartKey: []byte(from), EndKey: []byte(end), Limit: scanRows, Version: uint64(at)})
		})
		if err != nil {
			return err
		}
		page := reply.(*kvrpcpb.ScanResponse)
		if locked, err := w.clearLocks(ctx, page); err != nil {
			return err
		} else if locked {
			continue
		}
		for _, pair := range page.Pairs {
			read.Rows = append(read.Rows, history.Write{Key: history.Key(pair.Key), Value: history.ValueOf(pair.Value)})
			from = string(pair.Key) + "\x00"
		}
		if len(page.Pairs) < scanRows || from == end {
			from, done = end, end == string(span.End)
		}
	}
	w.recordRead(read)
	return nil
}

// clearLocks reports whether a page met locks, and if so does what it can about them.
func (w *Workload) clearLocks(ctx context.Context, page *kvrpcpb.ScanResponse) (bool, error) {
	var locks []*txnlock.Lock
	for _, pair := range append(page.Pairs[:len(page.Pairs):len(page.Pairs)], &kvrpcpb.KvPair{Error: page.Error}) {
		if lock := pair.Error.GetLocked(); lock != nil {
			locks = append(locks, txnlock.NewLock(lock))
		} else if pair.Error != nil {
			return false, errors.New(pair.Error.String())
		}
	}
	if len(locks) == 0 {
		return false, nil
	}
	wait, err := w.db.GetLockResolver().ResolveLocks(tikv.NewBackoffer(ctx, rawtxn.BackoffMillis), 0, locks)
	if err == nil && !sleep.For(ctx, min(retryPause, time.Duration(wait)*time.Millisecond)) {
		err = fmt.Errorf("%s stays", locks[0])
	}
	return true, err
}

// replay has each capture node serve a snapshot and all the history that is
// held, and the stores audit the same.
func (w *Workload) replay() bool {
	if w.cfg.BankOnly {
		return true
	}
	dice, all, until := w.dice(), history.Filter{Span: w.keys.all()}, w.anchored()
	from := w.began
	w.Update(func(h *history.History) { // Above these, the horizon cannot be.
		for _, a := range h.Acks {
			from = max(from, a.TS)
		}
		for _, c := range h.Collections {
			from = max(from, c.Horizon)
		}
	})
	for _, node := range w.cfg.Capture {
		c := &consumer{w: w, dice: dice, name: "replay", node: node,
			Request: history.Request{Filter: all, Resume: from, Until: until, Snapshot: true, Before: true}}
		ctx, cancel := context.WithTimeout(w.life, w.cfg.Patience)
		ending := c.follow(ctx)
		cancel()
		if ending != history.Ended {
			return w.Expect("a new consumer can load and replay", fmt.Errorf("%s on %s: %s", c.lineage, node, ending))
		}
	}
	return w.Await("the stores can be audited", func(ctx context.Context) error { return w.audit(ctx, dice, all, from, until) })
}

// Release deletes the named consumer, which would hold history back for days.
func (w *Workload) Release(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for {
		// This run is done with the name, so a late copy does it no harm.
		if err := w.feed.DeleteConsumer(ctx, w.anchorName()); !errors.Is(err, client.ErrUnavailable) {
			return err
		}
	}
}
