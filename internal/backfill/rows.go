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
	callBytes int
	rest      span.Span
	large     bool // The next answer may be large.
	answers   chan answer
	turn      chan struct{} // Closed once all rows before rest have been given out.
	err       error         // Set before answers is closed.
}

type answer struct {
	rows    change.Block
	covers  span.Span // A start of the lane's rest, which has no other rows.
	release func()    // Gives up its token, if it has one.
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
			l := &lane{Client: c, query: q, callBytes: c.cfg.CallBytes, rest: routes[0].Span, answers: make(chan answer), turn: make(chan struct{})}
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
	for {
		a, err := l.next(ctx)
		if err != nil {
			return err
		}
		if len(a.rows) == 0 {
			a.release()
		} else {
			select {
			case l.answers <- a:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		if l.pass(a) {
			return nil
		}
	}
}

// pass moves the lane beyond an answer, and reports whether that was its last.
func (l *lane) pass(a answer) (finished bool) {
	if finished = span.CompareEnds(a.covers.End, l.rest.End) >= 0; !finished {
		l.rest.Start = a.covers.End
	}
	return finished
}

// next asks for the first rows of the lane's rest, until a store has answered.
func (l *lane) next(ctx context.Context) (answer, error) {
	for retries, failures := 0, 0; ; {
		found, err := l.routes.find(ctx, []span.Span{l.rest})
		if err != nil {
			return answer{}, err
		}
		first := found[0][0]
		release, err := l.makeRoom(ctx)
		if err != nil {
			return answer{}, err
		}
		resp, err := l.call(ctx, first.Target, l.query, []*pb.HistoryPart{{Start: first.Span.Start, End: first.Span.End}}, failures, l.callBytes)
		if horizon := timestamp.TS(resp.GetHorizon()); horizon != 0 {
			return answer{}, &timestamp.TooOldError{TS: l.until, Horizon: horizon}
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
				return answer{}, err
			}
			retries++
			continue
		}
		if l.large = resp.GetWithheld() || len(resp.GetChanges()) > largeFactor*l.callBytes; resp.GetWithheld() {
			release()
			continue
		}
		a := answer{resp.GetChanges(), first.Span, release}
		if unread := resp.GetUnread(); len(unread) > 0 {
			a.covers.End = unread[0].GetStart()
		}
		return a, nil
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
func (l *lane) makeRoom(ctx context.Context) (release func(), err error) {
	if l.withholdAbove = largeFactor * l.callBytes; !l.large {
		return func() {}, nil
	}
	l.withholdAbove = 0
	select {
	case <-l.turn:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	return takeToken(ctx, l.largeRows)
}

// takeToken waits for a token. That is given up by release, or when ctx ends, so a reader that stalls keeps none.
func takeToken(ctx context.Context, tokens chan struct{}) (release func(), err error) {
	select {
	case tokens <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	giveBack := sync.OnceFunc(func() { <-tokens })
	stop := context.AfterFunc(ctx, giveBack)
	return func() { stop(); giveBack() }, nil
}
