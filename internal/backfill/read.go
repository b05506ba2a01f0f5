package backfill

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// maxStoresAtOnce bounds a read's calls in flight, and so its memory.
	maxStoresAtOnce = 16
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
	return c.read(ctx, query{pb.HistoryRequest_KIND_CHANGES, keys.Partition, from, until}, keys.Set,
		func(resp *pb.HistoryResponse) error {
			if len(resp.GetChanges()) == 0 {
				return nil
			}
			return emit(resp.GetChanges())
		})
}

// Sum returns the count and digest of what Scan would give. The stores compute it.
func (c *Client) Sum(ctx context.Context, keys Keys, from, until timestamp.TS) (change.Sum, error) {
	var sum change.Sum
	err := c.read(ctx, query{pb.HistoryRequest_KIND_SUM, keys.Partition, from, until}, keys.Set,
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
}

// A reading is one read in progress.
type reading struct {
	*Client
	query
	failures int // Rounds in a row in which a store failed to answer.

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
	r := &reading{Client: c, query: q, take: take}
	var parts []*pb.HistoryPart
	for _, sp := range keys.Spans() {
		parts = append(parts, &pb.HistoryPart{Start: sp.Start, End: sp.End})
	}
	for round := 0; ; round++ {
		shares, err := c.route(ctx, parts)
		if err != nil {
			return err
		}
		r.later, r.failed = shares[0], false
		delete(shares, 0)
		g, ctx2 := errgroup.WithContext(ctx)
		g.SetLimit(maxStoresAtOnce)
		for store, share := range shares {
			g.Go(func() error { return r.readShare(ctx2, store, share) })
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
		if err := pause(ctx, round); err != nil {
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
			shares[r.store] = append(shares[r.store], &pb.HistoryPart{Start: r.span.Start, End: r.span.End, After: after})
			after = 0 // It speaks of the first key only.
		}
	}
	return shares, err
}

func (r *reading) readShare(ctx context.Context, store uint64, parts []*pb.HistoryPart) error {
	for len(parts) > 0 {
		n := min(len(parts), maxPartsPerCall)
		resp, err := r.call(ctx, store, r.query, parts[:n], r.failures)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if err != nil {
			resp, n = &pb.HistoryResponse{Elsewhere: parts}, len(parts)
		}
		if horizon := timestamp.TS(resp.GetHorizon()); horizon != 0 {
			return &timestamp.TooOldError{TS: r.from, Horizon: horizon}
		}
		for _, p := range resp.GetElsewhere() {
			r.routes.forget(p.Span())
		}
		r.mu.Lock()
		r.later = append(append(r.later, resp.GetUnresolved()...), resp.GetElsewhere()...)
		r.failed = r.failed || err != nil
		if err = r.take(resp); err != nil {
			r.take = func(*pb.HistoryResponse) error { return err } // The caller has heard enough.
		}
		r.mu.Unlock()
		if err != nil {
			return err
		}
		parts = append(resp.GetUnread(), parts[n:]...)
	}
	return nil
}

func (c *Client) call(ctx context.Context, store uint64, q query, parts []*pb.HistoryPart, failures int) (*pb.HistoryResponse, error) {
	resp, err := ask(ctx, c, store, failures, func(ctx context.Context, h pb.HistoryClient, t *pb.StreamTarget) (*pb.HistoryResponse, error) {
		return h.Read(ctx, &pb.HistoryRequest{
			Target: t, Kind: q.kind, Parts: parts, From: uint64(q.from), Until: uint64(q.until),
			Partition: q.partition.Index, Partitions: q.partition.Of, MaxBytes: uint32(c.cfg.CallBytes),
		})
	})
	if err != nil {
		return nil, err
	}
	return resp, change.Block(resp.GetChanges()).Check()
}
