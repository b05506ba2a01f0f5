package backfill

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// A sweep asks for sweepCallFactor times CallBytes in a call. All of a client's sweeps
	// have at most maxSweepCalls answers on their way or waiting, which bounds their memory.
	sweepCallFactor, maxSweepCalls = 4, 128
	// One sweep has at most maxSweepWidth, so that one whose stores are silent cannot stop the others.
	// It begins with minSweepWidth, and adds one each time that its reader has to wait. So little is read ahead for a slow reader.
	minSweepWidth, maxSweepWidth = 4, 96
	// Small answers are joined, while their spans' bounds have less than maxJoinedBoundBytes.
	maxJoinedBoundBytes = 2 << 10
)

// A Swath is a part of a sweep.
type Swath struct {
	// Spans ascend, and Rows has all the rows of each.
	Spans []span.Span
	Rows  []change.Block
	// Left is the keys that are in neither this swath nor an earlier one. However many ranges
	// there are, it has at most MaxOpenSpans spans, whose bounds take about MaxBoundBytes at most.
	Left span.Set
}

// Sweep gives emit every key that had a value as of at, and has had no change since then up to until, as
// puts with the timestamp at. Only until need be above the horizon. It reads from all stores at once, so swaths come
// in no order. To resume, sweep the last one's Left. Calls to emit do not overlap, and it may keep the swath.
func (c *Client) Sweep(ctx context.Context, keys Keys, at, until timestamp.TS, emit func(Swath) error) error {
	found, err := c.routes.find(ctx, keys.Set.Spans())
	if err != nil {
		return err
	}
	s := &sweep{Client: c, plan: newSweepPlan(keys.Set, found), width: minSweepWidth, arrivals: make(chan arrival), always: make(chan struct{})}
	s.query = query{kind: pb.HistoryRequest_KIND_UNCHANGED_ROWS, partition: keys.Partition, from: at, until: until}
	if at == until {
		s.kind = pb.HistoryRequest_KIND_ROWS
	}
	close(s.always)
	defer s.calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for !s.plan.left.Empty() {
		answers, err := s.gather(ctx)
		if err != nil {
			return err
		}
		slices.SortFunc(answers, func(a, b answer) int { return bytes.Compare(a.covers.Start, b.covers.Start) })
		swath := Swath{Left: s.plan.left}
		for _, a := range answers {
			swath.Spans, swath.Rows = append(swath.Spans, a.covers), append(swath.Rows, a.rows)
		}
		if err := emit(swath); err != nil {
			return err
		}
		for _, a := range answers {
			a.release()
		}
	}
	return nil
}

// A sweep is one call of Sweep.
type sweep struct {
	*Client
	query
	plan     *sweepPlan
	width    int // How many calls it may have in flight.
	calls    sync.WaitGroup
	arrivals chan arrival
	always   chan struct{} // Closed, since no lane waits for another's rows.
}

type arrival struct {
	piece *piece
	answer
	err error
}

// gather waits for an answer, and adds to a small one those that are ready.
func (s *sweep) gather(ctx context.Context) (answers []answer, _ error) {
	for size, bounds := 0, 0; ; {
		s.launch(ctx)
		if size >= s.cfg.CallBytes || bounds >= maxJoinedBoundBytes {
			return answers, nil
		}
		var a arrival
		select {
		case a = <-s.arrivals:
		default:
			if len(answers) > 0 {
				return answers, nil
			}
			s.width = min(max(s.width, s.plan.busy+1), maxSweepWidth)
			s.launch(ctx)
			select {
			case a = <-s.arrivals:
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
		if a.err != nil {
			return nil, a.err
		}
		if s.plan.finish(a.piece, a.covers) {
			answers, size, bounds = append(answers, a.answer), size+len(a.rows), bounds+boundBytes(a.covers)
		} else {
			a.release()
		}
	}
}

func (s *sweep) launch(ctx context.Context) {
	for s.plan.busy < s.width {
		p := s.plan.take()
		if p == nil {
			return
		}
		s.calls.Go(func() {
			release, err := takeToken(ctx, s.sweepCalls)
			if err != nil {
				return
			}
			defer release()
			l := lane{Client: s.Client, query: s.query, callBytes: sweepCallFactor * s.cfg.CallBytes, rest: p.rest, large: p.large, turn: s.always}
			a, err := l.next(ctx)
			p.large = l.large
			select {
			case s.arrivals <- arrival{p, a, err}:
			case <-ctx.Done():
			}
		})
	}
}
