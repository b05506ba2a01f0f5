package client

import (
	"context"
	"errors"
	"time"
)

// quietAckEvery paces the acknowledgements of checkpoints that cover no change.
const quietAckEvery = 5 * time.Second

// acks is what a Reader knows of its consumer's acknowledgements. Its client is nil if there is no such consumer.
type acks struct {
	client *Client
	name   string
	until  *Timestamp
	// keepsOwnPlace says that the caller resumes from a position of its own, which the hold must not pass.
	keepsOwnPlace bool
	// An acknowledgement of owed covers all that the caller has been given.
	owed Timestamp
	// owesMore says that the caller has also been given something that only the next whole checkpoint covers.
	owesMore bool
	sent     Timestamp
	// urgent says that a checkpoint since sent has covered changes or rows.
	urgent bool
}

func (a *acks) give(c Change) {
	a.owed, a.owesMore = max(a.owed, c.TS), a.owesMore || c.Row
}

func (a *acks) giveBatch(b Batch, order Order) {
	if a.client == nil || order == CommitOrder { // That spares a look at each change.
		a.owesMore = a.owesMore || len(b.Rows)+len(b.Changes) > 0
		return
	}
	for c := range b.All() {
		a.give(c)
	}
}

func (a *acks) pass(c *Checkpoint) {
	if c == nil {
		return
	}
	a.urgent = a.urgent || c.Count > 0
	if a.owesMore && !c.Partial {
		a.owed, a.owesMore = max(a.owed, c.TS), false
	}
}

// Ack says that the caller is done with all that it has been given, and acknowledges [Reader.Checkpoint] as
// Options.Consumer. Checkpoints that cover no change are sent only every few seconds, and at Options.Until.
//
// [Reader.Changes] and [Reader.Transactions] show no checkpoints. After an Ack they acknowledge those that they pass
// before their next item, so that the hold of a quiet prefix does not lapse. They do the same after a [Client.Ack] of the last
// item's timestamp. They never do for a caller that uses [Reader.History], whose saved position the hold must keep.
func (r *Reader) Ack(ctx context.Context) error {
	a, ts := &r.acks, r.Checkpoint()
	if a.client == nil {
		return errors.New("only a Reader with a Consumer can acknowledge")
	}
	a.owed, a.owesMore = 0, false
	if r.place.inSnapshot || r.place.roll.active && ts == r.from {
		return nil // The consumer must not resume beyond the remaining rows.
	}
	atEnd := a.until != nil && ts == *a.until && ts != a.sent
	if !a.urgent && !atEnd && a.sent != 0 && ts.Sub(a.sent) < quietAckEvery {
		return nil
	}
	if err := a.client.ack(ctx, a.name, ts, nil); err != nil {
		return err
	}
	a.sent, a.urgent = ts, r.place.roll.active // The name does not resume until a whole checkpoint is acknowledged.
	return nil
}

// ackForCaller acknowledges a checkpoint that the caller's loop does not show, if that can make it miss nothing.
func (r *Reader) ackForCaller(ctx context.Context) error {
	a := &r.acks
	if a.client == nil || a.keepsOwnPlace || a.owesMore {
		return nil
	}
	noted, _ := a.client.acked.Load(a.name)
	if acked, _ := noted.(Timestamp); a.owed > acked {
		return nil
	}
	return r.Ack(ctx)
}
