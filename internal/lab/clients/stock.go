package clients

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/txnkv"
	"github.com/tikv/client-go/v2/txnkv/transaction"

	"github.com/rangefeed/rangefeed/internal/lab/history"
)

const (
	accounts       = 20
	openingBalance = 1000
	// Registers move to a new key this often, which keeps each search short.
	registerLife = 2 * time.Second
	wideKeys     = 400
)

// commit runs a transaction through the stock client or through ours. plan may read, and says what to write.
func (w *Workload) commit(ctx context.Context, kind string, plan func(start history.TS) ([]mutation, error)) error {
	if w.inOneCall() {
		return w.commitInOneCall(ctx, kind, plan)
	}
	return w.commitThrough(ctx, w.db, kind, plan)
}

func (w *Workload) commitThrough(ctx context.Context, db *txnkv.Client, kind string, plan func(start history.TS) ([]mutation, error)) error {
	call := w.Now()
	// Begin would take the timestamp itself, and wait for the oracle for ever.
	start, err := w.timestamp(ctx)
	if err != nil {
		return err
	}
	txn, err := db.Begin(tikv.WithStartTS(uint64(start)))
	if err != nil {
		return err
	}
	record := history.Txn{Kind: kind, StartTS: start, Outcome: history.Committed}
	mutations, err := plan(record.StartTS)
	for _, m := range mutations {
		record.Writes = append(record.Writes, m.write())
		if err == nil && m.value == nil {
			err = txn.Delete([]byte(m.key))
		} else if err == nil {
			err = txn.Set([]byte(m.key), m.value)
		}
	}
	if err != nil || len(mutations) == 0 {
		_ = txn.Rollback() // Nothing has been sent.
		return err
	}
	unpin := w.pin()
	err = txn.Commit(ctx)
	committer := transaction.TxnProbe{KVTxn: txn}.GetCommitter()
	if !committer.IsNil() {
		record.CommitTS = history.TS(committer.GetCommitTS())
	}
	// Any other error is the client's word that nothing was committed, and the
	// checker holds the store to it.
	primary := ""
	if err != nil {
		record.Outcome, record.Error = history.Aborted, brief(err)
		if record.CommitTS != 0 && (tikverr.IsErrorUndetermined(err) || ctx.Err() != nil) {
			record.Outcome, primary = history.Unknown, string(committer.GetPrimaryKey())
		}
	}
	record.Interval = w.Since(call)
	w.conclude(record, primary, unpin)
	return err
}

// write commits without reading. How it went is in the history.
func (w *Workload) write(ctx context.Context, kind string, mutations ...mutation) {
	if w.writes.Add(1)%3 == 0 {
		w.writeBlindly(ctx, kind, mutations)
		return
	}
	_ = w.commit(ctx, kind, func(history.TS) ([]mutation, error) { return mutations, nil })
}

func (w *Workload) ordinary(ctx context.Context, dice *rand.Rand) {
	w.write(ctx, "ordinary", w.mutations(dice, 1+dice.IntN(4), w.keys.any)...)
}

// wide spreads over many ranges. It keeps to keys of its own, or it would always conflict.
func (w *Workload) wide(ctx context.Context, dice *rand.Rand) {
	key := func(dice *rand.Rand) string { return w.keys.plain(dice.IntN(plainKeys/4)*4) + "/wide" }
	w.write(ctx, "wide", w.mutations(dice, 1+dice.IntN(wideKeys), key)...)
}

func (w *Workload) huge(ctx context.Context, dice *rand.Rand) {
	size := pick(dice, 64<<10, 64<<10, 300<<10, 1<<20, maxValue)
	w.write(ctx, "huge", mutation{w.keys.huge(dice.IntN(hugeKeys)), w.value(dice, size)},
		mutation{key: w.keys.huge(hugeKeys)}, mutation{w.keys.plain(dice.IntN(plainKeys)), w.value(dice, 0)})
}

func (w *Workload) balance(account string, amount int) mutation {
	return mutation{account, fmt.Appendf(nil, "%d %d", amount, w.serial.Add(1))}
}

func balanceOf(row history.Write) int {
	text, _ := row.Value.Literal()
	digits, _, _ := strings.Cut(text, " ")
	balance, _ := strconv.Atoi(digits) // The checker will say what is wrong with it.
	return balance
}

func (w *Workload) openBank(ctx context.Context) error {
	return w.commit(ctx, "open-bank", func(history.TS) (ms []mutation, _ error) {
		for i := range accounts {
			ms = append(ms, w.balance(w.keys.account(i), openingBalance))
		}
		return ms, nil
	})
}

func (w *Workload) transfer(ctx context.Context, dice *rand.Rand) {
	order, amount := dice.Perm(accounts), 1+dice.IntN(100)
	_ = w.commit(ctx, "transfer", func(start history.TS) (ms []mutation, _ error) {
		rows, err := w.get(ctx, history.Read{Interval: w.Since(w.Now()), TS: start}, w.keys.account(order[0]), w.keys.account(order[1]))
		for _, row := range rows {
			ms, amount = append(ms, w.balance(string(row.Key), balanceOf(row)+amount)), -amount
		}
		return ms, err
	})
}

func (w *Workload) countMoney(ctx context.Context, _ *rand.Rand) { w.scan(ctx, w.keys.bank()) }

func (w *Workload) scanSome(ctx context.Context, dice *rand.Rand) {
	w.scan(ctx, pick(dice, w.keys.under("hot/"), w.keys.under("plain/%02d", dice.IntN(plainKeys/100))))
}

func (w *Workload) useRegister(ctx context.Context, dice *rand.Rand) {
	call := w.Now()
	key := w.keys.register(int(call / registerLife))
	switch dice.IntN(10) {
	case 0:
		w.write(ctx, "register", mutation{key: key})
	case 1, 2, 3:
		w.write(ctx, "register", mutation{key, w.value(dice, 0)})
	default:
		if ts, err := w.timestamp(ctx); err == nil {
			_, _ = w.get(ctx, history.Read{Interval: w.Since(call), TS: ts, Register: true}, key)
		}
	}
}

// get completes a read of some keys, and records it if it succeeds.
func (w *Workload) get(ctx context.Context, read history.Read, keys ...string) ([]history.Write, error) {
	snapshot, found := w.db.GetSnapshot(uint64(read.TS)), map[string][]byte{}
	if len(keys) == 1 {
		entry, err := snapshot.Get(ctx, []byte(keys[0]))
		if err != nil && !tikverr.IsErrNotFound(err) {
			return nil, err
		}
		found[keys[0]] = entry.Value
	} else {
		entries, err := snapshot.BatchGet(ctx, asBytes(keys))
		if err != nil {
			return nil, err
		}
		for key, entry := range entries {
			found[key] = entry.Value
		}
	}
	for _, key := range keys {
		read.Rows = append(read.Rows, mutation{key, found[key]}.write())
	}
	w.recordRead(read)
	return read.Rows, nil
}

// scan reads a span with no empty values in it, and records it if it succeeds.
func (w *Workload) scan(ctx context.Context, span history.Span) {
	read := history.Read{Interval: w.Since(w.Now()), Scan: &span}
	var err error
	if read.TS, err = w.timestamp(ctx); err != nil {
		return
	}
	rows, err := w.db.GetSnapshot(uint64(read.TS)).Iter([]byte(span.Start), []byte(span.End))
	for ; err == nil && rows.Valid(); err = rows.Next() {
		read.Rows = append(read.Rows, history.Write{Key: history.Key(rows.Key()), Value: history.ValueOf(rows.Value())})
	}
	if err == nil {
		w.recordRead(read)
	}
}

func (w *Workload) recordRead(read history.Read) {
	read.Return = w.Now()
	w.Update(func(h *history.History) { h.Reads = append(h.Reads, read) })
}

func (w *Workload) timestamp(ctx context.Context) (history.TS, error) {
	ts, err := w.db.GetOracle().GetTimestamp(ctx, &oracle.Option{TxnScope: oracle.GlobalTxnScope})
	for seen := w.newest.Load(); seen < ts && !w.newest.CompareAndSwap(seen, ts); {
		seen = w.newest.Load()
	}
	return history.TS(ts), err
}

func asBytes(keys []string) (list [][]byte) {
	for _, key := range keys {
		list = append(list, []byte(key))
	}
	return list
}

// brief keeps an error that quotes a huge key or value from bloating the history.
func brief(err error) string { return fmt.Sprintf("%.200s", err) }
