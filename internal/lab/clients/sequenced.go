package clients

import (
	"context"
	"errors"

	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/lab/history"
	"github.com/rangefeed/rangefeed/internal/window"
)

// inOneCall reports whether the next transaction is to be sequenced. Every second one is, so that both protocols meet on all keys.
func (w *Workload) inOneCall() bool {
	return w.turns.Add(1)%2 == 0 || !w.mayUseTwoPhases(&w.lulls.ordinary)
}

// commitInOneCall is commit through kv.Txn.
func (w *Workload) commitInOneCall(ctx context.Context, kind string, plan func(start history.TS) ([]mutation, error)) error {
	ctx = window.Bypassed(ctx) // The faults are to meet all of the load, and not what a careful writer lets through.
	call := w.Now()
	txn, err := w.own.Begin(ctx)
	if err != nil {
		return err
	}
	mutations, err := plan(history.TS(txn.Start()))
	for _, m := range mutations {
		if m.value == nil {
			err = errors.Join(err, txn.Delete([]byte(m.key)))
		} else {
			err = errors.Join(err, txn.Set([]byte(m.key), m.value))
		}
	}
	if err != nil || len(mutations) == 0 {
		return err
	}
	record := history.Txn{Interval: w.Since(call), Kind: kind, StartTS: history.TS(txn.Start())}
	return w.recordCall(record, mutations, func() (kv.Timestamp, error) { return txn.Commit(ctx) })
}

// writeBlindly is write through kv.DB.Write, which takes start timestamps of its own.
func (w *Workload) writeBlindly(ctx context.Context, kind string, mutations []mutation) {
	call := w.Now()
	before, err := w.timestamp(ctx)
	if err != nil || len(mutations) == 0 {
		return
	}
	var writes []kv.Write
	for _, m := range mutations {
		writes = append(writes, kv.Write{Key: []byte(m.key), Value: m.value, Delete: m.value == nil})
	}
	record := history.Txn{Interval: w.Since(call), Kind: kind, StartTS: before, Blind: true}
	_ = w.recordCall(record, mutations, func() (kv.Timestamp, error) { return w.own.Write(window.Bypassed(ctx), writes...) }) // It is in the history.
}

// recordCall commits, and records the outcome. It goes on asking about one that is unknown.
func (w *Workload) recordCall(record history.Txn, mutations []mutation, commit func() (kv.Timestamp, error)) error {
	for _, m := range mutations {
		record.Writes = append(record.Writes, m.write())
	}
	unpin := w.pin()
	ts, err := commit()
	record.Return, record.CommitTS, record.Outcome = w.Now(), history.TS(ts), history.Committed
	if err != nil {
		record.Outcome, record.Error = history.Aborted, brief(err)
	}
	unknown, ok := errors.AsType[*kv.UnknownError](err)
	if !ok {
		w.conclude(record, "", unpin)
		return err
	}
	record.Outcome = history.Unknown
	w.pursue(func() bool {
		ctx, cancel := context.WithTimeout(w.life, callTimeout)
		defer cancel()
		ts, err := unknown.Resolve(ctx)
		switch {
		case ts != 0: // The oracle may have taken that timestamp only after the call had given up.
			record.Settled, record.SettledTS, record.CommitTS, record.Return = history.Committed, history.TS(ts), history.TS(ts), w.Now()
		case err == nil || forgottenIn(err): // The pin would have kept a commit.
			record.Settled = history.Aborted
		}
		return record.Settled != ""
	}, func() { w.file(record, unpin) })
	return err
}
