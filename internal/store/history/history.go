// Package history serves reads of old versions from the ranges that a store leads.
//
// It reads a range only up to the timestamp that it is resolved to, where every
// replica and every later moment agree. Each call is one step under the store's
// scan budget, checks the horizon against its own snapshot, and says exactly
// what it left out. All that is kept between calls is rows that were read for
// the partitions of a snapshot, which [scan.Convoys] bounds.
package history

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/horizons"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/store/scan"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	maxCallBytes = 1 << 20
	// A sum sends nothing back, so only the time in a slot limits it.
	sumCallFactor = 8
	// maxRangesPerCall bounds a call's time on the loop.
	maxRangesPerCall = 1024
	// maxLanes is how many ranges a call reads at once. An old change takes a read of the disk
	// to itself, and one read after another is no faster than a large store is written.
	maxLanes = 8
)

// Ranges is the store as its loop sees it. *publisher.Core is one.
type Ranges interface {
	View() (v engine.View, horizon timestamp.TS)
	Led(span.Span) iter.Seq[scan.Range]
}

// Config says which store a Server speaks for.
type Config struct {
	Cluster, Store uint64
	// Timeline returns the id of the store's current timeline.
	Timeline func() uint64
	// Lineage is needed only for reads of ids.
	Lineage func() timeline.Lineage
	// Horizons is called on the loop. If it is nil, every key has the horizon of the view.
	Horizons func() horizons.Map
	// Budget is shared with the store's other scans.
	Budget *scan.Budget
}

// A Server implements pb.HistoryServer.
type Server struct {
	pb.UnimplementedHistoryServer
	cfg    Config
	ranges Ranges
	do     func(func())
	// lookups holds a token for each lookup of recent changes that is running.
	lookups chan struct{}
	convoys scan.Convoys
}

// NewServer returns a Server that uses ranges only inside do, which must run its
// argument on the store's loop unless the loop has ended.
func NewServer(ranges Ranges, do func(func()), cfg Config) *Server {
	return &Server{cfg: cfg, ranges: ranges, do: do, lookups: make(chan struct{}, maxRecentLookups)}
}

// step waits for admit to give it a slot, runs plan on the loop, and then runs read with a
// snapshot of the same moment.
func (s *Server) step(ctx context.Context, target *pb.StreamTarget, admit func(context.Context, func()) error,
	plan func(), read func(engine.Reader, horizons.Map) error) error {
	if err := target.Check(s.cfg.Cluster, s.cfg.Store, s.cfg.Timeline); err != nil {
		return err
	}
	var err error
	if waitErr := admit(ctx, func() {
		view, horizon := s.snapshot(ctx, plan)
		if view == nil {
			err = status.FromContextError(ctx.Err()).Err()
			return
		}
		defer view.Close()
		if err = read(view, horizon); err != nil {
			err = status.Errorf(codes.DataLoss, "store %d cannot read its versions: %v", s.cfg.Store, err)
		}
	}); waitErr != nil {
		return status.FromContextError(waitErr).Err()
	}
	return err
}

// snapshot returns nil if ctx ends before the loop has come to it.
func (s *Server) snapshot(ctx context.Context, plan func()) (view engine.View, horizon horizons.Map) {
	var once sync.Once // Decides between the loop and ctx, so that no view is left open.
	taken := make(chan struct{})
	s.do(func() {
		once.Do(func() {
			plan()
			var ofAll timestamp.TS
			view, ofAll = s.ranges.View()
			if horizon = horizons.Flat(ofAll); s.cfg.Horizons != nil {
				horizon = s.cfg.Horizons()
			}
			close(taken)
		})
	})
	select {
	case <-taken:
	case <-ctx.Done():
		once.Do(func() {})
	}
	return view, horizon
}

// Read implements pb.HistoryServer.
func (s *Server) Read(ctx context.Context, req *pb.HistoryRequest) (*pb.HistoryResponse, error) {
	kind := req.GetKind()
	if _, known := pb.HistoryRequest_Kind_name[int32(kind)]; !known || kind == pb.HistoryRequest_KIND_UNSPECIFIED {
		return nil, status.Errorf(codes.InvalidArgument, "unknown kind of read %d", kind)
	}
	r := &read{budget: s.cfg.Budget, req: req, resp: &pb.HistoryResponse{}, from: timestamp.TS(req.GetFrom()), until: timestamp.TS(req.GetUntil())}
	admit := s.cfg.Budget.Gentle
	if r.ids() {
		if r.lineage = s.cfg.Lineage(); time.Since(r.from.Time()) < recentAge { // A backup's log waits for these.
			admit = s.admitRecent
		}
	}
	if r.rows() {
		want := scan.Want{Partition: r.partition(), AsOf: mvcc.AsOf{TS: r.until, WrittenBy: r.until}, Allowance: r.allowance()}
		if kind == pb.HistoryRequest_KIND_UNCHANGED_ROWS {
			want.WrittenBy = r.from
		}
		var start []byte
		if parts := req.GetParts(); len(parts) > 0 {
			start = parts[0].GetStart()
		}
		r.from, r.leg = r.until, s.convoys.Join(ctx, want, start)
		defer r.leg.End()
		if r.leg.Ready() {
			admit = atOnce
		}
	}
	if err := s.step(ctx, req.GetTarget(), admit, func() { r.plan(s.ranges) }, r.run); err != nil {
		return nil, err
	}
	if limit := int(req.GetWithholdAbove()); limit > 0 && len(r.resp.Changes) > limit {
		return &pb.HistoryResponse{Withheld: true}, nil
	}
	return r.resp, nil
}

// atOnce admits a step that will not read the disk.
func atOnce(_ context.Context, step func()) error {
	step()
	return nil
}

// A read is one call of Read.
type read struct {
	budget      *scan.Budget
	req         *pb.HistoryRequest
	resp        *pb.HistoryResponse
	from, until timestamp.TS
	lineage     timeline.Lineage // For a read of ids.
	leg         *scan.Leg        // Of a read of rows.
	ready       []scan.Part      // Led, resolved, and not known to be empty.
	resolved    timestamp.TS     // Of the first of those.
	beyond      []*pb.HistoryPart
}

func (r *read) plan(ranges Ranges) {
	looked := 0
	for _, p := range r.req.GetParts() {
		rest, finished := scan.Part{Span: p.Span(), After: timestamp.TS(p.GetAfter())}, p.Span().Empty()
		if looked++; looked <= maxRangesPerCall && !finished {
			for led := range ranges.Led(rest.Span) {
				part := rest.Within(led.Span)
				if !bytes.Equal(part.Span.Start, rest.Span.Start) {
					r.resp.Elsewhere = append(r.resp.Elsewhere, encode(rest.Within(span.Span{End: part.Span.Start})))
				}
				if led.Resolved < r.until {
					r.resp.Unresolved = append(r.resp.Unresolved, encode(part))
				} else if led.LastWrite > r.from || r.rows() {
					if r.ready = append(r.ready, part); len(r.ready) == 1 {
						r.resolved = led.Resolved
					}
				}
				finished = bytes.Equal(part.Span.End, rest.Span.End)
				rest = scan.Part{Span: span.Span{Start: part.Span.End, End: rest.Span.End}}
				if looked++; looked > maxRangesPerCall {
					break
				}
			}
		}
		switch {
		case finished:
		case looked > maxRangesPerCall:
			r.beyond = append(r.beyond, encode(rest))
		default:
			r.resp.Elsewhere = append(r.resp.Elsewhere, encode(rest))
		}
	}
}

func (r *read) run(view engine.Reader, of horizons.Map) error {
	spans := make([]span.Span, len(r.req.GetParts()))
	for i, p := range r.req.GetParts() {
		spans[i] = p.Span()
	}
	horizon := of.Highest(spans...)
	kept := r.req.GetKind() == pb.HistoryRequest_KIND_KEPT_SUM || r.req.GetKind() == pb.HistoryRequest_KIND_KEPT_CHANGES
	if r.ids() {
		r.from = max(r.from, of.Top()) // No consumer keeps ids alive.
	}
	if r.from < horizon && !kept {
		r.resp = &pb.HistoryResponse{Horizon: uint64(horizon)}
		return nil
	}
	if r.rows() {
		return r.readRows(view, horizon)
	}
	// A small answer may take as much work as a large one. A shard's changes of one minute lie among a hundred times as many others.
	allowance, slack, lanes := r.allowance(), maxCallBytes-r.allowance(), min(len(r.ready), maxLanes)
	if r.sums() {
		allowance *= sumCallFactor
	}
	outcomes := make([]outcome, len(r.ready))
	for i, part := range r.ready {
		outcomes[i].rest = part
	}
	var taken atomic.Int64
	var failure atomic.Pointer[error]
	scratches := make(chan *change.Block, lanes)
	r.budget.Together(lanes, func() {
		scratch := idleScratches.Get().(*change.Block)
		scratches <- scratch
		step := scan.Step{Reader: view, Partition: r.partition(), Allowance: max(allowance/lanes, 1), Slack: slack / lanes}
		trail := step.NewTrail(r.until)
		for step.Allowance > 0 {
			i := int(taken.Add(1)) - 1
			if i >= len(r.ready) {
				break
			}
			outcomes[i] = r.readPart(&step, trail, r.ready[i], scratch)
		}
		if err := trail.Close(); err != nil {
			failure.Store(&err)
		}
	})
	if err := failure.Load(); err != nil {
		return *err
	}
	var sum change.Sum
	var blocks [][]byte
	size := 0
	for i, o := range outcomes {
		switch {
		case o.err != nil:
			return o.err
		case lanes > 1 && len(o.changes) > 0 && size >= allowance:
			o = outcome{rest: r.ready[i]} // Each lane may have gone over by a whole value.
		default:
			blocks, size = append(blocks, o.changes), size+len(o.changes)
		}
		if sum = sum.Plus(o.sum); !o.done {
			r.resp.Unread = append(r.resp.Unread, encode(o.rest))
		}
	}
	r.resp.Unread = append(r.resp.Unread, r.beyond...)
	r.resp.Changes, r.resp.Count, r.resp.Digest = bytes.Join(blocks, nil), sum.Count, sum.Digest
	for range lanes {
		if scratch := <-scratches; cap(*scratch) <= 2*maxCallBytes {
			*scratch = (*scratch)[:0]
			idleScratches.Put(scratch)
		}
	}
	return nil
}

// idleScratches are for lanes to read into. New memory for each would cost as much as the read.
var idleScratches = sync.Pool{New: func() any { return new(change.Block) }}

// readRows reads one range after another, since rows are wanted in order, with no gap.
func (r *read) readRows(view engine.Reader, horizon timestamp.TS) error {
	for _, part := range r.ready {
		rows, rest, done, err := r.leg.Read(view, part.Span, horizon, r.resolved)
		if err != nil {
			return err
		}
		if len(r.resp.Changes) > 0 {
			rows = append(r.resp.Changes, rows...)
		}
		if r.resp.Changes = rows; !done {
			r.resp.Unread = append(r.resp.Unread, encode(scan.Part{Span: rest}))
		}
	}
	r.resp.Unread = append(r.resp.Unread, r.beyond...)
	return nil
}

func (r *read) partition() change.Partition {
	if r.req.GetPartitions() <= 1 {
		return change.Partition{}
	}
	return change.Partition{Index: r.req.GetPartition(), Of: r.req.GetPartitions()}
}

func (r *read) allowance() int {
	return min(cmp.Or(int(r.req.GetMaxBytes()), maxCallBytes), maxCallBytes)
}

func (r *read) rows() bool {
	return r.req.GetKind() == pb.HistoryRequest_KIND_ROWS || r.req.GetKind() == pb.HistoryRequest_KIND_UNCHANGED_ROWS
}

func (r *read) ids() bool { return r.req.GetKind() == pb.HistoryRequest_KIND_IDS }

func (r *read) sums() bool {
	return r.req.GetKind() == pb.HistoryRequest_KIND_SUM || r.req.GetKind() == pb.HistoryRequest_KIND_KEPT_SUM
}

// An outcome is what has been read of one part.
type outcome struct {
	changes change.Block
	sum     change.Sum
	rest    scan.Part
	done    bool
	err     error
}

// readPart appends the outcome's changes to out.
func (r *read) readPart(step *scan.Step, trail *mvcc.Trail, part scan.Part, out *change.Block) (o outcome) {
	began := len(*out)
	defer func() { o.changes = (*out)[began:] }()
	visit := func(c change.Change) { *out = scan.Append(*out, c, step.Allowance) }
	if r.ids() {
		o.rest, o.done, o.err = step.IDs(part, r.from, r.until, r.lineage.Backup(), r.lineage.MayHaveExpired(), visit)
		return o
	}
	if r.req.GetKind() == pb.HistoryRequest_KIND_PREVIOUS {
		o.rest, o.done, o.err = step.Previous(trail, part, r.from, r.until, visit)
		return o
	}
	if r.sums() {
		var scratch change.Block
		visit = func(c change.Change) {
			scratch = scratch[:0].Append(c)
			record, _ := scratch.Cut()
			o.sum.Add(record)
		}
	}
	o.rest, o.done, o.err = step.Changes(part, r.from, r.until, visit)
	return o
}

func encode(p scan.Part) *pb.HistoryPart {
	return &pb.HistoryPart{Start: p.Span.Start, End: p.Span.End, After: uint64(p.After)}
}
