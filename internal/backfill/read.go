package backfill

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// A read asks up to maxStoresAtOnce. Only maxLargeCalls of its calls are for CallBytes, which bounds its memory.
	maxStoresAtOnce, maxLargeCalls = 512, 16
	// The others are for one part in smallCallShare of that, and all of a client's reads share maxSmallCalls of them.
	smallCallShare, maxSmallCalls = 8, 512
	// A call names twice as many parts as the last one finished, within these bounds. The
	// store's loop looks up every one, and hands back those that there was no room for.
	minPartsPerCall = 8
	maxPartsPerCall = 512
)

// Scan gives emit each change above from and at or below until exactly once.
// A key's versions come oldest first; there is no other order. Calls to emit
// do not overlap, and it may keep the block. While it blocks, the stores hold
// nothing for this reader.
func (c *Client) Scan(ctx context.Context, keys Keys, from, until timestamp.TS, emit func(change.Block) error) error {
	if until <= from {
		return nil
	}
	kind := pb.HistoryRequest_KIND_CHANGES
	if keys.Kept {
		kind = pb.HistoryRequest_KIND_KEPT_CHANGES
	}
	if keys.IDs {
		kind = pb.HistoryRequest_KIND_IDS
	}
	if keys.Previous {
		kind = pb.HistoryRequest_KIND_PREVIOUS
	}
	return c.read(ctx, query{kind: kind, partition: keys.Partition, from: from, until: until}, keys.Set,
		func(resp *pb.HistoryResponse) error {
			if len(resp.GetChanges()) == 0 {
				return nil
			}
			return emit(resp.GetChanges())
		})
}

// Sum returns the count and digest of what Scan would give. The stores compute it, all at once.
func (c *Client) Sum(ctx context.Context, keys Keys, from, until timestamp.TS) (change.Sum, error) {
	var sum change.Sum
	kind := pb.HistoryRequest_KIND_SUM
	if keys.Kept {
		kind = pb.HistoryRequest_KIND_KEPT_SUM
	}
	err := c.read(ctx, query{kind: kind, partition: keys.Partition, from: from, until: until}, keys.Set,
		func(resp *pb.HistoryResponse) error {
			sum = sum.Plus(change.Sum{Count: resp.GetCount(), Digest: resp.GetDigest()})
			return nil
		})
	return sum, err
}

type query struct {
	kind        pb.HistoryRequest_Kind
	partition   change.Partition
	from, until timestamp.TS
	// withholdAbove is 0, or the size from which the store is not to send its answer.
	withholdAbove int
}

// A reading is one read in progress.
type reading struct {
	*Client
	query
	began    time.Time // The present round.
	failures int       // Rounds in a row in which a store failed to answer.
	// large has a token for each call of full size, until its answer has been taken.
	large chan struct{}

	mu     sync.Mutex
	take   func(*pb.HistoryResponse) error
	later  []*pb.HistoryPart // For the next round.
	failed bool
}

// read works in rounds: route what is left, let each store read its share to
// the end, and gather what they could not.
func (c *Client) read(ctx context.Context, q query, keys span.Set, take func(*pb.HistoryResponse) error) error {
	if keys.Empty() {
		return nil
	}
	largeCalls := maxLargeCalls
	if q.kind == pb.HistoryRequest_KIND_SUM || q.kind == pb.HistoryRequest_KIND_KEPT_SUM { // The answer is a sum, however much was read.
		largeCalls = maxStoresAtOnce
	}
	r := &reading{Client: c, query: q, take: take, large: make(chan struct{}, largeCalls)}
	var parts []*pb.HistoryPart
	for _, sp := range keys.Spans() {
		parts = append(parts, &pb.HistoryPart{Start: sp.Start, End: sp.End})
	}
	for round := 0; ; round++ {
		shares, err := c.route(ctx, parts)
		if err != nil {
			return err
		}
		r.later, r.failed, r.began = shares[0], false, time.Now()
		delete(shares, 0)
		g, ctx2 := errgroup.WithContext(ctx)
		g.SetLimit(maxStoresAtOnce)
		for store, parts := range shares {
			g.Go(func() error { return r.readShare(ctx2, &share{store: store, parts: parts}) })
		}
		if err := g.Wait(); err != nil || len(r.later) == 0 {
			return err
		}
		if r.failures++; !r.failed {
			r.failures = 0
		}
		parts = r.later
		slices.SortFunc(parts, func(a, b *pb.HistoryPart) int { return bytes.Compare(a.GetStart(), b.GetStart()) })
		if round >= doubtAfterRetries {
			for _, p := range parts {
				c.routes.forget(p.Span())
			}
		}
		if err := Pause(ctx, round); err != nil {
			return err
		}
	}
}

// route divides ascending parts among the stores. Store 0 gets those with no leader.
func (c *Client) route(ctx context.Context, parts []*pb.HistoryPart) (map[uint64][]*pb.HistoryPart, error) {
	spans := make([]span.Span, len(parts))
	for i, p := range parts {
		spans[i] = p.Span()
	}
	found, err := c.routes.find(ctx, spans)
	shares := map[uint64][]*pb.HistoryPart{}
	for i, routes := range found {
		after := parts[i].GetAfter()
		for _, r := range routes {
			shares[r.Target] = append(shares[r.Target], &pb.HistoryPart{Start: r.Span.Start, End: r.Span.End, After: after})
			after = 0 // It speaks of the first key only.
		}
	}
	return shares, err
}

// A share is what one store is still to read.
type share struct {
	store uint64
	parts []*pb.HistoryPart
	// changeBytes is the size of the largest change in its answers, and halves with each one.
	changeBytes int
}

// fit returns how many parts to name in a call for maxBytes, up to n. A store reads several
// at once, and drops what does not fit its answer, so large values are asked of few.
func (s *share) fit(n, maxBytes int) int {
	if room := maxBytes / max(s.changeBytes, 1); room < minPartsPerCall {
		return min(n, max(room, 1))
	}
	return n
}

func (r *reading) readShare(ctx context.Context, s *share) (err error) {
	for n := maxPartsPerCall; len(s.parts) > 0 && err == nil; {
		before := len(s.parts)
		err = r.readSome(ctx, s, min(n, before))
		n = min(max(2*(before-len(s.parts)), minPartsPerCall), maxPartsPerCall)
		if turn, ok := ctx.Value(turnKey{}).(time.Duration); ok && time.Since(r.began) > turn {
			r.mu.Lock()
			r.later, s.parts = append(r.later, s.parts...), nil
			r.mu.Unlock()
		}
	}
	return err
}

// readSome asks a store for up to n of its first parts.
//
// If there is no token for a large call, it makes a small one. An answer can exceed what was
// asked for by a whole value, and hundreds of those at once would not fit in memory. So gRPC
// is told to drop one that does, and the call then waits for a token, as does one that expects such a value.
func (r *reading) readSome(ctx context.Context, s *share, n int) error {
	small := max(r.cfg.CallBytes/smallCallShare, 1)
	if r.takeToken(s.changeBytes < 2*small) == r.smallCalls {
		n := s.fit(n, small)
		resp, err := r.call(ctx, s.store, r.query, s.parts[:n], r.failures, small, grpc.MaxCallRecvMsgSize(2*small))
		if status.Code(err) != codes.ResourceExhausted {
			defer func() { <-r.smallCalls }()
			return r.settle(ctx, s, n, resp, err)
		}
		<-r.smallCalls
		r.takeToken(false)
	}
	defer func() { <-r.large }()
	n = s.fit(n, r.cfg.CallBytes)
	resp, err := r.call(ctx, s.store, r.query, s.parts[:n], r.failures, r.cfg.CallBytes)
	return r.settle(ctx, s, n, resp, err)
}

// takeToken returns where the token is to be given back. The holders of the large ones end with the read, so it waits no longer than that.
func (r *reading) takeToken(smallWillDo bool) chan struct{} {
	select {
	case r.large <- struct{}{}:
		return r.large
	default:
	}
	small := r.smallCalls
	if !smallWillDo {
		small = nil
	}
	select {
	case r.large <- struct{}{}:
		return r.large
	case small <- struct{}{}:
		return small
	}
}

// settle takes the outcome of a call for the first n parts, and leaves in s those still to read.
func (r *reading) settle(ctx context.Context, s *share, n int, resp *pb.HistoryResponse, callErr error) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if callErr != nil {
		resp, n = &pb.HistoryResponse{Elsewhere: s.parts}, len(s.parts)
	}
	if horizon := timestamp.TS(resp.GetHorizon()); horizon != 0 {
		return &timestamp.TooOldError{TS: r.from, Horizon: horizon}
	}
	if len(resp.GetUnresolved())+len(resp.GetElsewhere()) < n {
		noteProgress(ctx)
	}
	for _, p := range resp.GetElsewhere() {
		r.routes.forget(p.Span())
	}
	s.parts, s.changeBytes = append(resp.GetUnread(), s.parts[n:]...), s.changeBytes/2
	for c := range change.Block(resp.GetChanges()).Records() {
		s.changeBytes = max(s.changeBytes, len(c))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.later = append(append(r.later, resp.GetUnresolved()...), resp.GetElsewhere()...)
	r.failed = r.failed || callErr != nil
	err := r.take(resp)
	if err != nil {
		r.take = func(*pb.HistoryResponse) error { return err } // The caller has heard enough.
	}
	return err
}

func (c *Client) call(ctx context.Context, store uint64, q query, parts []*pb.HistoryPart, failures, maxBytes int,
	opts ...grpc.CallOption) (*pb.HistoryResponse, error) {
	resp, err := ask(ctx, c, store, failures, func(ctx context.Context, h pb.HistoryClient, t *pb.StreamTarget) (*pb.HistoryResponse, error) {
		return h.Read(ctx, &pb.HistoryRequest{
			Target: t, Kind: q.kind, Parts: parts, From: uint64(q.from), Until: uint64(q.until),
			Partition: q.partition.Index, Partitions: q.partition.Of, MaxBytes: uint32(maxBytes), WithholdAbove: uint32(q.withholdAbove),
		}, opts...)
	})
	if err != nil {
		return nil, err
	}
	return resp, change.Block(resp.GetChanges()).Check()
}
