package clients

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/rangefeed/rangefeed/internal/lab/history"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/store/txn"
)

// recentCommits is how many commit timestamps are kept to resume from.
const recentCommits = 2048

// A ledger tracks the commits whose outcome is not yet known, and the last known ones.
type ledger struct {
	unsettled atomic.Int64
	// forceful lets those who settle roll back a lock past its time to live.
	// Until then they only look, so that they do none of the stores' work.
	forceful atomic.Bool

	mu     sync.Mutex
	pins   map[uint64]history.TS
	recent []history.TS
}

// pin keeps the horizon below any commit timestamp taken from now on, until
// unpin is called, so that the store can still say how that commit went.
func (w *Workload) pin() (unpin func()) {
	l, id := &w.ledger, w.serial.Add(1)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.pins == nil {
		l.pins = map[uint64]history.TS{}
	}
	l.pins[id] = w.anchored()
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.pins, id)
	}
}

// collectable returns the highest horizon that spares the anchor and the pins.
func (w *Workload) collectable() history.TS {
	w.ledger.mu.Lock()
	defer w.ledger.mu.Unlock()
	ts := w.anchored()
	for _, pin := range w.ledger.pins {
		ts = min(ts, pin)
	}
	return ts
}

// nearCommit returns a timestamp no higher than limit, and if it can, one
// at or right beside a recent commit's, where bounds are got wrong.
func (w *Workload) nearCommit(dice *rand.Rand, limit history.TS) history.TS {
	w.ledger.mu.Lock()
	defer w.ledger.mu.Unlock()
	recent := w.ledger.recent
	if len(recent) == 0 {
		return limit
	}
	back := dice.IntN(min(len(recent), pick(dice, 50, 300, recentCommits)))
	return min(limit, recent[len(recent)-1-back]+pick[history.TS](dice, 0, 1, 1, 2)-1)
}

// conclude records a transaction, after asking the store about an outcome that is unknown or may be torn.
func (w *Workload) conclude(record history.Txn, primary string, unpin func()) {
	file := func() { w.file(record, unpin) }
	if record.Outcome == history.Unknown || len(record.Strays) > 0 {
		w.pursue(func() bool { return w.settle(&record, primary) && w.learnFates(&record) }, file)
		return
	}
	// Bulk commits would leave only the last moment to resume from.
	if l := &w.ledger; record.Outcome == history.Committed && record.Kind != BulkKind {
		l.mu.Lock()
		l.recent = append(l.recent[max(0, len(l.recent)-recentCommits+1):], record.CommitTS)
		l.mu.Unlock()
	}
	file()
}

func (w *Workload) file(record history.Txn, unpin func()) {
	unpin()
	w.Update(func(h *history.History) { h.Txns = append(h.Txns, record) })
}

// forgottenIn reports whether a client's error quotes a store that has no record of a transaction below the horizon.
func forgottenIn(err error) bool { return strings.Contains(err.Error(), "outcome is no longer known") }

// pursue repeats an attempt in the background until it succeeds or the workload
// closes, and then calls done. Recovery is not complete before that.
func (w *Workload) pursue(attempt func() bool, done func()) {
	w.ledger.unsettled.Add(1)
	w.background.Go(func() {
		for sleep.For(w.life, 2*retryPause) && !attempt() {
			continue
		}
		done()
		w.ledger.unsettled.Add(-1)
	})
}

// learnFates reports whether the store has told the fate of every key, if the
// transaction may be torn. It ends no lock: that is for the stores to do.
func (w *Workload) learnFates(record *history.Txn) bool {
	if len(record.Strays) == 0 {
		return true
	}
	ctx, cancel := context.WithTimeout(w.life, callTimeout)
	defer cancel()
	var fates []history.TS
	for _, write := range record.Writes {
		// The rollback of a key that has no lock bars a prewrite that is still on its way.
		reply, err := w.send.Call(ctx, string(write.Key), tikvrpc.CmdCheckTxnStatus, &kvrpcpb.CheckTxnStatusRequest{
			PrimaryKey: []byte(write.Key), LockTs: uint64(record.StartTS), CurrentTs: uint64(record.StartTS), RollbackIfNotExist: true})
		status, _ := reply.(*kvrpcpb.CheckTxnStatusResponse)
		if err != nil || status.Error != nil && !w.forgotten(status.Error, record.StartTS) || status.LockTtl != 0 {
			return false
		}
		fates = append(fates, history.TS(status.CommitVersion))
	}
	record.Fates = fates
	return true
}

// forgotten reports whether a store has found neither a lock nor a commit of a transaction, and will
// not call it rolled back, because the horizon has passed its start. The store cannot know that
// no commit was collected. The workload does, since its pin has kept the horizon below any.
func (w *Workload) forgotten(refusal *kvrpcpb.KeyError, start history.TS) bool {
	return refusal.GetAbort() == txn.ErrForgotten.Error() && start <= w.collectable()
}

// settle reports whether the transaction's fate is known, after asking its primary if need be.
func (w *Workload) settle(record *history.Txn, primary string) bool {
	if record.Outcome != history.Unknown || record.Settled != "" {
		return true
	}
	ctx, cancel := context.WithTimeout(w.life, callTimeout)
	defer cancel()
	now := record.StartTS
	if w.ledger.forceful.Load() {
		now, _ = w.timestamp(ctx) // Zero only looks.
	}
	reply, err := w.send.Call(ctx, primary, tikvrpc.CmdCheckTxnStatus,
		&kvrpcpb.CheckTxnStatusRequest{PrimaryKey: []byte(primary), LockTs: uint64(record.StartTS), CurrentTs: uint64(now)})
	if err != nil {
		return false
	}
	switch status := reply.(*kvrpcpb.CheckTxnStatusResponse); {
	case status.CommitVersion != 0:
		record.Settled, record.SettledTS = history.Committed, history.TS(status.CommitVersion)
	case status.Error.GetTxnNotFound() != nil, w.forgotten(status.Error, record.StartTS), status.Error == nil && status.LockTtl == 0:
		// The primary was locked once, and the pin would have kept a commit record.
		record.Settled = history.Aborted
	case status.Error != nil:
		record.Error = fmt.Sprintf("settling: %.200s", status.Error)
	}
	return record.Settled != ""
}
