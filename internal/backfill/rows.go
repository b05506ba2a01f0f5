package backfill

import (
	"context"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// rangesAhead is how many ranges Rows begins at once. Each holds one answer
// until its turn, so that small ranges do not cost a round trip apiece.
const rangesAhead = 16

// Rows gives emit every key that has a value as of at, in key order, as puts
// with the timestamp at. To resume, leave out the keys up to the last one. Calls
// to emit do not overlap, and it may keep the block.
func (c *Client) Rows(ctx context.Context, keys Keys, at timestamp.TS, emit func(change.Block) error) error {
	found, err := c.routes.find(ctx, keys.Set.Spans())
	if err != nil {
		return err
	}
	q := query{pb.HistoryRequest_KIND_ROWS, keys.Partition, at, at}
	var wg sync.WaitGroup
	defer wg.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	type lane struct {
		blocks chan change.Block
		err    error // Set before blocks is closed.
	}
	var lanes []*lane
	for routes := slices.Concat(found...); len(routes)+len(lanes) > 0; lanes = lanes[1:] {
		for ; len(routes) > 0 && len(lanes) < rangesAhead; routes = routes[1:] {
			l, sp := &lane{blocks: make(chan change.Block)}, routes[0].span
			lanes = append(lanes, l)
			wg.Go(func() {
				defer close(l.blocks)
				l.err = c.rowsInOrder(ctx, q, sp, l.blocks)
			})
		}
		for b := range lanes[0].blocks {
			if err := emit(b); err != nil {
				return err
			}
		}
		if lanes[0].err != nil {
			return lanes[0].err
		}
	}
	return nil
}

// rowsInOrder reads a span from its start, one call at a time.
func (c *Client) rowsInOrder(ctx context.Context, q query, rest span.Span, out chan<- change.Block) error {
	for retries, failures := 0, 0; ; {
		found, err := c.routes.find(ctx, []span.Span{rest})
		if err != nil {
			return err
		}
		first := found[0][0]
		resp, err := c.call(ctx, first.store, q, []*pb.HistoryPart{{Start: first.span.Start, End: first.span.End}}, failures, c.cfg.CallBytes)
		if horizon := timestamp.TS(resp.GetHorizon()); horizon != 0 {
			return &timestamp.TooOldError{TS: q.from, Horizon: horizon}
		}
		if err != nil || len(resp.GetElsewhere()) > 0 || len(resp.GetUnresolved()) > 0 && retries >= doubtAfterRetries {
			c.routes.forget(first.span)
		}
		if err != nil || len(resp.GetElsewhere())+len(resp.GetUnresolved()) > 0 {
			// Whatever came lies around a hole, so it cannot be given out in order.
			if err != nil {
				failures++
			}
			wait := Pause
			if status.Code(err) == codes.DeadlineExceeded {
				wait = backOff // The store may only need longer, which the next call is given.
			}
			if err := wait(ctx, retries); err != nil {
				return err
			}
			retries++
			continue
		}
		retries, failures = 0, 0
		if len(resp.GetChanges()) > 0 {
			select {
			case out <- resp.GetChanges():
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		switch unread := resp.GetUnread(); {
		case len(unread) > 0:
			rest.Start = unread[0].GetStart()
		case span.CompareEnds(first.span.End, rest.End) < 0:
			rest.Start = first.span.End
		default:
			return nil
		}
	}
}
