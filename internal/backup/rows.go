package backup

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// loadLanes is how many files each store is given at once as a leader. It gets twice as many as a follower.
const loadLanes = 4

// loadRows has every replica ingest the files of its range, outside Raft. So after a failure or a kill, some may have
// a file that others lack. Each file's first row is therefore held back, and goes through Raft once all replicas have the
// rest. Any one replica that has a whole file thus proves that all have it or will get it, even those that are away.
func (r *restore) loadRows(ctx context.Context, lacking []piece) error {
	var total uint64
	for _, p := range lacking {
		total += r.plan.Spans[p.item].Sum.GetRawBytes()
	}
	r.meter.Begin("loading rows", total)
	held := firstRows{edges: map[int][]string{}}
	warn := sync.OnceFunc(func() { r.log.Warn("some replicas are away, behind or full, so their ranges are loaded more slowly") })
	load := func(ctx context.Context, store pb.BulkClient, target *pb.StreamTarget, p piece) ([]byte, error) {
		rows := r.plan.Spans[p.item]
		request := func(target *pb.StreamTarget, leader *pb.LeaderPoint) *pb.LoadRowsRequest {
			return &pb.LoadRowsRequest{Target: target, Start: p.span.Start, End: p.span.End, Location: r.from.Location(), Rows: rows, Leader: leader}
		}
		resp, err := store.LoadRows(ctx, request(target, nil))
		if err != nil {
			return nil, err
		} else if resp.Leader == nil {
			warn()
		}
		err = r.callFollowers(ctx, resp.Leader, func(ctx context.Context, store pb.BulkClient, target *pb.StreamTarget) error {
			_, err := store.LoadRows(ctx, request(target, resp.Leader))
			return err
		})
		if err == nil && held.loaded(rows.Span(), piece{span.Span{Start: p.span.Start, End: resp.End}, p.item}, change.Block(resp.FirstRow).First()) {
			r.meter.Add(rows.Sum.GetRawBytes() - uint64(len(resp.FirstRow)))
		}
		return resp.End, err
	}
	return r.spreadAndNote(ctx, job{loadLanes, load}, lacking, func(ctx context.Context) error { return r.send(ctx, batch{records: held.takeDue()}) })
}

// firstRows holds back the first row of each file until all of that file's other rows are loaded.
type firstRows struct {
	mu sync.Mutex
	// edges has, for each file that is partly loaded, the keys at which a part that is still lacking begins or ends.
	edges map[int][]string
	due   []change.Record
}

// loaded takes a piece of a file that no earlier piece overlaps, and reports whether it was the last.
func (f *firstRows) loaded(file span.Span, p piece, first change.Record) (whole bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	edges, begun := f.edges[p.item]
	if !begun {
		edges = []string{string(file.Start), string(file.End)}
	}
	for _, key := range []string{string(p.span.Start), string(p.span.End)} {
		if i := slices.Index(edges, key); i >= 0 {
			edges = slices.Delete(edges, i, i+1)
		} else {
			edges = append(edges, key)
		}
	}
	if f.edges[p.item] = edges; len(edges) == 0 {
		delete(f.edges, p.item)
		f.due = append(f.due, first)
	}
	return len(edges) == 0
}

// takeDue returns, in key order, the rows that are no longer held back.
func (f *firstRows) takeDue() (due []change.Record) {
	f.mu.Lock()
	defer f.mu.Unlock()
	due, f.due = f.due, nil
	slices.SortFunc(due, func(a, b change.Record) int { return bytes.Compare(a.Key(), b.Key()) })
	return due
}
