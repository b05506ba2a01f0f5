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

const (
	// rangesAhead is how many ranges Rows begins at once. Each holds one answer
	// until its turn, so that small ranges do not cost a round trip apiece.
	rangesAhead = 16
	// An answer is large if it has over largeFactor times CallBytes. Only the range whose turn
	// it is may fetch one, and all of a client's calls of Rows have at most maxLargeRows at a time.
	largeFactor, maxLargeRows = 2, 4
)

// A StoppedError says how far Rows had come when it failed, which may be far beyond the last row.
type StoppedError struct {
	Next []byte // Every row before this key has been given out.
	Err  error
}

func (e *StoppedError) Error() string { return e.Err.Error() }
func (e *StoppedError) Unwrap() error { return e.Err }

// A lane reads a span from its start, one call at a time.
type lane struct {
	*Client
	query
	rest    span.Span
	answers chan answer
	turn    chan struct{} // Closed once all rows before rest have been given out.
	err     error         // Set before answers is closed.
}

type answer struct {
	rows    change.Block
	release func() // Gives up its token, if it has one.
}

// Rows gives emit every key that has a value as of at, in key order, as puts
// with the timestamp at. To resume, leave out the keys up to the last one, or those before the
// Next of a *StoppedError. Calls to emit do not overlap, and it may keep the block.
func (c *Client) Rows(ctx context.Context, keys Keys, at timestamp.TS, emit func(change.Block) error) error {
	found, err := c.routes.find(ctx, keys.Set.Spans())
	if err != nil {
		return err
	}
	q := query{kind: pb.HistoryRequest_KIND_ROWS, partition: keys.Partition, from: at, until: at}
	var wg sync.WaitGroup
	defer wg.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	var lanes []*lane
	for routes := slices.Concat(found...); len(routes)+len(lanes) > 0; lanes = lanes[1:] {
		for ; len(routes) > 0 && len(lanes) < rangesAhead; routes = routes[1:] {
			l := &lane{Client: c, query: q, rest: routes[0].Span, answers: make(chan answer), turn: make(chan struct{})}
			lanes = append(lanes, l)
			wg.Go(func() {
				defer close(l.answers)
				l.err = l.read(ctx)
			})
		}
		first := lanes[0]
		close(first.turn)
		for a := range first.answers {
			err := emit(a.rows)
			if a.release(); err != nil {
				return err
			}
		}
		if first.err != nil {
			return &StoppedError{first.rest.Start, first.err}
		}
	}
	return nil
}

func (l *lane) read(ctx context.Context) error {
	for retries, failures, large := 0, 0, false; ; {
		found, err := l.routes.find(ctx, []span.Span{l.rest})
		if err != nil {
			return err
		}
		first := found[0][0]
		release, err := l.makeRoom(ctx, large)
		if err != nil {
			return err
		}
		resp, err := l.call(ctx, first.Target, l.query, []*pb.HistoryPart{{Start: first.Span.Start, End: first.Span.End}}, failures, l.cfg.CallBytes)
		if horizon := timestamp.TS(resp.GetHorizon()); horizon != 0 {
			return &timestamp.TooOldError{TS: l.from, Horizon: horizon}
		}
		if err != nil || len(resp.GetElsewhere()) > 0 || len(resp.GetUnresolved()) > 0 && retries >= doubtAfterRetries {
			l.routes.forget(first.Span)
		}
		if err != nil || len(resp.GetElsewhere())+len(resp.GetUnresolved()) > 0 {
			// Whatever came lies around a hole, so it cannot be given out in order.
			if release(); err != nil {
				failures++
			}
			wait := Pause
			// Rows is not idle while an earlier range is read. And a store that timed out may only need longer, which the next call is given.
			if !l.hasTurn() || status.Code(err) == codes.DeadlineExceeded {
				wait = backOff
			}
			if err := wait(ctx, retries); err != nil {
				return err
			}
			retries++
			continue
		}
		if resp.GetWithheld() {
			release()
			large = true
			continue
		}
		retries, failures, large = 0, 0, len(resp.GetChanges()) > largeFactor*l.cfg.CallBytes
		if len(resp.GetChanges()) == 0 {
			release()
		} else {
			select {
			case l.answers <- answer{resp.GetChanges(), release}:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		switch unread := resp.GetUnread(); {
		case len(unread) > 0:
			l.rest.Start = unread[0].GetStart()
		case span.CompareEnds(first.Span.End, l.rest.End) < 0:
			l.rest.Start = first.Span.End
		default:
			return nil
		}
	}
}

func (l *lane) hasTurn() bool {
	select {
	case <-l.turn:
		return true
	default:
		return false
	}
}

// makeRoom prepares the next call. If its answer may be large, it waits for the lane's turn and for a token.
// That is given up by release, or when ctx ends, so a reader that stalls keeps none.
func (l *lane) makeRoom(ctx context.Context, large bool) (release func(), err error) {
	if l.withholdAbove = largeFactor * l.cfg.CallBytes; !large {
		return func() {}, nil
	}
	l.withholdAbove = 0
	select {
	case <-l.turn:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	select {
	case l.largeRows <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	giveBack := sync.OnceFunc(func() { <-l.largeRows })
	stop := context.AfterFunc(ctx, giveBack)
	return func() { stop(); giveBack() }, nil
}
