package client

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/rangefeed/rangefeed/proto/pb"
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
	// acker starts with the first Ack. Close may come from another goroutine.
	acker  atomic.Pointer[acker]
	closed atomic.Bool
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
// Options.Consumer. It waits for the cluster only the first time, and at Options.Until. Otherwise the latest checkpoint is
// sent in the background, about once a second and by [Reader.Close], and a later Ack returns any failure.
// Checkpoints that cover no change are sent only every few seconds.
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
		return a.send(ctx, nil)
	}
	wait := atEnd || a.sent == 0
	if err := a.send(ctx, a.client.ackRequest(a.name, ts)); err != nil {
		return err
	}
	a.sent, a.urgent = ts, r.place.roll.active // The name does not resume until a whole checkpoint is acknowledged.
	if wait {
		return r.Flush(ctx)
	}
	return nil
}

// send has req sent, unless it is nil, and returns the failure of an earlier one.
func (a *acks) send(ctx context.Context, req *pb.FeedAckRequest) error {
	background := a.acker.Load()
	switch {
	case background == nil && req == nil:
		return nil
	case a.closed.Load() && req != nil: // As after a loop that was left, which closes the Reader.
		return a.client.sendAck(ctx, req)
	case background == nil:
		background = a.client.startAcker()
		a.acker.Store(background)
		a.client.ackers.Store(background, a.name)
	}
	return background.put(req)
}

// Flush waits until the cluster has recorded the last checkpoint that [Reader.Ack] has chosen to send.
func (r *Reader) Flush(ctx context.Context) error {
	if background := r.acks.acker.Load(); background != nil {
		return background.flush(ctx)
	}
	return nil
}

func (a *acks) close() {
	if a.closed.Swap(true) {
		return
	}
	if background := a.acker.Load(); background != nil {
		if err := background.close(); err != nil {
			a.client.cfg.Log.Warn("the last acknowledgement has failed, so the consumer will get some changes again", "consumer", a.name, "err", err)
		}
		a.client.ackers.Delete(background)
	}
}

// flushAcks waits for the acknowledgements that open Readers have yet to send under a name, or with "" under any. Their failures are for those Readers.
func (c *Client) flushAcks(ctx context.Context, name string) {
	for background, its := range c.ackers.Range {
		if its == name || name == "" {
			_ = background.(*acker).settle(ctx)
		}
	}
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
