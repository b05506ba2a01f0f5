package backfill

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	maxKeysPerCall = 1024
	// A lookup asks a little of nearly every store, so asking a few at a time
	// would make it last many round trips.
	maxLookupStoresAtOnce = 512
)

// ErrTooLarge asks the caller of Previous to try fewer changes.
var ErrTooLarge = errors.New("the previous values are too large to fetch at once")

// An UnansweredError says how far Previous had come, when it was stopped while it waited for a range.
type UnansweredError struct {
	Values  [][]byte
	Missing []int // The indexes of Values that are not known, ascending.
	Err     error
}

func (e *UnansweredError) Error() string { return e.Err.Error() }
func (e *UnansweredError) Unwrap() error { return e.Err }

// Previous returns the value that each of some committed changes replaced. It
// is nil where there was none, and empty but not nil for an empty value. The
// changes must be above the horizon. If there are several and their values
// exceed both Config.PreviousBytes and twice the changes' own size, it returns ErrTooLarge.
func (c *Client) Previous(ctx context.Context, changes []change.Record) ([][]byte, error) {
	size := 0
	for _, r := range changes {
		size += len(r)
	}
	return c.previous(ctx, changes, nil, max(c.cfg.PreviousBytes, 2*size))
}

// Originals is Previous for changes above at, with nil in place of the values that were written after at.
// So it gives a key's value as of at for its first change since then, even if at is below the horizon.
func (c *Client) Originals(ctx context.Context, changes []change.Record, at timestamp.TS) ([][]byte, error) {
	return c.previous(ctx, changes, new(uint64(at)), c.cfg.PreviousBytes)
}

func (c *Client) previous(ctx context.Context, changes []change.Record, writtenBy *uint64, maxBytes int) ([][]byte, error) {
	l := &lookup{Client: c, writtenBy: writtenBy, maxBytes: int64(maxBytes), changes: changes, values: make([][]byte, len(changes))}
	for i := range changes {
		l.later = append(l.later, i)
	}
	for round := 0; len(l.later) > 0; round++ {
		if round > 0 {
			wait := Pause
			if l.timedOut.Swap(false) {
				wait = backOff // The store may only need longer, which the next call is given.
			}
			if err := wait(ctx, round-1); err != nil {
				slices.Sort(l.later)
				return nil, &UnansweredError{l.values, l.later, err}
			}
		}
		shares, err := l.route(ctx)
		if err != nil {
			return nil, err
		}
		l.later = shares[0]
		delete(shares, 0)
		g, ctx := errgroup.WithContext(ctx)
		g.SetLimit(maxLookupStoresAtOnce)
		for store, share := range shares {
			g.Go(func() error { return l.askShare(ctx, store, share, round) })
		}
		if err := g.Wait(); err != nil {
			return nil, err
		}
	}
	return l.values, nil
}

// A lookup is one call of Previous. Its ints are indexes of changes.
type lookup struct {
	*Client
	writtenBy *uint64
	maxBytes  int64
	changes   []change.Record
	values    [][]byte
	bytes     atomic.Int64 // Of values.
	// timedOut says that a store was silent in the last round.
	timedOut atomic.Bool

	mu    sync.Mutex
	later []int
}

func (l *lookup) route(ctx context.Context) (map[uint64][]int, error) {
	slices.SortFunc(l.later, func(a, b int) int { return bytes.Compare(l.changes[a].Key(), l.changes[b].Key()) })
	stores, err := l.routes.leaders(ctx, len(l.later), func(n int) []byte { return l.changes[l.later[n]].Key() })
	shares := map[uint64][]int{}
	for n, store := range stores {
		shares[store] = append(shares[store], l.later[n])
	}
	return shares, err
}

func (l *lookup) askShare(ctx context.Context, store uint64, share []int, round int) error {
	for len(share) > 0 {
		req, oldest := &pb.PreviousRequest{WrittenBy: l.writtenBy}, timestamp.Max
		for _, i := range share[:min(len(share), maxKeysPerCall)] {
			r := l.changes[i]
			req.Keys, req.Timestamps, oldest = append(req.Keys, r.Key()), append(req.Timestamps, uint64(r.TS())), min(oldest, r.TS())
		}
		call, end := untilUnled(ctx, req.Keys)
		resp, err := l.askInTurn(call, store, req, oldest, round)
		end()
		if horizon := timestamp.TS(resp.GetHorizon()); horizon != 0 {
			return &timestamp.TooOldError{TS: oldest - 1, Horizon: horizon}
		}
		if status.Code(err) == codes.DeadlineExceeded {
			l.timedOut.Store(true)
		}
		outcomes := resp.GetOutcomes()
		if n := len(outcomes); err != nil || n == 0 || n > len(req.GetKeys()) || n != len(resp.GetValues()) || resp.GetWrittenBy() != (l.writtenBy != nil) {
			outcomes = make([]pb.PreviousResponse_Outcome, len(share))
		}
		for n, outcome := range outcomes {
			switch i := share[n]; outcome {
			case pb.PreviousResponse_OUTCOME_FOUND:
				if l.values[i] = resp.GetValues()[n]; l.values[i] == nil {
					l.values[i] = []byte{}
				}
				if l.cfg.PreviousBytes > 0 && len(l.changes) > 1 && l.bytes.Add(int64(len(l.values[i]))) > l.maxBytes {
					return ErrTooLarge
				}
			case pb.PreviousResponse_OUTCOME_ABSENT:
			default:
				l.routes.forget(span.Key(l.changes[i].Key()))
				l.mu.Lock()
				l.later = append(l.later, i)
				l.mu.Unlock()
			}
		}
		share = share[len(outcomes):]
	}
	return nil
}

func (l *lookup) askInTurn(ctx context.Context, store uint64, req *pb.PreviousRequest, oldest timestamp.TS, round int) (*pb.PreviousResponse, error) {
	release, err := l.lookups.take(ctx, store, oldest, l.cfg.CallTimeout)
	if err != nil {
		return nil, err
	}
	defer release()
	return ask(ctx, l.Client, store, round, func(ctx context.Context, h pb.HistoryClient, t *pb.StreamTarget) (*pb.PreviousResponse, error) {
		req.Target = t
		return h.Previous(ctx, req)
	})
}
