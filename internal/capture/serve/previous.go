package serve

import (
	"context"
	"errors"
	"slices"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/change"
)

// maxPreviousAtOnce is more than a batch of ordinary changes, so that a batch
// costs one round trip to the stores.
const maxPreviousAtOnce = 4096

// sendWithPrevious sends b with the values that its changes replaced. A tiny
// delete may have replaced megabytes, so it asks for fewer while they are large.
func (f *feed) sendWithPrevious(ctx context.Context, b client.Batch) error {
	records, rest := slices.Collect(b.Changes.Records()), b.Changes
	for len(records) > 0 {
		n := min(len(records), f.previousAtOnce)
		values, err := f.previous(ctx, records[:n])
		if errors.Is(err, backfill.ErrTooLarge) {
			f.previousAtOnce = max(n/4, 1)
			continue
		}
		if err != nil {
			return err
		}
		part := client.Batch{Changes: rest}
		for _, value := range values {
			part.Before = part.Before.Append(change.Change{Value: value, Delete: value == nil})
			_, rest = rest.Cut()
		}
		part.Changes = part.Changes[:len(part.Changes)-len(rest)]
		if records = records[n:]; len(records) == 0 {
			part.Checkpoint = b.Checkpoint
		}
		if len(part.Before) < previousBytes/4 {
			f.previousAtOnce = min(2*f.previousAtOnce, maxPreviousAtOnce)
		}
		if err := f.send(part); err != nil {
			return err
		}
	}
	return nil
}

// previous counts against the caller's scans, so that a thousand feeds of one
// caller weigh on the stores no more than a few. It takes turns as a snapshot
// does, since a range without a leader would keep the slot for good.
func (f *feed) previous(ctx context.Context, changes []change.Record) ([][]byte, error) {
	for length := f.cfg.ScanTurn; ; length *= 2 {
		release, err := f.scans.acquire(ctx, callerOf(ctx, f.req.remote, f.req.consumer), false)
		if err != nil {
			return nil, err
		}
		turn, cancel := context.WithTimeout(ctx, length)
		values, err := f.cfg.History.Previous(turn, changes)
		again := err != nil && turn.Err() != nil && ctx.Err() == nil
		cancel()
		release()
		if !again {
			return values, err
		}
	}
}
