package client

import (
	"context"
	"errors"
	"io"
	"iter"
)

// A Transaction is all of one commit's changes to the keys asked for.
type Transaction struct {
	TS Timestamp
	// Changes are in key order.
	Changes []Change
}

// Batches yields the feed batch by batch, which is the fastest way to read it.
//
// Like the other iterators, it ends without an error at Options.Until, and
// yields any other reason for ending as its last item.
func (r *Reader) Batches(ctx context.Context) iter.Seq2[Batch, error] {
	return func(yield func(Batch, error) bool) {
		for {
			b, err := r.Next(ctx)
			if errors.Is(err, io.EOF) || !yield(b, err) || err != nil {
				return
			}
		}
	}
}

// Checkpoints yields only the checkpoints.
func (r *Reader) Checkpoints(ctx context.Context) iter.Seq2[Checkpoint, error] {
	return items(ctx, r, func(b Batch, yield func(Checkpoint) bool) bool {
		r.pass(b)
		b.Release()
		return b.Checkpoint == nil || yield(*b.Checkpoint)
	}, nil)
}

// Changes yields a snapshot's rows, and then each change. [Reader.Checkpoint]
// follows behind. Leaving the loop early closes the Reader, since the rest of
// the batch would be lost. A named consumer calls [Reader.Ack] after each.
func (r *Reader) Changes(ctx context.Context) iter.Seq2[Change, error] {
	return items(ctx, r, func(b Batch, yield func(Change) bool) bool {
		for c := range b.All() {
			if r.give(c); !yield(c) {
				r.abandon()
				return false
			}
		}
		return true
	}, r.ackForCaller)
}

// Transactions yields whole transactions in commit order, each held in memory.
// A snapshot's rows come some at a time, as if they were transactions.
// [Reader.Checkpoint] follows behind. The Reader is closed when the loop ends.
// A named consumer calls [Reader.Ack] after each.
func (r *Reader) Transactions(ctx context.Context) iter.Seq2[Transaction, error] {
	return func(yield func(Transaction, error) bool) {
		if r.order != CommitOrder {
			yield(Transaction{}, errors.New("transactions arrive whole only in CommitOrder"))
			return
		}
		defer r.abandon()
		var open Transaction
		items(ctx, r, func(b Batch, yield func(Transaction) bool) bool {
			finish := func(t *Transaction) bool {
				done := *t
				*t = Transaction{}
				for _, c := range done.Changes {
					r.give(c)
				}
				return len(done.Changes) == 0 || yield(done)
			}
			// A rolling snapshot's rows may arrive amid a transaction, and then go before it.
			var rows Transaction
			for c := range (Batch{Rows: b.Rows}).All() {
				rows.TS, rows.Changes = c.TS, append(rows.Changes, c)
			}
			if b.Rows = nil; !finish(&rows) {
				return false
			}
			for c := range b.All() {
				if c.TS != open.TS && !finish(&open) {
					return false
				}
				open.TS, open.Changes = c.TS, append(open.Changes, c)
			}
			return b.Checkpoint == nil || finish(&open)
		}, r.ackForCaller)(yield)
	}
}

// items yields what split finds in each batch, and passes a batch's checkpoint
// only once the caller has had all of that. It then calls passed, unless that is nil.
func items[T any](ctx context.Context, r *Reader, split func(Batch, func(T) bool) bool, passed func(context.Context) error) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for {
			b, err := r.receive(ctx)
			if err == nil {
				if !split(b, func(item T) bool { return yield(item, nil) }) {
					return
				}
				if r.passCheckpoint(b); b.Checkpoint != nil && passed != nil {
					err = passed(ctx)
				}
			}
			if err != nil {
				if !errors.Is(err, io.EOF) {
					var none T
					yield(none, err)
				}
				return
			}
		}
	}
}

func (r *Reader) give(c Change) {
	r.place.give(c)
	r.acks.give(c)
}

// abandon closes the Reader so that nothing can be read beyond a gap.
func (r *Reader) abandon() {
	r.Close()
	for range r.batches {
		continue
	}
	r.err = ErrClosed
}
